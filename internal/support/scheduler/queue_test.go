package scheduler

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

	"gitfleet/internal/support/status"
)

// job is a request that waits on its own goroutine.
type job struct {
	name   string
	permit Permit
	err    error
}

// harness runs inside a synctest bubble. finished receives each job when its Acquire returns.
type harness struct {
	*testing.T
	queue    *Queue
	finished chan *job
}

func runHarness(t *testing.T, config Config, test func(*harness)) {
	synctest.Test(t, func(t *testing.T) {
		test(&harness{T: t, queue: NewQueue(config), finished: make(chan *job, 1000)})
	})
}

func (h *harness) submitRequest(name string, request Request) {
	go func() {
		permit, err := h.queue.Acquire(h.Context(), request)
		h.finished <- &job{name, permit, err}
	}()
	synctest.Wait()
}

func (h *harness) submitNames(names ...string) {
	for _, name := range names {
		h.submitRequest(name, Request{Key: NewKey(name)})
	}
}

// expectGrant returns the permit of the next job, which must have been granted already.
func (h *harness) expectGrant(name string) *Permit {
	h.Helper()
	synctest.Wait()
	require.NotEmpty(h, h.finished, "expected a grant to %s", name)
	granted := <-h.finished
	require.NoError(h, granted.err)
	require.Equal(h, name, granted.name)
	return &granted.permit
}

func (h *harness) expectOrder(names ...string) {
	h.Helper()
	for _, name := range names {
		h.expectGrant(name).Release()
	}
}

func TestQueue_Release_servesNamespacesThenRepositoriesInTurn(t *testing.T) {
	runHarness(t, Config{Capacity: 1, MaxWaiting: 100}, func(h *harness) {
		h.submitNames("a/hot", "a/hot", "a/hot", "a/x", "a/y", "b/x", "b/x")
		h.expectOrder("a/hot", "b/x", "a/x", "b/x", "a/y", "a/hot", "a/hot")
	})
}

func TestQueue_Acquire_refusesAtOnceOrServes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := NewQueue(Config{Capacity: 2, LongCapacity: 1, MaxWaiting: Unlimited, MaxExpectedWait: 100 * time.Second})
		var refusedCount atomic.Int32
		runRequest := func(isLong bool) {
			start := time.Now()
			permit, err := queue.Acquire(t.Context(), Request{IsLong: isLong})
			if err != nil {
				assert.Zero(t, time.Since(start))
				assert.True(t, isLong)
				refusedCount.Add(1)
				return
			}
			time.Sleep(time.Second)
			permit.Release()
		}
		for range 10 * averagedHoldCount {
			runRequest(true)
		}
		var requests sync.WaitGroup
		for index := range 410 {
			requests.Go(func() { runRequest(index < 400) })
			synctest.Wait()
		}
		requests.Wait()
		require.InDelta(t, 300, refusedCount.Load(), 2)
	})
}

func TestQueue_Release_forksShareOneTurn(t *testing.T) {
	runHarness(t, Config{Capacity: 1, MaxWaiting: 100}, func(h *harness) {
		for fork := range uint64(50) {
			h.submitRequest("fork", Request{Key: Key{Namespace: 1, Family: 1, Repository: fork}})
		}
		h.submitRequest("other", Request{Key: Key{Namespace: 1, Family: 2, Repository: 2}})
		h.expectOrder("fork", "other", "fork")
	})
}

func TestQueue_Release_prefersTheAccountThatHoldsLeast(t *testing.T) {
	runHarness(t, Config{Capacity: 3, MaxWaiting: 100}, func(h *harness) {
		h.submitNames("a/1", "a/2", "b/1", "a/3", "b/2")
		h.expectGrant("a/1")
		h.expectGrant("a/2")
		h.expectOrder("b/1", "b/2", "a/3")
	})
}

