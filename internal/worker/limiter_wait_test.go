package worker

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/limiter"
	"gitfleet/internal/support/scheduler"
)

// loadedNode is an exclusive queue in virtual time, whose limiter stays at its minimum rate of 2.5% of one CPU.
type loadedNode struct {
	queue *exclusiveQueue
	load  *limiter.Limiter
	ctx   context.Context
	tasks sync.WaitGroup
}

func runLoadedNode(t *testing.T, run func(*testing.T, *loadedNode)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		n := &loadedNode{queue: newExclusiveQueue("write", 2), load: limiter.New(1, func() time.Duration { return 0 }), ctx: ctx}
		defer n.tasks.Wait()
		defer cancel()
		n.tasks.Go(func() {
			for start := time.Now(); ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
				n.load.RecordAdvertisement("main/session", time.Millisecond+time.Since(start), 0, false)
			}
		})
		time.Sleep(5 * time.Second)
		run(t, n)
	})
}

func (n *loadedNode) runCall(key scheduler.Key, cost time.Duration) error {
	permit, err := n.queue.acquireElasticPermit(n.ctx, n.load, key, scheduler.Request{Key: key})
	if err != nil {
		return err
	}
	defer permit.Release()
	time.Sleep(cost)
	n.load.ChargeLongCall(key, cost)
	return nil
}

// startCalls repeats a call for 20 forks of each of familyCount families in namespace 1, and returns the sum of their costs.
func (n *loadedNode) startCalls(familyCount uint64, cost time.Duration) *atomic.Int64 {
	total := new(atomic.Int64)
	for index := range 20 * familyCount {
		n.tasks.Go(func() {
			for n.ctx.Err() == nil {
				if n.runCall(scheduler.Key{Namespace: 1, Family: 1 + index%familyCount, Repository: 1000 + index}, cost) == nil {
					total.Add(int64(cost))
				} else {
					time.Sleep(time.Second)
				}
			}
		})
	}
	return total
}

func TestExclusiveQueue_callsThatWaitForTheLimiterHoldNoPermit(t *testing.T) {
	runLoadedNode(t, func(t *testing.T, n *loadedNode) {
		const cost = 100 * time.Millisecond
		n.startCalls(3, cost)
		time.Sleep(20 * time.Second)
		parent, other := scheduler.Key{Namespace: 1, Family: 1, Repository: 1}, scheduler.Key{Namespace: 2, Repository: 2}
		for _, key := range []scheduler.Key{parent, other, parent, other} {
			for range 10 { // These earn the credit for one call.
				require.NoError(t, n.load.AdmitRequest(n.ctx, key, limiter.RequestCost))
				time.Sleep(cost)
			}
			start := time.Now()
			require.NoError(t, n.runCall(key, 0))
			require.LessOrEqual(t, time.Since(start), cost)
		}
	})
}

func TestExclusiveQueue_backlogOfCallsKeepsToTheRateOfTheLimiter(t *testing.T) {
	runLoadedNode(t, func(t *testing.T, n *loadedNode) {
		const duration = 2 * time.Minute
		total := n.startCalls(1, 200*time.Millisecond)
		time.Sleep(duration)
		require.InEpsilon(t, 0.025, float64(total.Load())/float64(duration), 0.3)
	})
}

func TestExclusiveQueue_manyFamiliesLeaveTheLimiterToOtherWorkOfTheirNamespace(t *testing.T) {
	runLoadedNode(t, func(t *testing.T, n *loadedNode) {
		const cost = 10 * time.Millisecond
		n.startCalls(50, cost)
		time.Sleep(20 * time.Second)
		start := time.Now()
		require.NoError(t, n.load.WaitForCPU(n.ctx, scheduler.Key{Namespace: 1, Repository: 1}, cost))
		require.Less(t, time.Since(start), 8*40*cost)
	})
}
