package admission

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"gitfleet/internal/limiter"
	"gitfleet/internal/storage/filetest"
	"gitfleet/internal/support/budget"
	"gitfleet/internal/support/connlimit"
	"gitfleet/internal/support/propertytest"
	"gitfleet/internal/support/scheduler"
	"gitfleet/internal/support/status"
)

// enqueueWaiter returns once a new goroutine waits for a slot. That goroutine sends name when it is admitted.
func enqueueWaiter(ctx context.Context, class *scheduler.Queue, name string, admitted chan<- string) {
	go func() {
		if _, err := class.Acquire(ctx, scheduler.Request{Key: scheduler.NewKey(name)}); err == nil {
			admitted <- name
		}
	}()
	synctest.Wait()
}

func newIdleController(directory string) *Controller {
	return NewControllerWithLimiter(directory, limiter.New(4, func() time.Duration { return 0 }))
}

// newSaturatedController returns the controller of a saturated node with one CPU, and its number of slots.
func newSaturatedController(t *testing.T) (*Controller, int64) {
	controller := NewControllerWithLimiter("", limiter.New(1, func() time.Duration { return time.Second }))
	for range 2 {
		require.NoError(t, controller.CheckCapacity("a"))
		time.Sleep(100 * time.Millisecond)
	}
	return controller, 16
}

// overloadController fills the queue with the requests of name until one is refused.
func overloadController(ctx context.Context, controller *Controller, name string) {
	for controller.CheckCapacity(name) == nil {
		controller.limiter.RecordArrival(scheduler.NewKey(name))
		enqueueWaiter(ctx, controller.Initial, name, make(chan string, 1))
	}
}

func TestController_startedOperationsDisplaceNewOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller, slots := newSaturatedController(t)
		controller.Initial.ForceAcquire(scheduler.Request{Size: slots - 1})
		first, second := controller.NewReservation(t.Context(), "a"), controller.NewReservation(t.Context(), "b")
		require.NoError(t, first.Enter(t.Context(), controller.Initial))
		admitted := make(chan string, 1)
		enqueueWaiter(t.Context(), controller.Initial, "c", admitted)
		require.NoError(t, second.Enter(t.Context(), controller.Continuation))
		first.Release()
		synctest.Wait()
		require.Empty(t, admitted)
		second.Release()
		synctest.Wait()
		require.Len(t, admitted, 1)
	})
}

func TestController_CheckCapacity_refusesBusyKeysFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller, slots := newSaturatedController(t)
		class := controller.Initial
		class.ForceAcquire(scheduler.Request{Size: slots})
		flood, endFlood := context.WithCancel(t.Context())
		overloadController(flood, controller, "flood")
		endFlood()
		for range 2 {
			time.Sleep(60 * time.Millisecond)
			_ = controller.CheckCapacity("idle") // It advances the window.
		}
		for _, key := range []string{"hot1", "hot2", "hot3"} {
			overloadController(t.Context(), controller, key)
		}
		// The later requests of started operations are queued although a new operation is refused.
		_, initialCount := class.GetUsage()
		for range 30 {
			enqueueWaiter(t.Context(), class, "hot1", nil)
		}
		_, waitingCount := class.GetUsage()
		require.Equal(t, initialCount+30, waitingCount)

		for index := range slots - 3 {
			require.NoError(t, controller.CheckCapacity(fmt.Sprint(index)))
			enqueueWaiter(t.Context(), class, fmt.Sprint(index), nil)
		}
		require.Equal(t, limiter.ErrOverloaded, controller.CheckCapacity("last"))
	})
}

func TestReservation_largeBodiesDoNotDelaySmallOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller := newIdleController("")
		first, second := controller.NewReservation(t.Context(), "a"), controller.NewReservation(t.Context(), "b")
		require.NoError(t, first.reserveBytes(t.Context(), int64(budget.RequestBodies/3*2)))
		require.Equal(t, status.Overloaded, status.GetCode(second.reserveBytes(t.Context(), smallBodyBytes+1)))
		require.NoError(t, second.reserveBytes(t.Context(), smallBodyBytes))
		first.Release()
		require.NoError(t, second.reserveBytes(t.Context(), int64(budget.RequestBodies/3*2)))
	})
}

