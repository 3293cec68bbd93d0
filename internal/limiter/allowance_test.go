package limiter

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"gitfleet/internal/support/scheduler"
)

// simulatedPush has the costs of journal/bugs/multi-commit-pushes-wait.md.
type simulatedPush struct {
	packBytes   int
	objectCount uint32
	sharedCost  time.Duration
}

var multiCommitPush = simulatedPush{packBytes: 40 << 10, objectCount: 200, sharedCost: 3 * time.Millisecond}

// runPush makes the limiter calls of an owner, and returns the CPU time of the worker.
func (s *simulation) runPush(ctx context.Context, key scheduler.Key, push simulatedPush) (time.Duration, error) {
	if err := s.AdmitRequest(ctx, key, RequestCost); err != nil {
		return 0, err
	}
	allowance, err := s.AdmitPush(ctx, key, push.packBytes, push.objectCount)
	if err != nil {
		return 0, err
	}
	defer allowance.End()
	for cost := time.Duration(0); s.TryAdmitCostlyCall(key); {
		step := min(max(cost, 2*quantum), push.sharedCost-cost) // A call asks again whenever its work has doubled.
		time.Sleep(step)
		s.ChargeWork(key, max(step, quantum+1))
		if cost += step; cost == push.sharedCost {
			return cost, nil
		}
	}
	s.WithdrawRequestCredit(key)
	if err := s.AdmitLongCall(ctx, key); err != nil {
		return 0, err
	}
	time.Sleep(2 * push.sharedCost)
	s.ChargeLongCall(key, 2*push.sharedCost)
	return 2 * push.sharedCost, nil
}

// startPushLoops repeats push for each of keys, and returns the sum of the workers' CPU time.
func (s *simulation) startPushLoops(push simulatedPush, keys ...scheduler.Key) *atomic.Int64 {
	total := new(atomic.Int64)
	for _, key := range keys {
		s.tasks.Go(func() {
			for s.ctx.Err() == nil {
				cost, err := s.runPush(s.ctx, key, push)
				if total.Add(int64(cost)); err != nil {
					time.Sleep(time.Second)
				}
			}
		})
	}
	return total
}

func TestLimiter_multiCommitPushesToNewForksDoNotWaitOnALoadedNode(t *testing.T) {
	const pushesPerClient = 8
	var maxDuration time.Duration
	runSimulation(t, func(t *testing.T, s *simulation) {
		s.startCongestion()
		var mutex sync.Mutex
		var clients errgroup.Group
		for forks := range slices.Chunk(listKeys("a", 1, minSlotsPerCPU*pushesPerClient), pushesPerClient) {
			clients.Go(func() error {
				for _, key := range forks {
					start := time.Now()
					if _, err := s.runPush(s.ctx, key, multiCommitPush); err != nil {
						return err
					}
					mutex.Lock()
					maxDuration = max(maxDuration, time.Since(start))
					mutex.Unlock()
				}
				return nil
			})
		}
		require.NoError(t, clients.Wait())
	})
	require.Less(t, maxDuration, sustainedLoadWindow)
}

func TestLimiter_AdmitPush_boundsTheCPUTimeOfLoops(t *testing.T) {
	for name, test := range map[string]struct {
		push    simulatedPush
		maxRate float64
	}{
		"many commits":               {multiCommitPush, maxAllowanceShare + 3*minElasticShare}, // The advertisements earn a part.
		"few objects that inflate":   {simulatedPush{packBytes: 1 << 10, objectCount: 3, sharedCost: 6 * quantum}, 2 * minElasticShare},
		"more than their allowances": {simulatedPush{packBytes: 1 << 10, objectCount: 50, sharedCost: 40 * quantum}, 2 * minElasticShare},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, func(t *testing.T, s *simulation) {
				s.startCongestion()
				require.Less(t, measureRates(s.startPushLoops(test.push, listKeys("a", 0, 20)...))[0], test.maxRate)
			})
		})
	}
}

func TestLimiter_AdmitPush_givesNamespacesEqualCPUTime(t *testing.T) {
	runSimulation(t, func(t *testing.T, s *simulation) {
		s.startCongestion()
		rates := measureRates(s.startPushLoops(multiCommitPush, listKeys("a", 1, 100)...), s.startPushLoops(multiCommitPush, listKeys("b", 2, 5)...))
		require.InEpsilon(t, rates[0], rates[1], 0.3)
	})
}

func TestLimiter_AdmitPush_leavesNoAllowanceAfterTheEndOrACancellation(t *testing.T) {
	runSimulation(t, func(t *testing.T, s *simulation) {
		s.startCongestion()
		s.startClients(100*time.Millisecond, listKeys("b", 0, 50)...)
		time.Sleep(sustainedLoadWindow)
		key := listKeys("a", 1, 1)[0]
		s.ChargeLongCall(key, maxBalance)
		ctx, cancel := context.WithTimeout(s.ctx, quantum)
		defer cancel()
		_, err := s.AdmitPush(ctx, key, multiCommitPush.packBytes, multiCommitPush.objectCount)
		require.ErrorIs(t, err, ErrOverloaded)
		require.False(t, s.TryAdmitCostlyCall(key))

		allowance, err := s.AdmitPush(s.ctx, key, multiCommitPush.packBytes, multiCommitPush.objectCount)
		require.NoError(t, err)
		require.True(t, s.TryAdmitCostlyCall(key))
		require.False(t, s.TryAdmitLongCall(key), "an allowance does not pay for a call of unknown cost")
		allowance.End()
		require.False(t, s.TryAdmitCostlyCall(key))
	})
}
