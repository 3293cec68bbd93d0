package admission

import (
	"bytes"
	"context"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"gitfleet/internal/propertytest"
	"gitfleet/internal/status"
)

// enqueueWaiter returns once a new goroutine waits for a slot. That goroutine sends key when it is admitted.
func enqueueWaiter(ctx context.Context, class *Class, key string, admitted chan<- string) {
	go func() {
		if class.Acquire(ctx, key) == nil {
			admitted <- key
		}
	}()
	synctest.Wait()
}

func TestClass_Release_servesKeysInRoundRobinOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		class := NewClass("test", Limits{Slots: 1, SlotsPerKey: 1, QueueLength: 10, QueueTimeout: time.Second})
		require.NoError(t, class.Acquire(t.Context(), "hot"))
		admitted := make(chan string)
		for _, key := range []string{"hot", "hot", "hot", "a", "b"} {
			enqueueWaiter(t.Context(), class, key, admitted)
		}
		running := "hot"
		for _, expected := range []string{"hot", "a", "b", "hot", "hot"} {
			class.Release(running)
			running = <-admitted
			require.Equal(t, expected, running)
		}
		class.Release(running)
		require.Empty(t, class.runningByKey)
		require.Empty(t, class.queues)
	})
}

func TestClass_Acquire_hotKeyLeavesCapacityForOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		class := NewClass("test", Limits{Slots: 2, SlotsPerKey: 1, QueueLength: 2, QueueTimeout: time.Second})
		require.NoError(t, class.Acquire(t.Context(), "hot"))
		enqueueWaiter(t.Context(), class, "hot", nil)
		start := time.Now()
		require.Equal(t, status.Overloaded, status.GetCode(class.Acquire(t.Context(), "hot")))
		require.NoError(t, class.Acquire(t.Context(), "other"))
		require.Equal(t, start, time.Now())

		require.Equal(t, status.Overloaded, status.GetCode(class.Acquire(t.Context(), "third")))
		require.Equal(t, time.Second, time.Since(start))
		synctest.Wait()
		require.Empty(t, class.queues)
	})
}

func TestController_startedOperationsDisplaceNewOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller := NewController()
		controller.Initial = NewClass("test", Limits{Slots: 1, SlotsPerKey: 1, QueueLength: 4, QueueTimeout: time.Second})
		first, second := controller.NewTicket("a"), controller.NewTicket("b")
		require.NoError(t, first.Enter(t.Context(), controller.Initial))
		admitted := make(chan string)
		enqueueWaiter(t.Context(), controller.Initial, "c", admitted)
		require.NoError(t, second.Enter(t.Context(), controller.Continuation))
		first.Release()
		require.Equal(t, status.Overloaded, status.GetCode(controller.CheckCapacity("d")))
		second.Release()
		require.Equal(t, "c", <-admitted)
		require.NoError(t, controller.CheckCapacity("d"))
	})
}

func TestController_CheckCapacity_refusesBusyKeysFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slots = 8
		controller := NewController()
		class := NewClass("test", Limits{Slots: slots, SlotsPerKey: slots, QueueLength: 100, QueueTimeout: time.Second})
		controller.Initial = class
		for range slots {
			require.NoError(t, class.Acquire(t.Context(), "running"))
		}
		for _, key := range []string{"hot1", "hot2", "hot3"} {
			for controller.CheckCapacity(key) == nil {
				enqueueWaiter(t.Context(), class, key, nil)
			}
		}
		// The later requests of started operations are queued although a new operation is refused.
		for range 30 {
			enqueueWaiter(t.Context(), class, "hot1", nil)
		}
		require.Equal(t, slots+30, class.countWaiters("hot1"))

		for _, key := range []string{"a", "b", "c", "d", "e"} {
			require.NoError(t, controller.CheckCapacity(key))
			enqueueWaiter(t.Context(), class, key, nil)
		}
		require.Equal(t, ErrOverloaded, controller.CheckCapacity("f"))
	})
}

func TestAdaptiveLimit_fallsOnlyWhileMostRequestsAreSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limit := newAdaptiveLimit(minSlots, maxSlots, targetLatency)
		for _, phase := range []struct{ slowPercent, expectedSlots int }{{40, maxSlots}, {90, minSlots}, {10, maxSlots}} {
			for i := range 10_000 {
				start := <-time.After(time.Millisecond)
				if i%10 < phase.slowPercent/10 {
					start = start.Add(-2 * targetLatency)
				}
				limit.recordRequest(LaterStep, start)
				limit.recordRequest(FirstStep, time.Now())
			}
			require.Equal(t, phase.expectedSlots, limit.slots, "%d%% slow", phase.slowPercent)
		}
	})
}

func TestTicket_Reserve_largeBodiesDoNotDelaySmallOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller := NewController()
		first, second := controller.NewTicket("a"), controller.NewTicket("b")
		require.NoError(t, first.Reserve(t.Context(), largeBudgetBytes))
		require.Equal(t, status.Overloaded, status.GetCode(second.Reserve(t.Context(), smallBufferBytes+1)))
		require.NoError(t, second.Reserve(t.Context(), smallBufferBytes))
		first.Release()
		require.NoError(t, second.Reserve(t.Context(), largeBudgetBytes))
	})
}

func TestTicket_ReadBody_returnsPrefixAndReleasesBudget(t *testing.T) {
	source := bytes.Repeat([]byte("0123456789abcdefg"), 1<<16)
	propertytest.Check(t, func(t *rapid.T) {
		body := source[:rapid.IntRange(0, len(source)).Draw(t, "size")]
		limit := rapid.IntRange(0, len(source)).Draw(t, "limit")
		sizeHint := rapid.SampledFrom([]int{-1, 0, len(body), len(source)}).Draw(t, "size hint")
		controller := NewController()
		ticket := controller.NewTicket("a")
		buffered, err := ticket.ReadBody(t.Context(), iotest.HalfReader(bytes.NewReader(body)), int64(sizeHint), int64(limit))
		require.NoError(t, err)
		require.True(t, bytes.Equal(body[:min(len(body), limit+1)], buffered))
		require.LessOrEqual(t, int64(cap(buffered)), max(ticket.reservedBytes, unreservedBytes))
		ticket.Release()
		require.True(t, controller.smallBudget.TryAcquire(smallBudgetBytes) && controller.largeBudget.TryAcquire(largeBudgetBytes))
	})
}