func getHeldUnits(queues ...*scheduler.Queue) (total int64) {
	for _, queue := range queues {
		heldUnits, _ := queue.GetUsage()
		total += heldUnits
	}
	return total
}

func requireIdle(t require.TestingT, c *Controller) {
	require.Zero(t, getHeldUnits(c.Initial, c.Continuation, c.Content, c.bodyBytes, c.transfers, c.buffers.memory, c.buffers.fileBytes))
}

func TestReservation_ReadBody_returnsPrefixAndReleasesBudget(t *testing.T) {
	source, directory := bytes.Repeat([]byte("0123456789abcdefg"), 1<<16), t.TempDir()
	propertytest.Check(t, func(t *rapid.T) {
		body := source[:rapid.IntRange(0, len(source)).Draw(t, "size")]
		limit := rapid.IntRange(0, len(source)).Draw(t, "limit")
		sizeHint := rapid.SampledFrom([]int{-1, 0, len(body), len(source)}).Draw(t, "size hint")
		controller := newIdleController(directory)
		reservation := controller.NewReservation(t.Context(), "a")
		buffered, err := reservation.ReadBody(t.Context(), iotest.HalfReader(bytes.NewReader(body)), int64(sizeHint), int64(limit))
		require.NoError(t, err)
		require.True(t, bytes.Equal(body[:min(len(body), limit+1)], buffered))
		require.LessOrEqual(t, int64(cap(buffered)), max(getHeldUnits(controller.bodyBytes), unreservedBytes+1))
		reservation.Release()
		requireIdle(t, controller)
	})
}

func TestReservation_ReadBody_slowClientsHoldNoSlotAndBoundedMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const clientCount, size, memoryBytes = 20, 250 << 10, 16 * blockBytes
		controller := newIdleController("")
		controller.buffers = newBufferPool(t.TempDir(), memoryBytes, maxBufferFileBytes)
		expected := filetest.GenerateContent(size)
		var clients []*io.PipeWriter
		var requests sync.WaitGroup
		for index := range clientCount {
			body, client := io.Pipe()
			clients = append(clients, client)
			requests.Go(func() {
				reservation := controller.NewReservation(t.Context(), fmt.Sprint("a/", index))
				defer reservation.Release()
				assert.NoError(t, reservation.Enter(t.Context(), controller.Content))
				received, err := reservation.ReadBody(t.Context(), body, size, size)
				assert.NoError(t, err)
				assert.True(t, bytes.Equal(expected, received))
				assert.True(t, reservation.slot.IsHeld())
			})
			_, _ = client.Write(expected[:size-1])
		}
		time.Sleep(time.Hour)
		require.Zero(t, getHeldUnits(controller.Content, controller.bodyBytes))
		require.EqualValues(t, memoryBytes, getHeldUnits(controller.buffers.memory))
		for _, client := range clients {
			_, _ = client.Write(expected[size-1:])
			client.Close()
		}
		requests.Wait()
		requireIdle(t, controller)
	})
}

func TestReservation_BeginTransfer_closesAConnectionOfTheRepositoryWithMostTransfers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxTransferUnits = int(budget.Transfers / transferUnitBytes)
		controller, limiter := newIdleController(""), connlimit.NewLimiter("test", 2*maxTransferUnits)
		var closedCount atomic.Int32
		capacity := min(connlimit.GetClientLimit()/2, maxTransferUnits)
		for range capacity {
			conn := newWorkerResponse()
			reservation := controller.NewReservation(connlimit.NewContext(t.Context(), limiter.Add(func() { conn.Close() })), "a/hot")
			require.NoError(t, reservation.BeginTransfer(t.Context(), 0))
			go func() {
				defer reservation.Release()
				select {
				case <-conn.closed:
					closedCount.Add(1)
				case <-t.Context().Done():
				}
			}()
		}
		hot, other := controller.NewReservation(t.Context(), "a/hot"), controller.NewReservation(t.Context(), "a/other")
		require.Equal(t, status.Overloaded, status.GetCode(hot.BeginTransfer(t.Context(), 0)))
		require.Zero(t, closedCount.Load())
		require.NoError(t, other.BeginTransfer(t.Context(), 0))
		require.EqualValues(t, 1, closedCount.Load())
	})
}
