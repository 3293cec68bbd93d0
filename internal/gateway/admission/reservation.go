package admission

import (
	"cmp"
	"context"
	"math/rand/v2"
	"time"

	"gitfleet/internal/limiter"
	"gitfleet/internal/support/connlimit"
	"gitfleet/internal/support/scheduler"
)

// unreservedBytes is the size up to which the connection limit alone bounds a request's memory.
const unreservedBytes = 16 << 10

const (
	maxLoggedBytes = 3 << 20
	// After loggedUploadQuantum a push no longer counts, so an unavailable shard does not stop the others.
	loggedUploadQuantum = 500 * time.Millisecond
)

// Reservation is what one request holds. It is used by one goroutine.
type Reservation struct {
	controller *Controller
	key        scheduler.Key
	conn       *connlimit.Entry
	// request lasts from ChargeRepository until the request ends or becomes a transfer.
	request limiter.ClientRequest
	// limiterWait is the duration of ChargeRepository, which counts against the timeout of the next Enter.
	limiterWait time.Duration

	// class is the queue of slot, or nil. initialSlot accompanies a slot of Continuation.
	class             *scheduler.Queue
	slot, initialSlot scheduler.Permit
	bodyBytes         scheduler.Permit
	transfer          scheduler.Permit
	// bodySize is the length of the result of ReadBody. The caller may keep that, or its decoded form, until the request ends.
	bodySize int64
}

// NewReservation returns an empty reservation for an authenticated request on the repository or namespace
// name. It protects the connection in ctx from eviction. The caller releases it.
func (c *Controller) NewReservation(ctx context.Context, name string) Reservation {
	conn := connlimit.FromContext(ctx)
	conn.SetBusy(true)
	return Reservation{controller: c, key: scheduler.NewKey(name), conn: conn}
}

// UseOwnAccount precedes the first Enter, and gives the request the share of a new repository in its namespace.
// While others wait, an account holds about one slot. That would limit its rate to one request for each latency.
func (t *Reservation) UseOwnAccount() { t.key.Repository = rand.Uint64() }

// ChargeRepository precedes the first Enter of a request for a repository. It waits if the
// repository's clients send requests without a pause. callCount is the number of calls that the request makes to owners.
func (t *Reservation) ChargeRepository(ctx context.Context, callCount int) error {
	start := time.Now()
	defer func() { t.limiterWait = time.Since(start) }()
	return t.controller.waiters.runWait(ctx, t.key, func(ctx context.Context) (err error) {
		t.request, err = t.controller.limiter.BeginClientRequest(ctx, t.key, callCount)
		return err
	})
}

// ChargeSharedAccount is ChargeRepository for a request that no repository pays for. It precedes UseOwnAccount.
func (t *Reservation) ChargeSharedAccount(ctx context.Context, cost time.Duration) error {
	return t.controller.waiters.runWait(ctx, t.key, func(ctx context.Context) error { return t.controller.limiter.AdmitSharedRequest(ctx, t.key, cost) })
}

// Enter gives up the current slot, if any, and takes one of class.
func (t *Reservation) Enter(ctx context.Context, class *scheduler.Queue) error {
	t.releaseSlot()
	t.conn.SetBusy(true)
	if class == t.controller.Initial {
		t.controller.limiter.RecordArrival(t.key)
	}
	request := scheduler.Request{Timeout: max(limiter.MaxGatewayWait-t.limiterWait, 1)}
	t.limiterWait = 0
	if err := t.acquireSlot(ctx, class, request); err != nil {
		return err
	}
	if class == t.controller.Continuation {
		t.initialSlot = t.controller.Initial.ForceAcquire(scheduler.Request{Key: t.key})
	}
	t.class = class
	return nil
}

// EnterUpload takes a slot for a large push. isLong is set if its pack is still arriving.
func (t *Reservation) EnterUpload(ctx context.Context, isLong bool) error {
	t.releaseSlot()
	return t.acquireSlot(ctx, t.controller.uploads, scheduler.Request{IsLong: isLong})
}

// EnterBroadcast gives up the current slot, and takes one of queue for key once charge has succeeded.
// The wait in charge counts against limiter.MaxGatewayWait.
func (t *Reservation) EnterBroadcast(ctx context.Context, queue *scheduler.Queue, key scheduler.Key, charge func(context.Context) error) error {
	t.releaseSlot()
	ctx, cancel := context.WithTimeout(ctx, limiter.MaxGatewayWait)
	defer cancel()
	return t.controller.waiters.runWait(ctx, key, func(ctx context.Context) (err error) {
		if err = charge(ctx); err == nil {
			t.slot, err = queue.Acquire(ctx, scheduler.Request{Key: key})
		}
		return err
	})
}

func (t *Reservation) acquireSlot(ctx context.Context, queue *scheduler.Queue, request scheduler.Request) (err error) {
	request.Key = cmp.Or(t.request.SlotKey, t.key)
	t.slot, err = queue.Acquire(ctx, request)
	return err
}

// EnterLoggedUpload follows EnterUpload for a push of size bytes that travels in the log. Small
// requests wait behind it on the connection to its owner, so few are sent at once. The caller calls end.
func (t *Reservation) EnterLoggedUpload(ctx context.Context, size int64) (end func(), err error) {
	permit, err := t.controller.loggedBytes.Acquire(ctx, scheduler.Request{Key: t.key, Size: size})
	if err != nil {
		return nil, err
	}
	return permit.ReleaseWithin(loggedUploadQuantum), nil
}

// Leave returns the slot and the reserved memory before a wait for the client. Outside a
// transfer, the connection may then be evicted like an idle one.
func (t *Reservation) Leave() {
	t.releaseSlot()
	t.bodyBytes.Release()
	t.conn.SetBusy(t.transfer.IsHeld())
}

// BeginTransfer is Leave before a long exchange with the client, during which the caller keeps
// retainedBytes in memory, besides the result of ReadBody. If transfers are scarce and another
// repository has fewer, the connection may be closed. A second call keeps the permit of the first.
func (t *Reservation) BeginTransfer(ctx context.Context, retainedBytes int64) (err error) {
	if !t.transfer.IsHeld() {
		t.conn.SetBusy(true)
		t.releaseSlot()
		t.request.End()
		t.transfer, err = t.controller.transfers.Acquire(ctx, scheduler.Request{
			Key: t.key, Size: 1 + (t.bodySize+retainedBytes)/transferUnitBytes, Preempt: t.conn.Abort,
		})
	}
	t.Leave()
	return err
}

// WaitForBackend returns everything, but keeps the connection from being evicted. It precedes a
// wait for work that another reservation has admitted.
func (t *Reservation) WaitForBackend() {
	t.Release()
	t.conn.SetBusy(true)
}

// Release returns everything.
func (t *Reservation) Release() {
	t.transfer.Release()
	t.request.End()
	t.Leave()
}

// reserveBytes replaces the reservation. The old one ends first, so that no holder waits for another.
func (t *Reservation) reserveBytes(ctx context.Context, size int64) (err error) {
	if t.bodyBytes.Release(); size > unreservedBytes {
		t.bodyBytes, err = t.controller.bodyBytes.Acquire(ctx, scheduler.Request{Key: t.key, Size: size, IsLong: size > smallBodyBytes})
	}
	return err
}

func (t *Reservation) releaseSlot() {
	t.slot.Release()
	t.initialSlot.Release()
	t.class = nil
}