func TestQueue_Release_longHoldersGoBehindANewAccount(t *testing.T) {
	runHarness(t, Config{Capacity: 1, MaxWaiting: 100}, func(h *harness) {
		const repositoryCount = 20
		for index := range repositoryCount {
			h.submitNames(fmt.Sprint("a/", index))
		}
		// Each repository has one request at a time, so its account does not outlive the request.
		for range 2 * repositoryCount {
			running := <-h.finished
			time.Sleep(time.Second)
			running.permit.Release()
			synctest.Wait()
			h.submitNames(running.name)
		}
		h.submitNames("a/new")
		(<-h.finished).permit.Release()
		h.expectGrant("a/new")
	})
}

func TestQueue_Acquire_smallRequestOvertakesLargeOne(t *testing.T) {
	runHarness(t, Config{Capacity: 10, MaxWaiting: 100}, func(h *harness) {
		h.submitRequest("first", Request{Key: NewKey("a/1"), Size: 8})
		h.submitRequest("large", Request{Key: NewKey("a/2"), Size: 8})
		h.submitRequest("small", Request{Key: NewKey("a/3"), Size: 2})
		h.expectOrder("first", "small", "large")
	})
}

func TestQueue_Acquire_longRequestsLeaveRoomAndMakeProgress(t *testing.T) {
	runHarness(t, Config{Capacity: 2, LongCapacity: 1, MaxWaiting: 100}, func(h *harness) {
		h.submitRequest("long 1", Request{Key: NewKey("a/1"), IsLong: true})
		h.submitRequest("long 2", Request{Key: NewKey("b/1"), IsLong: true})
		h.submitNames("c/1", "c/2")
		long := h.expectGrant("long 1")
		short := h.expectGrant("c/1")
		long.Release()
		h.expectGrant("long 2")
		short.Release()
		h.expectGrant("c/2")
	})
}

func TestQueue_Release_oneUnitAlternatesBetweenLongAndShort(t *testing.T) {
	runHarness(t, Config{Capacity: 1, MaxWaiting: 100}, func(h *harness) {
		for range 3 {
			h.submitRequest("long", Request{IsLong: true})
		}
		h.submitNames("a/1", "a/2", "a/3")
		h.expectOrder("long", "a/1", "long", "a/2", "long", "a/3")
	})
}

func TestQueue_Acquire_preemptsOnlyTheExcessAndOnlyForAShortRequest(t *testing.T) {
	runHarness(t, Config{Capacity: 3, LongCapacity: 2, MaxWaiting: 100, Reclaim: PreemptLong, Quantum: time.Second}, func(h *harness) {
		preemptions := make(chan int, 3)
		var permits []*Permit
		for index := range 3 {
			h.submitRequest("slow", Request{Key: NewKey(fmt.Sprint("a/", index)), Preempt: func() { preemptions <- index }})
			permits = append(permits, h.expectGrant("slow"))
		}
		start := time.Now()
		h.submitNames("b/1", "b/2")
		require.Equal(h, 2, <-preemptions)
		require.Equal(h, time.Second, time.Since(start))
		permits[2].Release()
		h.expectOrder("b/1", "b/2")

		h.submitRequest("slow", Request{Key: NewKey("a/3"), Preempt: func() { preemptions <- 3 }})
		time.Sleep(time.Minute)
		require.Empty(h, preemptions)
	})
}

func TestQueue_Acquire_preemptsTheLargestAccountForASmallerOne(t *testing.T) {
	runHarness(t, Config{Capacity: 4, MaxWaiting: 100, Reclaim: PreemptLargest, Quantum: time.Second}, func(h *harness) {
		preemptions := make(chan int, 4)
		var permits []*Permit
		for index, name := range []string{"a/hot", "a/hot", "a/x", "b/x"} {
			h.submitRequest(name, Request{Key: NewKey(name), Preempt: func() { preemptions <- index }})
			permits = append(permits, h.expectGrant(name))
		}
		h.submitNames("a/hot", "a/x")
		time.Sleep(time.Minute)
		require.Empty(h, preemptions)
		start := time.Now()
		h.submitNames("a/y")
		require.Equal(h, 1, <-preemptions)
		require.Equal(h, time.Second, time.Since(start))
		permits[1].Release()
		h.expectGrant("a/y")
		require.Empty(h, preemptions)
	})
}

