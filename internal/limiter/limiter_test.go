package limiter

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gitfleet/internal/support/scheduler"
)

// simulation runs a limiter of one CPU in virtual time.
type simulation struct {
	*Limiter
	ctx   context.Context
	tasks sync.WaitGroup
}

func runSimulation(t *testing.T, run func(*testing.T, *simulation)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		s := &simulation{Limiter: New(1, func() time.Duration { return 0 }), ctx: ctx}
		defer s.tasks.Wait()
		defer cancel()
		run(t, s)
	})
}

// startInteractiveLoad reports 500 requests a second, and returns once the controller has settled.
func (s *simulation) startInteractiveLoad(getLatency func() time.Duration) {
	s.tasks.Go(func() {
		for ; s.ctx.Err() == nil; time.Sleep(2 * time.Millisecond) {
			s.RecordAdvertisement("main/session", getLatency(), 0, false)
		}
	})
	time.Sleep(5 * sustainedLoadWindow)
}

// startCongestion keeps the rate at minElasticShare while there is elastic work.
func (s *simulation) startCongestion() {
	s.startInteractiveLoad(func() time.Duration { return quantum + scaleDuration(time.Second, s.getUsage()) })
}

func (s *simulation) getUsage() float64 {
	s.lockAndAdvance()
	defer s.mutex.Unlock()
	return s.controller.usage
}

// startClients repeats a request whose cost is known only afterwards, and returns the sum of those costs.
func (s *simulation) startClients(cost time.Duration, keys ...scheduler.Key) *atomic.Int64 {
	total := new(atomic.Int64)
	for _, key := range keys {
		s.tasks.Go(func() {
			for s.ctx.Err() == nil && s.AdmitRequest(s.ctx, key, RequestCost) == nil {
				time.Sleep(cost)
				s.ChargeWork(key, cost)
				total.Add(int64(cost))
			}
		})
	}
	return total
}

// measureRates returns the CPUs that each result of startClients gets.
func measureRates(totals ...*atomic.Int64) (rates []float64) {
	const duration = 20 * time.Second
	time.Sleep(duration / 2)
	for _, total := range totals {
		total.Store(0)
	}
	time.Sleep(duration)
	for _, total := range totals {
		rates = append(rates, float64(total.Load())/float64(duration))
	}
	return rates
}

func listKeys(namespace string, family uint64, count int) (keys []scheduler.Key) {
	for index := range count {
		key := scheduler.NewKey(fmt.Sprint(namespace, "/", family, "-", index))
		key.Family = family
		keys = append(keys, key)
	}
	return keys
}

func (s *simulation) measureWait(t *testing.T, key scheduler.Key, cost time.Duration) time.Duration {
	start := time.Now()
	require.NoError(t, s.AdmitRequest(s.ctx, key, cost))
	return time.Since(start)
}

func TestLimiter_idleNodeDelaysNothing(t *testing.T) {
	runSimulation(t, func(t *testing.T, s *simulation) {
		require.InDelta(t, 8, measureRates(s.startClients(20*time.Millisecond, listKeys("a", 0, 8)...))[0], 0.1)
	})
}

func TestLimiter_elasticWorkGetsWhatInteractiveWorkLeaves(t *testing.T) {
	for _, spareRate := range []float64{0, 0.2, 0.6} {
		runSimulation(t, func(t *testing.T, s *simulation) {
			s.startInteractiveLoad(func() time.Duration {
				return 4*time.Millisecond + scaleDuration(time.Second, max(s.getUsage()-spareRate, 0))
			})
			rate := measureRates(s.startClients(10*time.Millisecond, listKeys("a", 0, 20)...))[0]
			require.InEpsilon(t, max(spareRate, minElasticShare), rate, 0.2)
		})
	}
}

func TestLimiter_namespacesGetEqualCPUTime(t *testing.T) {
	runSimulation(t, func(t *testing.T, s *simulation) {
		s.startCongestion()
		rates := measureRates(s.startClients(5*time.Millisecond, listKeys("a", 0, 30)...), s.startClients(20*time.Millisecond, listKeys("b", 0, 3)...))
		require.InEpsilon(t, rates[0], rates[1], 0.25)
	})
}

func TestLimiter_cheapRequestsPayForOccasionalClones(t *testing.T) {
	runSimulation(t, func(t *testing.T, s *simulation) {
		s.startCongestion()
		s.startClients(100*time.Millisecond, listKeys("a", 0, 50)...)
		time.Sleep(sustainedLoadWindow)
		for index, session := range listKeys("a", 1, 10) {
			if index > 0 {
				require.Zero(t, s.measureWait(t, session, EstimatePrepaidCost(1<<30)))
			}
			for range 200 {
				time.Sleep(5 * time.Millisecond)
				require.Zero(t, s.measureWait(t, session, RequestCost))
			}
			require.True(t, s.IsInteractive(session))
		}
	})
}

