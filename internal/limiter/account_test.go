package limiter

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gitfleet/internal/support/scheduler"
)

func TestLimiter_familyOfCheapRequestsLeavesItsDeficit(t *testing.T) {
	runSimulation(t, func(t *testing.T, s *simulation) {
		s.startCongestion()
		s.startClients(100*time.Millisecond, listKeys("a", 0, 50)...)
		time.Sleep(sustainedLoadWindow)
		sessions := listKeys("a", 1, 2000)
		for _, key := range sessions {
			s.ChargeWork(key, 10*quantum)
		}
		for _, key := range sessions {
			s.tasks.Go(func() {
				start := time.Now()
				assert.NoError(t, s.AdmitRequest(s.ctx, key, RequestCost))
				assert.Less(t, time.Since(start), sustainedLoadWindow)
			})
			time.Sleep(2 * time.Millisecond)
		}
		require.True(t, s.IsInteractive(sessions[0]))

		s.ChargeLongCall(sessions[0], maxBalance+maxBalance/2)
		require.True(t, s.TryAdmitCostlyCall(sessions[1]))
		time.Sleep(sustainedLoadWindow)
		require.False(t, s.TryAdmitCostlyCall(sessions[1]), "without cheap requests")
	})
}

func TestLimiter_ChargeLongCall_delaysOnlyCostlyWork(t *testing.T) {
	runSimulation(t, func(t *testing.T, s *simulation) {
		s.startCongestion()
		key := scheduler.NewKey("a/large")
		s.ChargeLongCall(key, time.Minute)
		require.Zero(t, s.measureWait(t, key, RequestCost))
		require.Greater(t, s.measureWait(t, key, maxAddedDelay), sustainedLoadWindow)
	})
}

func TestLimiter_creditDoesNotStartManyClonesAtOnce(t *testing.T) {
	runSimulation(t, func(t *testing.T, s *simulation) {
		s.startCongestion()
		forks := listKeys("a", 1, 500)
		for _, key := range forks {
			s.measureWait(t, key, RequestCost)
		}
		var startedCount atomic.Int32
		for _, key := range forks[:40] {
			s.tasks.Go(func() {
				_ = s.AdmitRequest(s.ctx, key, maxAddedDelay)
				startedCount.Add(1)
			})
		}
		time.Sleep(window)
		require.InDelta(t, 2, startedCount.Load(), 1)
		time.Sleep(scaleDuration(40*maxAddedDelay, 1/minElasticShare))
		require.EqualValues(t, 40, startedCount.Load())
	})
}

func TestLimiter_hotRepositoryLeavesMostOfTheRateToClones(t *testing.T) {
	runSimulation(t, func(t *testing.T, s *simulation) {
		s.startCongestion()
		hot := scheduler.NewKey("a/hot")
		s.startClients(RequestCost, hot, hot, hot, hot)
		require.InEpsilon(t, minElasticShare*(1-gain), measureRates(s.startClients(maxAddedDelay, listKeys("a", 1, 4)...))[0], 0.2)
	})
}

// BenchmarkLimiter_fetch is the part of a gateway and of an owner in the three requests of a small fetch.
func BenchmarkLimiter_fetch(b *testing.B) {
	l, keys := New(1, func() time.Duration { return 0 }), listKeys("a", 1, 10_000)
	for index := 0; b.Loop(); index++ {
		key := keys[index%len(keys)]
		l.AdmitOperation(key)
		for step := range 3 {
			request, _ := l.BeginClientRequest(b.Context(), key, 1)
			if step == 0 {
				l.RecordAdvertisement("a/name", quantum, key.Family, !l.AdmitAtOwner(key) || !l.IsInteractive(key))
			} else {
				_ = l.AdmitRequest(b.Context(), key, RequestCost)
			}
			request.End()
		}
	}
}

func TestLimiter_TryAdmitCostlyCall_boundsFirstCallsOfManyFamilies(t *testing.T) {
	runSimulation(t, func(t *testing.T, s *simulation) {
		s.startCongestion()
		start, total := time.Now(), time.Duration(0)
		for _, key := range listKeys("a", 0, 2000) {
			time.Sleep(5 * quantum)
			if s.TryAdmitCostlyCall(key) {
				s.ChargeWork(key, 20*quantum)
				total += 20 * quantum
			}
		}
		require.InEpsilon(t, minElasticShare, total.Seconds()/time.Since(start).Seconds(), 0.5)
	})
}

func TestLimiter_AdmitBody_delaysOnlyLargeBodiesWithoutCredit(t *testing.T) {
	runSimulation(t, func(t *testing.T, s *simulation) {
		s.startCongestion()
		for _, sibling := range listKeys("a", 1, 100) {
			s.measureWait(t, sibling, RequestCost)
		}
		s.RecordAdvertisement("a/session", quantum, 1, false)
		start := time.Now()
		require.NoError(t, s.AdmitBody(s.ctx, scheduler.NewKey("a/session"), 1<<20))
		require.NoError(t, s.AdmitBody(s.ctx, scheduler.NewKey("a/other"), 100<<10))
		require.Zero(t, time.Since(start))
		require.NoError(t, s.AdmitBody(s.ctx, scheduler.NewKey("a/other"), 1<<20))
		require.Greater(t, time.Since(start), window)
	})
}

