package limiter

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLimiter_abandonedRequestsPayForNoLongCall(t *testing.T) {
	const clientTimeout, callCost = 100 * time.Millisecond, 40 * time.Millisecond
	runSimulation(t, func(t *testing.T, s *simulation) {
		s.startCongestion()
		key, worker, total := listKeys("a", 1, 1)[0], make(chan struct{}, 1), new(atomic.Int64)
		runRequest := func(ctx context.Context) {
			if s.AdmitRequest(ctx, key, RequestCost) != nil {
				return
			}
			s.WithdrawRequestCredit(key)
			select {
			case worker <- struct{}{}:
				defer func() { <-worker }()
			default: // The request is abandoned in the queue of the worker.
				return
			}
			if s.AdmitLongCall(ctx, key) == nil {
				time.Sleep(callCost)
				s.ChargeLongCall(key, callCost)
				total.Add(int64(callCost))
			}
		}
		for index := range 20 {
			s.tasks.Go(func() {
				for time.Sleep(time.Duration(index) * clientTimeout / 20); s.ctx.Err() == nil; {
					ctx, cancel := context.WithTimeout(s.ctx, clientTimeout)
					runRequest(ctx)
					<-ctx.Done()
					cancel()
				}
			})
		}
		require.Less(t, measureRates(total)[0], 2*minElasticShare)
		ctx, cancel := context.WithTimeout(s.ctx, MaxGatewayWait)
		defer cancel()
		require.NoError(t, s.AdmitLongCall(ctx, key), "a client that waits")
	})
}

func TestLimiter_littleCreditAdmitsNoSecondCostlyCall(t *testing.T) {
	runSimulation(t, func(t *testing.T, s *simulation) {
		s.startCongestion()
		keys := listKeys("a", 1, 2)
		s.startClients(EstimatePrepaidCost(1<<30), keys[1])
		time.Sleep(sustainedLoadWindow)
		s.ChargeLongCall(keys[0], maxBalance)
		for range 10 {
			s.measureWait(t, keys[0], RequestCost)
			time.Sleep(30 * time.Millisecond)
		}
		s.ChargeLongCall(keys[1], maxBalance)
		start := time.Now()
		require.NoError(t, s.AdmitLongCall(s.ctx, keys[0]))
		require.Greater(t, time.Since(start), sustainedLoadWindow)
	})
}

func TestLimiter_canceledWaitKeepsTheDeficit(t *testing.T) {
	runSimulation(t, func(t *testing.T, s *simulation) {
		s.startCongestion()
		s.startClients(20*time.Millisecond, listKeys("b", 0, 4)...)
		time.Sleep(sustainedLoadWindow)
		key := listKeys("a", 1, 1)[0]
		s.ChargeLongCall(key, maxBalance)
		for range 2 {
			ctx, cancel := context.WithTimeout(s.ctx, 100*time.Millisecond)
			require.ErrorIs(t, s.AdmitLongCall(ctx, key), ErrOverloaded)
			cancel()
		}
		start := time.Now()
		require.NoError(t, s.AdmitLongCall(s.ctx, key))
		require.Greater(t, time.Since(start), sustainedLoadWindow)
	})
}