func TestQueue_Acquire_exemptsLongRequestsFromCapacityButNotFromShare(t *testing.T) {
	runHarness(t, Config{Capacity: 1, Share: 1, MaxWaiting: 100, Reclaim: ExemptLong, Quantum: time.Second}, func(h *harness) {
		start := time.Now()
		h.submitNames("a/slow", "a/slow", "a/x")
		slow := h.expectGrant("a/slow")
		next := <-h.finished
		require.Equal(h, "a/x", next.name)
		require.Equal(h, time.Second, time.Since(start))
		next.permit.Release()
		time.Sleep(time.Minute)
		require.Empty(h, h.finished)
		slow.Release()
		h.expectGrant("a/slow")
	})
}

func TestQueue_Acquire_fullQueueRefusesTheLongestBacklog(t *testing.T) {
	runHarness(t, Config{Capacity: 1, MaxWaiting: 3}, func(h *harness) {
		h.submitNames("a/hot")
		running := h.expectGrant("a/hot")
		h.submitNames("a/hot", "a/hot", "a/hot")
		for _, step := range []struct{ submitted, refused string }{{"a/hot", "a/hot"}, {"a/x", "a/hot"}, {"b/x", "a/hot"}, {"a/y", "a/y"}} {
			h.submitNames(step.submitted)
			refused := <-h.finished
			require.Equal(h, step.refused, refused.name)
			require.Equal(h, status.Overloaded, status.GetCode(refused.err))
		}
		running.Release()
		h.expectOrder("b/x", "a/x", "a/hot")
	})
}

func TestQueue_Acquire_shareLeavesCapacityForOthers(t *testing.T) {
	runHarness(t, Config{Capacity: 2, Share: 1, MaxWaiting: 10, Timeout: time.Second}, func(h *harness) {
		h.submitNames("a/hot", "a/hot", "a/x")
		h.expectGrant("a/hot")
		h.expectGrant("a/x")
		start := time.Now()
		require.Equal(h, status.Overloaded, status.GetCode((<-h.finished).err))
		require.Equal(h, time.Second, time.Since(start))
	})
}

func TestQueue_CountPreceding_ignoresTheBacklogOfBusierAccounts(t *testing.T) {
	runHarness(t, Config{Capacity: 1, MaxWaiting: 100}, func(h *harness) {
		for index := range 21 {
			h.submitNames("a/hot", fmt.Sprint("b/", index))
		}
		require.Equal(h, 41, h.queue.CountPreceding(NewKey("a/hot")))
		require.Equal(h, 3, h.queue.CountPreceding(NewKey("a/x")))
		require.Equal(h, 2, h.queue.CountPreceding(NewKey("c/x")))
	})
}

func TestQueue_Acquire_uncontendedAllocatesNothing(t *testing.T) {
	queue := NewQueue(Config{Capacity: 2, Share: 1, Reclaim: ExemptLong})
	var repository uint64
	require.Zero(t, testing.AllocsPerRun(1000, func() {
		repository++
		permit, _ := queue.Acquire(context.Background(), Request{Key: Key{1, 2, repository}})
		permit.Release()
	}))
}

func BenchmarkQueue_Acquire(b *testing.B) {
	queue := NewQueue(Config{Capacity: 4096, Share: 128})
	for b.Loop() {
		permit, _ := queue.Acquire(context.Background(), Request{Key: NewKey("agents/session-12345")})
		permit.Release()
	}
}

func TestPermit_ReleaseWithin_releasesOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := NewQueue(Config{Name: "test", Capacity: 1, MaxWaiting: 1})
		stalled, start := q.TryAcquire(Request{}), time.Now()
		releaseStalled := stalled.ReleaseWithin(time.Second)
		next, err := q.Acquire(t.Context(), Request{})
		require.NoError(t, err)
		require.Equal(t, time.Second, time.Since(start))
		releaseStalled()
		require.False(t, new(q.TryAcquire(Request{})).IsHeld())
		next.ReleaseWithin(time.Second)()
		require.True(t, new(q.TryAcquire(Request{})).IsHeld())
	})
}
