package limiter

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gitfleet/internal/support/scheduler"
)

// sendRequest passes a request of callCount calls through the gateway's accounts, and returns its wait.
func (s *simulation) sendRequest(key scheduler.Key, callCount int) (time.Duration, error) {
	start := time.Now()
	request, err := s.BeginClientRequest(s.ctx, key, callCount)
	defer request.End()
	wait := time.Since(start)
	time.Sleep(quantum)
	return wait, err
}

// startLoopingClients returns the sum of the costs of their admitted requests.
func (s *simulation) startLoopingClients(keys ...scheduler.Key) *atomic.Int64 {
	total := new(atomic.Int64)
	for _, key := range keys {
		s.tasks.Go(func() {
			for s.ctx.Err() == nil {
				if _, err := s.sendRequest(key, 1); err == nil {
					total.Add(int64(RequestCost))
				}
			}
		})
	}
	return total
}

func TestLimiter_BeginClientRequest_passesBacklogOfAnotherRepository(t *testing.T) {
	runSimulation(t, func(t *testing.T, s *simulation) {
		s.startCongestion()
		for range 500 {
			s.startLoopingClients(scheduler.NewKey("a/hot"))
		}
		time.Sleep(sustainedLoadWindow)
		for range 20 {
			wait, err := s.sendRequest(scheduler.NewKey("a/agent"), 3)
			require.NoError(t, err)
			require.Less(t, wait, 3*scaleDuration(3*RequestCost, 1/minElasticShare))
		}
	})
}

func TestLimiter_BeginClientRequest_givesLoopingRepositoriesOneShare(t *testing.T) {
	runSimulation(t, func(t *testing.T, s *simulation) {
		s.startCongestion()
		rates := measureRates(s.startLoopingClients(listKeys("a", 0, 100)...), s.startClients(maxAddedDelay, listKeys("a", 1, 1)...))
		require.InEpsilon(t, rates[0], rates[1], 0.25)
	})
}

func TestLimiter_refusesBacklogOfOneRepositoryOnArrival(t *testing.T) {
	hot := scheduler.NewKey("a/hot")
	for timeout, send := range map[time.Duration]func(*simulation) error{
		MaxGatewayWait: func(s *simulation) error {
			request, err := s.BeginClientRequest(s.ctx, hot, 1)
			defer request.End()
			time.Sleep(quantum)
			return err
		},
		maxExcessWait: func(s *simulation) error { return s.AdmitRequest(s.ctx, hot, RequestCost) },
	} {
		runSimulation(t, func(t *testing.T, s *simulation) {
			s.startCongestion()
			var requests sync.WaitGroup
			var refusedCount atomic.Int32
			for index := range 10_000 {
				time.Sleep(2 * quantum)
				requests.Go(func() {
					start, maxLatency := time.Now(), timeout+quantum
					if err := send(s); err != nil {
						assert.Equal(t, ErrOverloaded, err)
						refusedCount.Add(1)
						if index > 2500 { // The backlog has lasted for 5 s.
							maxLatency = quantum
						}
					}
					assert.LessOrEqual(t, time.Since(start), maxLatency)
				})
			}
			for range 20 {
				_, err := s.sendRequest(scheduler.NewKey("a/agent"), 1)
				require.NoError(t, err)
			}
			requests.Wait()
			require.Positive(t, refusedCount.Load())
		})
	}
}

func TestLimiter_servesBurstOfOneRepositoryThatFollowsCongestion(t *testing.T) {
	runSimulation(t, func(t *testing.T, s *simulation) {
		for range 100 {
			s.RecordAdvertisement("main/session", time.Second, 0, false)
			time.Sleep(quantum)
		}
		var requests sync.WaitGroup
		for range 5000 {
			requests.Go(func() { assert.NoError(t, s.AdmitRequest(s.ctx, scheduler.NewKey("a/hot"), RequestCost)) })
		}
		requests.Wait()
	})
}

func TestLimiter_shareOfRepositoryGrowsWithCPUCount(t *testing.T) {
	runSimulation(t, func(t *testing.T, s *simulation) {
		s.cpuCount = 8
		s.startCongestion()
		key := listKeys("a", 1, 1)[0]
		require.InEpsilon(t, 8*(maxRepositoryShare+minElasticShare), measureRates(s.startClients(RequestCost, key, key, key))[0], 0.1)
		require.False(t, s.IsInteractive(key))
		require.Equal(t, maxRepositoryShare, s.getShare(scheduler.NewKey("a/forks")))
	})
}

func TestLimiter_BeginClientRequest_burstOfNewLFSClientsDoesNotDelayGit(t *testing.T) {
	runSimulation(t, func(t *testing.T, s *simulation) {
		s.startCongestion()
		const lfsCallCount = 3
		for _, key := range listKeys("a", 0, 200) {
			s.tasks.Go(func() { _, _ = s.sendRequest(key, lfsCallCount) })
		}
		synctest.Wait()
		wait, err := s.sendRequest(scheduler.NewKey("a/session"), 1)
		require.NoError(t, err)
		require.Zero(t, wait)
	})
}

// The writer of a parent sends its pushes on a schedule. If catching up made it wait, it would never pause again.
func TestLimiter_BeginClientRequest_regularClientCatchesUpAfterAStall(t *testing.T) {
	runSimulation(t, func(t *testing.T, s *simulation) {
		const period, requestLatency, stallDuration = 33 * time.Millisecond, 5 * time.Millisecond, 2 * time.Second
		s.startCongestion()
		s.startClients(maxAddedDelay, listKeys("a", 1, 50)...)
		key, next := scheduler.NewKey("a/parent"), time.Now()
		for index := range 600 {
			if time.Sleep(time.Until(next)); index == 300 {
				time.Sleep(stallDuration)
			}
			for range 2 {
				request, err := s.BeginClientRequest(s.ctx, key, 1)
				require.NoError(t, err)
				time.Sleep(requestLatency)
				request.End()
			}
			next = next.Add(period)
		}
		require.Less(t, time.Since(next), period)
	})
}
