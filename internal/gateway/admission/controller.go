// Package admission bounds the concurrency and the buffered bytes of a gateway. Package limiter
// sizes its slots and decides which operations to refuse.
//
// A request holds a slot and memory only while the cluster works on it. While it waits for its
// client, it holds at most a transfer permit and a Buffer, for which no small request waits.
// A request is admitted before it reaches the backend, so a refusal always means that nothing was applied.
package admission

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"gitfleet/internal/limiter"
	"gitfleet/internal/support/budget"
	"gitfleet/internal/support/connlimit"
	"gitfleet/internal/support/scheduler"
)

const (
	// Bodies of more than smallBodyBytes share two thirds of quota.RequestBodies.
	smallBodyBytes = 512 << 10

	// A transfer takes one unit for the buffer of a pack, and another for each transferUnitBytes that it keeps in memory.
	transferUnitBytes = 256 << 10

	maxContentSlots = 128
	// maxWaitingContinuations equals the length of the initial queue. An advertisement is answered in microseconds
	// and a push waits for a batch, so most writers of a busy repository can be in this queue at once.
	maxWaitingContinuations = 4096

	maxBroadcastReads, maxNamespaceBroadcastReads   = 32, 16
	maxBroadcastWrites, maxNamespaceBroadcastWrites = 4, 1
	// maxBroadcastWait leaves a client with a timeout of 30 s the time for the broadcast.
	maxBroadcastWait = 10 * time.Second

	// Beyond maxRejectionRate a second, a request that fails before admission is answered after rejectionDelay.
	maxRejectionRate = 200
	rejectionDelay   = 500 * time.Millisecond
)

// Controller holds the queues of one gateway.
type Controller struct {
	// Initial admits the first request of an operation: an advertisement or a REST call.
	Initial *scheduler.Queue
	// Continuation admits the POSTs of Git operations that have started. They also occupy
	// slots of Initial, without waiting for them, so started operations finish before new ones start.
	Continuation *scheduler.Queue
	// Content admits REST calls that read or write Git objects.
	Content *scheduler.Queue
	// BroadcastReads admits the reads of all shards, and BroadcastWrites the requests that commit a log entry in each.
	// A request holds its slot for as long as it runs, so they bound the memory and the calls of broadcasts.
	BroadcastReads, BroadcastWrites *scheduler.Queue

	limiter *limiter.Limiter
	// rejections counts the requests that fail before admission.
	rejections *rate.Limiter
	// uploads admits large pushes to their owners.
	uploads *scheduler.Queue
	// loggedBytes admits those large pushes that are sent to their owners in one call.
	loggedBytes *scheduler.Queue
	// bodyBytes admits complete request bodies to memory.
	bodyBytes *scheduler.Queue
	// transfers admits the requests whose pace the client sets. They leave half of the connections to others.
	transfers *scheduler.Queue
	buffers   *bufferPool
	waiters   waiterTable
}

// NewController returns a controller sized for this process. Its temporary files are in directory.
func NewController(directory string) *Controller {
	return NewControllerWithLimiter(directory, limiter.Get())
}

// NewControllerWithLimiter is NewController for a simulated node.
func NewControllerWithLimiter(directory string, load *limiter.Limiter) *Controller {
	bodyBytes := budget.RequestBodies.GetBytes()
	return &Controller{
		Initial:      load.Slots,
		Continuation: limiter.NewSlotQueue(scheduler.Config{Name: "continuation", Capacity: load.GetMaxSlots(), Share: load.GetMaxSlots() / 2, MaxWaiting: maxWaitingContinuations, Timeout: limiter.MaxGatewayWait}),
		Content:      limiter.NewSlotQueue(scheduler.Config{Name: "content", Capacity: maxContentSlots, Share: 32, MaxWaiting: 1024, Timeout: limiter.MaxGatewayWait}),
		uploads:      scheduler.NewQueue(scheduler.Config{Name: "upload", Capacity: 64, Share: 32, MaxWaiting: 1024, Timeout: time.Minute}),
		loggedBytes:  scheduler.NewQueue(scheduler.Config{Name: "logged-upload", Capacity: maxLoggedBytes, Share: maxLoggedBytes / 2, MaxWaiting: 1024, Timeout: time.Minute}),

		BroadcastReads:  newBroadcastQueue("broadcast-read", maxBroadcastReads, maxNamespaceBroadcastReads),
		BroadcastWrites: newBroadcastQueue("broadcast-write", maxBroadcastWrites, maxNamespaceBroadcastWrites),

		limiter:    load,
		rejections: rate.NewLimiter(maxRejectionRate, maxRejectionRate),
		bodyBytes: scheduler.NewQueue(scheduler.Config{
			Name: "bytes", Capacity: bodyBytes, LongCapacity: bodyBytes / 3 * 2, Share: bodyBytes / 3,
			MaxWaiting: 1024, Timeout: 30 * time.Second,
		}),
		transfers: scheduler.NewQueue(scheduler.Config{
			Name: "transfer", Capacity: min(int64(connlimit.GetClientLimit()/2), budget.Transfers.GetBytes()/transferUnitBytes), MaxWaiting: connlimit.GetClientLimit() / 8,
			Timeout: 30 * time.Second, Reclaim: scheduler.PreemptLargest, Quantum: 250 * time.Millisecond,
		}),
		buffers: newBufferPool(directory, budget.SpooledBlocks.GetBytes(), maxBufferFileBytes),
		waiters: waiterTable{capacity: int32(connlimit.GetClientLimit() / 2)},
	}
}

// newBroadcastQueue sets LongCapacity because the expected wait is computed from it.
func newBroadcastQueue(name string, capacity, share int64) *scheduler.Queue {
	return scheduler.NewQueue(scheduler.Config{
		Name: name, Capacity: capacity, LongCapacity: share, FamilyShare: share, MaxWaiting: 1024, Timeout: maxBroadcastWait, MaxExpectedWait: maxBroadcastWait,
	})
}

// CheckCapacity returns limiter.ErrOverloaded if a new operation on name should not start. It reserves
// nothing, so it can run before authentication. The queue of Initial is much longer than this
// check allows, so the later requests of the operations that passed it find room.
func (c *Controller) CheckCapacity(name string) error {
	if !c.limiter.AdmitOperation(scheduler.NewKey(name)) {
		return limiter.ErrOverloaded
	}
	return nil
}

// PaceRejection precedes the response to a request with an invalid token, permission or path. Such a
// request has no share, so only a delay keeps a client that repeats it from taking the processors.
func (c *Controller) PaceRejection(ctx context.Context) {
	if c.rejections.Allow() {
		return
	}
	select {
	case <-time.After(rejectionDelay):
	case <-ctx.Done():
	case <-connlimit.FromContext(ctx).GetEvictionSignal(): // Another client needs the descriptor.
	}
}

// IsOverloaded reports whether new operations are refused at a short backlog.
func (c *Controller) IsOverloaded() bool { return c.limiter.IsOverloaded() }
