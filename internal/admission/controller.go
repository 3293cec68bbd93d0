package admission

import (
	"context"
	"runtime"
	"time"

	"golang.org/x/sync/semaphore"

	"gitfleet/internal/status"
)

const (
	// minSlots keeps enough requests in flight to fill the backend's batches.
	minSlots      = 256
	maxSlots      = 4096
	targetLatency = 100 * time.Millisecond

	// unreservedBytes is the size up to which the slot count alone bounds a request's buffer.
	unreservedBytes = 16 << 10
	// smallBufferBytes separates the two byte budgets, so that a multi-megabyte reservation
	// that waits never delays a small push.
	smallBufferBytes   = 512 << 10
	smallBudgetBytes   = 64 << 20
	largeBudgetBytes   = 128 << 20
	reservationTimeout = 10 * time.Second
)

// Controller holds the classes and the byte budgets of one gateway.
type Controller struct {
	// Initial admits the first request of an operation: an advertisement or a REST call.
	Initial *Class
	// Continuation admits the POSTs of Git operations that have started. They also occupy
	// slots of Initial, without waiting for them, so started operations finish before new ones start.
	Continuation *Class
	// Upload admits packs that are spooled to disk.
	Upload *Class
	// Download admits large responses.
	Download *Class
	// Content admits REST calls that read or write Git objects.
	Content *Class
	// Feed admits ref feeds, which stay open.
	Feed *Class

	limit                    *adaptiveLimit
	smallBudget, largeBudget *semaphore.Weighted
}

// NewController returns a controller sized for the cores of this process.
func NewController() *Controller {
	// Requests for a failed owner hold their slots until its shards have elected a leader.
	// The slots cover that backlog, so other repositories do not queue behind it.
	slots := min(1024*runtime.GOMAXPROCS(0), maxSlots)
	return &Controller{
		Initial:      NewClass("initial", Limits{Slots: slots, SlotsPerKey: minSlots / 2, QueueLength: 4096, QueueTimeout: 10 * time.Second}),
		Continuation: NewClass("continuation", Limits{Slots: slots, SlotsPerKey: 256, QueueLength: 1024, QueueTimeout: 30 * time.Second}),
		Upload:       NewClass("upload", Limits{Slots: 64, SlotsPerKey: 32, QueueLength: 128, QueueTimeout: 30 * time.Second}),
		Download:     NewClass("download", Limits{Slots: 256, SlotsPerKey: 128, QueueLength: 2048, QueueTimeout: 30 * time.Second}),
		Content:      NewClass("content", Limits{Slots: 128, SlotsPerKey: 32, QueueLength: 1024, QueueTimeout: 10 * time.Second}),
		Feed:         NewClass("feed", Limits{Slots: 4096, SlotsPerKey: 1024}),
		limit:        newAdaptiveLimit(minSlots, slots, targetLatency),
		smallBudget:  semaphore.NewWeighted(smallBudgetBytes),
		largeBudget:  semaphore.NewWeighted(largeBudgetBytes),
	}
}

// ErrOverloaded refuses an operation at its first request.
var ErrOverloaded = status.Errorf(status.Overloaded, "the server is overloaded; nothing was applied, retry the command")

// CheckCapacity returns ErrOverloaded if a new operation on key should not start. It reserves
// nothing, so it can run before authentication. The queue of Initial is much longer than this
// check allows, so the later requests of the operations that passed it find room.
func (c *Controller) CheckCapacity(key string) error {
	if c.Initial.hasLongWait(key) {
		c.Initial.refusals.Inc()
		return ErrOverloaded
	}
	return nil
}

// Ticket is what one request holds: a slot of at most one class, and reserved bytes.
// It is used by one goroutine.
type Ticket struct {
	controller    *Controller
	key           string
	class         *Class
	enteredAt     time.Time
	reservedBytes int64
}

// NewTicket returns an empty ticket for the repository or namespace key. The caller releases it.
func (c *Controller) NewTicket(key string) Ticket { return Ticket{controller: c, key: key} }

// Enter gives up the current slot, if any, and takes one of class.
func (t *Ticket) Enter(ctx context.Context, class *Class) error {
	t.releaseSlot()
	if err := class.Acquire(ctx, t.key); err != nil {
		return err
	}
	if class == t.controller.Continuation {
		t.controller.Initial.forceAcquire(t.key)
	}
	t.class, t.enteredAt = class, time.Now()
	return nil
}

// Reserve raises the ticket's reservation to size bytes or fails with status.Overloaded.
func (t *Ticket) Reserve(ctx context.Context, size int64) error {
	if size <= max(unreservedBytes, t.reservedBytes) {
		return nil
	}
	if budget := t.controller.selectBudget(size); !budget.TryAcquire(size) {
		ctx, cancel := context.WithTimeout(ctx, reservationTimeout)
		defer cancel()
		if budget.Acquire(ctx, size) != nil {
			refusalCounters.WithLabelValues("bytes").Inc()
			return status.Errorf(status.Overloaded, "this node has no buffer for a request of %d bytes; nothing was applied, retry the command", size)
		}
	}
	t.releaseBytes()
	t.reservedBytes = size
	return nil
}

// Release returns the slot and the reserved bytes.
func (t *Ticket) Release() {
	t.releaseSlot()
	t.releaseBytes()
}

func (t *Ticket) releaseSlot() {
	c, class := t.controller, t.class
	if class == nil {
		return
	}
	t.class = nil
	class.Release(t.key)
	switch class {
	case c.Initial:
		c.adaptSlots(FirstStep, t.enteredAt)
	case c.Continuation:
		c.Initial.Release(t.key)
		c.adaptSlots(LaterStep, t.enteredAt)
	}
}

func (c *Controller) adaptSlots(step Step, start time.Time) {
	if slots, hasChanged := c.limit.recordRequest(step, start); hasChanged {
		c.Initial.setSlots(slots)
	}
}

func (t *Ticket) releaseBytes() {
	if t.reservedBytes > 0 {
		t.controller.selectBudget(t.reservedBytes).Release(t.reservedBytes)
		t.reservedBytes = 0
	}
}

func (c *Controller) selectBudget(size int64) *semaphore.Weighted {
	if size <= smallBufferBytes {
		return c.smallBudget
	}
	return c.largeBudget
}