func TestLimiter_BeginClientRequest_delaysOnlySuddenIncreaseOfNewRepositories(t *testing.T) {
	runSimulation(t, func(t *testing.T, s *simulation) {
		s.startCongestion()
		s.startClients(100*time.Millisecond, listKeys("b", 0, 50)...)
		countDelayed := func(keys []scheduler.Key, interval time.Duration) int {
			var requests sync.WaitGroup
			var delayedCount atomic.Int32
			for _, key := range keys {
				time.Sleep(interval)
				requests.Go(func() {
					start := time.Now()
					request, err := s.BeginClientRequest(s.ctx, key, 1)
					defer request.End()
					if assert.NoError(t, err) && time.Since(start) > 0 {
						delayedCount.Add(1)
					}
				})
			}
			requests.Wait()
			return int(delayedCount.Load())
		}
		require.Greater(t, countDelayed(listKeys("a", 1, 200), 0), 180)
		s.tasks.Go(func() { countDelayed(listKeys("a", 3, 2000), 2*quantum) })
		time.Sleep(2000 * 2 * quantum)
		require.Zero(t, countDelayed(listKeys("a", 4, 500), 2*quantum))
		time.Sleep(maxWait)
	})
}

func TestLimiter_BeginClientRequest_newRepositoriesThatAStallPostponedKeepTheirCredit(t *testing.T) {
	runSimulation(t, func(t *testing.T, s *simulation) {
		const interval, stallDuration = 2 * quantum, 500 * time.Millisecond
		s.startCongestion()
		s.startClients(100*time.Millisecond, listKeys("b", 0, 50)...)
		ctx, cancel := context.WithCancel(s.ctx)
		cancel() // A request that would wait fails.
		countDelayed := func(keys []scheduler.Key, interval time.Duration) (delayedCount int) {
			for _, key := range keys {
				time.Sleep(interval)
				request, err := s.BeginClientRequest(ctx, key, 1)
				if request.End(); err != nil {
					delayedCount++
				}
			}
			return delayedCount
		}
		countDelayed(listKeys("a", 1, 5000), interval)
		time.Sleep(stallDuration)
		require.Zero(t, countDelayed(listKeys("a", 2, int(stallDuration/interval)), interval/5))
		require.Greater(t, countDelayed(listKeys("a", 3, 500), 0), 400)
	})
}

func TestLimiter_AdmitSharedRequest_delaysOnlyFrequentListings(t *testing.T) {
	runSimulation(t, func(t *testing.T, s *simulation) {
		const cost = 130 * time.Millisecond
		s.startCongestion()
		var floodCount atomic.Int32
		for range 10 {
			s.tasks.Go(func() {
				for s.AdmitSharedRequest(s.ctx, scheduler.NewKey("flood/list"), cost) == nil {
					floodCount.Add(1)
					time.Sleep(cost)
				}
			})
		}
		start := time.Now()
		for range 10 {
			time.Sleep(10 * time.Second)
			listingStart := time.Now()
			require.NoError(t, s.AdmitSharedRequest(s.ctx, scheduler.NewKey("operator/list"), cost))
			require.Zero(t, time.Since(listingStart))
		}
		require.InEpsilon(t, minElasticShare, float64(floodCount.Load())*cost.Seconds()/time.Since(start).Seconds(), 0.3)
	})
}

func TestLimiter_costlyCallOfAParentWithCreditPassesTheClonesOfItsForks(t *testing.T) {
	runSimulation(t, func(t *testing.T, s *simulation) {
		s.startCongestion()
		keys := listKeys("a", 1, 200)
		parent := keys[0]
		s.startClients(EstimatePrepaidCost(1<<30), keys[1:]...)
		for range 100 {
			s.measureWait(t, parent, RequestCost)
			time.Sleep(30 * time.Millisecond)
		}
		s.ChargeLongCall(keys[1], maxBalance)
		require.False(t, s.TryAdmitCostlyCall(keys[1]))
		require.True(t, s.TryAdmitCostlyCall(parent))
		measureLongCallWait := func() time.Duration {
			start := time.Now()
			require.NoError(t, s.AdmitLongCall(s.ctx, parent))
			return time.Since(start)
		}
		require.Zero(t, measureLongCallWait())

		s.ChargeLongCall(parent, maxBalance)
		require.False(t, s.TryAdmitCostlyCall(parent))
		require.Greater(t, measureLongCallWait(), sustainedLoadWindow)
	})
}

// Writers that race on one branch send such bursts, and all of them wait for the slowest request of the next winner.
func TestLimiter_burstOfOneRepositoryIsServedAtItsShare(t *testing.T) {
	runSimulation(t, func(t *testing.T, s *simulation) {
		s.startCongestion()
		s.startClients(100*time.Millisecond, listKeys("a", 0, 50)...)
		time.Sleep(sustainedLoadWindow)
		const requestCount = 192
		key, start := listKeys("a", 1, 1)[0], time.Now()
		var requests sync.WaitGroup
		for range requestCount {
			requests.Go(func() { assert.NoError(t, s.AdmitRequest(s.ctx, key, RequestCost)) })
		}
		requests.Wait()
		durationAtShare := scaleDuration(requestCount*RequestCost, 1/s.getShare(key))
		require.Less(t, time.Since(start), durationAtShare)
		require.Greater(t, time.Since(start), durationAtShare/2)
	})
}