func TestLimiter_parentAndOtherFamiliesPassBurstOfClones(t *testing.T) {
	runSimulation(t, func(t *testing.T, s *simulation) {
		s.startCongestion()
		keys, cloneCost := listKeys("a", 1, 500), EstimatePrepaidCost(1<<30)
		cloneTime := scaleDuration(cloneCost, 1/minElasticShare)
		for _, fork := range keys[1:] {
			s.tasks.Go(func() { _ = s.AdmitRequest(s.ctx, fork, cloneCost) })
		}
		time.Sleep(sustainedLoadWindow)
		require.Zero(t, s.measureWait(t, keys[0], RequestCost))
		s.ChargeWork(keys[0], 2*quantum)
		require.Less(t, s.measureWait(t, keys[0], RequestCost), cloneTime)
		require.Less(t, s.measureWait(t, scheduler.NewKey("a/other"), cloneCost), 3*cloneTime)
	})
}

func TestLimiter_refusesAtOnceOrServes(t *testing.T) {
	runSimulation(t, func(t *testing.T, s *simulation) {
		s.startCongestion()
		var clones sync.WaitGroup
		var refusedCount atomic.Int32
		start, cost := time.Now(), maxBalance/5
		for _, fork := range listKeys("a", 1, 100) {
			clones.Go(func() {
				if err := s.AdmitRequest(s.ctx, fork, cost); err != nil {
					assert.Equal(t, ErrOverloaded, err)
					assert.Zero(t, time.Since(start))
					refusedCount.Add(1)
				}
			})
		}
		clones.Wait()
		require.InDelta(t, 100-minElasticShare*float64(maxWait/cost), refusedCount.Load(), 2)
		require.Less(t, s.measureWait(t, listKeys("a", 1, 1)[0], 2*quantum), time.Second, "refused work leaves no deficit")
	})
}

func TestLimiter_boundsCheapRequestsOfOneRepository(t *testing.T) {
	runSimulation(t, func(t *testing.T, s *simulation) {
		s.startCongestion()
		key := scheduler.NewKey("a/hot")
		require.InEpsilon(t, maxRepositoryShare+minElasticShare, measureRates(s.startClients(RequestCost, key, key, key))[0], 0.1)
	})
}

func TestLimiter_delayedClientsStayInteractive(t *testing.T) {
	runSimulation(t, func(t *testing.T, s *simulation) {
		s.startCongestion()
		s.startClients(100*time.Millisecond, listKeys("a", 0, 50)...)
		key := scheduler.NewKey("a/delayed")
		for index := range 30 {
			if index%3 == 0 {
				time.Sleep(10 * time.Millisecond) // The next git process starts.
			}
			start := time.Now()
			request, err := s.BeginClientRequest(s.ctx, key, 1)
			require.NoError(t, err)
			require.NoError(t, s.AdmitRequest(s.ctx, key, RequestCost))
			require.Zero(t, time.Since(start))
			time.Sleep(time.Second)
			request.End()
		}
	})
}

func TestLimiter_onlyNewFamilyHasLoadSpike(t *testing.T) {
	runSimulation(t, func(t *testing.T, s *simulation) {
		s.startCongestion()
		established, added := listKeys("a", 1, 100), listKeys("a", 2, 200)
		for _, key := range established {
			require.Zero(t, s.measureWait(t, key, RequestCost))
			s.BeginPush(key)
			time.Sleep(window)
		}
		for _, key := range added {
			s.measureWait(t, key, RequestCost)
			s.BeginPush(key)
		}
		require.True(t, s.IsInteractive(established[0]))
		require.False(t, s.IsInteractive(added[0]))
		for range 3 * sustainedLoadWindow / window {
			time.Sleep(window)
			s.measureWait(t, added[0], RequestCost)
		}
		require.True(t, s.IsInteractive(added[0]))
	})
}

func TestLimiter_AdmitAtOwner_refusesOnlyStandingBacklogOfManyRepositories(t *testing.T) {
	runSimulation(t, func(t *testing.T, s *simulation) {
		s.startInteractiveLoad(func() time.Duration { return quantum })
		key := scheduler.NewKey("a/new")
		for range maxBacklog {
			s.BeginPush(scheduler.NewKey("a/hot"))
		}
		for _, elastic := range listKeys("a", 1, maxBacklog) {
			s.BeginPush(elastic)
			s.tasks.Go(func() { _ = s.AdmitLongCall(s.ctx, elastic) })
		}
		time.Sleep(2 * sustainedLoadWindow)
		require.True(t, s.AdmitAtOwner(key), "one busy repository, and elastic work")

		var pushes []Push
		for _, other := range listKeys("a", 0, s.getMaxPushes()) {
			pushes = append(pushes, s.BeginPush(other))
		}
		time.Sleep(sustainedLoadWindow - 2*window)
		require.True(t, s.AdmitAtOwner(key), "the activations after a failover")
		time.Sleep(sustainedLoadWindow)
		require.False(t, s.AdmitAtOwner(key))
		require.True(t, s.AdmitAtOwner(scheduler.NewKey("b/new")), "another namespace")
		for _, push := range pushes {
			push.End()
		}
		require.True(t, s.AdmitAtOwner(key))
	})
}
