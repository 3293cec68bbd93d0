package limiter

import (
	"sync/atomic"
	"testing"
	"time"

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
