// Package admission bounds the concurrency and the buffered bytes of a gateway, and the
// backlog of an owner.
//
// A request holds a slot and memory only while the cluster works on it. While it waits for its
// client, it holds at most a transfer permit and a Buffer, for which no small request waits.
// A request is admitted before it reaches the backend, so a refusal always means that nothing was applied.
package admission

import (
	"runtime"
	"time"

	"gitfleet/internal/connlimit"
	"gitfleet/internal/scheduler"
	"gitfleet/internal/status"
)

const (
	// minSlots keeps enough requests in flight to fill the backend's batches.
	minSlots      = 256
	maxSlots      = 4096
	targetLatency = 100 * time.Millisecond
	// After slotQuantum a request is waiting in a queue of its owner or for a failover, and its
	// slot is lent to another repository.
	slotQuantum = time.Second
	// maxBacklog bounds the requests that may be served before a new operation.
	maxBacklog = 1024

	// Bodies of more than smallBodyBytes share largeBodyBudgetBytes of bodyBudgetBytes.
	smallBodyBytes       = 512 << 10
	bodyBudgetBytes      = 192 << 20
	largeBodyBudgetBytes = 128 << 20

	// A transfer takes one unit, and another for each transferUnitBytes that it keeps in memory.
	transferUnitBytes = 128 << 10
	maxTransferUnits  = 4096
)

var initialRefusals = scheduler.GetRefusalCounter("initial")

// Controller holds the queues of one gateway.
type Controller struct {
	// Initial admits the first request of an operation: an advertisement or a REST call.
	Initial *scheduler.Queue
	// Continuation admits the POSTs of Git operations that have started. They also occupy
	// slots of Initial, without waiting for them, so started operations finish before new ones start.
	Continuation *scheduler.Queue
	// Content admits REST calls that read or write Git objects.
	Content *scheduler.Queue

	limit *adaptiveLimit
	// uploads admits large pushes to their owners.
	uploads *scheduler.Queue
	// bodyBytes admits complete request bodies to memory.
	bodyBytes *scheduler.Queue
	// transfers admits the requests whose pace the client sets. They leave half of the connections to others.
	transfers *scheduler.Queue
	buffers   *bufferPool
}

// NewController returns a controller sized for this process. Its temporary files are in directory.
func NewController(directory string) *Controller {
	// Requests for a failed owner hold their slots until its shards have elected a leader.
	// The slots cover that backlog, so other repositories do not queue behind it.
	slots := min(1024*runtime.GOMAXPROCS(0), maxSlots)
	return &Controller{
		Initial:      newSlotQueue(scheduler.Config{Name: "initial", Capacity: int64(slots), Share: minSlots / 2, MaxWaiting: 4 * maxBacklog, Timeout: 10 * time.Second}),
		Continuation: newSlotQueue(scheduler.Config{Name: "continuation", Capacity: int64(slots), Share: 256, MaxWaiting: 1024, Timeout: 30 * time.Second}),
		Content:      newSlotQueue(scheduler.Config{Name: "content", Capacity: 128, Share: 32, MaxWaiting: 1024, Timeout: 30 * time.Second}),
		uploads:      scheduler.NewQueue(scheduler.Config{Name: "upload", Capacity: 64, Share: 32, MaxWaiting: 1024, Timeout: time.Minute}),
		limit:        newAdaptiveLimit(minSlots, slots, targetLatency),
		bodyBytes: scheduler.NewQueue(scheduler.Config{
			Name: "bytes", Capacity: bodyBudgetBytes, LongCapacity: largeBodyBudgetBytes, Share: largeBodyBudgetBytes / 2,
			MaxWaiting: 1024, Timeout: 30 * time.Second,
		}),
		transfers: scheduler.NewQueue(scheduler.Config{
			Name: "transfer", Capacity: int64(min(connlimit.GetClientLimit()/2, maxTransferUnits)), MaxWaiting: connlimit.GetClientLimit() / 8,
			Timeout: 30 * time.Second, Reclaim: scheduler.PreemptLargest, Quantum: 250 * time.Millisecond,
		}),
		buffers: newBufferPool(directory, maxBufferMemoryBytes, maxBufferFileBytes),
	}
}

func newSlotQueue(config scheduler.Config) *scheduler.Queue {
	config.Reclaim, config.Quantum = scheduler.ExemptLong, slotQuantum
	return scheduler.NewQueue(config)
}

// ErrOverloaded refuses an operation at its first request.
var ErrOverloaded = status.Errorf(status.Overloaded, "the server is overloaded; nothing was applied, retry the command")

// CheckCapacity returns ErrOverloaded if a new operation on name would wait about as long as it runs.
// It reserves nothing, so it can run before authentication. The queue of Initial is much longer
// than this check allows, so the later requests of the operations that passed it find room.
func (c *Controller) CheckCapacity(name string) error {
	if count := c.Initial.CountPreceding(scheduler.NewKey(name)); count > 0 && count >= min(c.limit.getSlots(), maxBacklog) {
		initialRefusals.Inc()
		return ErrOverloaded
	}
	return nil
}

func (c *Controller) adaptSlots(step Step, start time.Time) {
	if slots, hasChanged := c.limit.recordRequest(step, start); hasChanged {
		c.Initial.SetCapacity(int64(slots))
	}
}
