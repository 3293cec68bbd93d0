// Package scheduler shares a bounded resource, such as slots or bytes, among repositories.
//
// A Queue is a weighted semaphore. Its free units go to the namespace that would then hold the
// fewest, within that to the family of forks, and then to the repository. So a small request goes
// ahead of a large one. Among equals the order is round robin, delayed by how long each held its
// last units. Long requests cannot occupy the whole capacity, and a full queue refuses a request
// of the account with the longest backlog. See journal/design/scheduler.md.
//
// A request that does not wait costs a lock and a few map operations: no allocation, goroutine or timer.
package scheduler

import (
	"cmp"
	"context"
	"math"
	"sync"
	"time"

	"gitfleet/internal/support/status"
	"gitfleet/internal/support/timeline"
)

// Unlimited is the Config.MaxWaiting of a queue whose callers are bounded elsewhere.
const Unlimited = math.MaxInt

// penaltyFactor is above 1 so that an account that has not been served lately goes ahead of all that have.
const penaltyFactor = 2

// maxExemptPenalty bounds the penalty under ExemptLong, where a slow request has mostly waited elsewhere.
const maxExemptPenalty = time.Second

// averagedHoldCount is the number of requests over which a queue averages the time for which units are held.
const averagedHoldCount = 16

// Config configures a Queue.
type Config struct {
	// Name appears in metrics and refusals. Several queues may have the same name.
	Name string
	// Capacity bounds the units that all requests hold.
	Capacity int64
	// LongCapacity bounds the units of long requests. The default is three quarters of Capacity.
	LongCapacity int64
	// Share bounds the units of one repository, FamilyShare those of one family, and NamespaceShare those of
	// one namespace. With 0 only Capacity does.
	Share, FamilyShare, NamespaceShare int64
	// MaxWaiting bounds the waiting requests. With 0 none waits.
	MaxWaiting int
	// Timeout bounds each wait, unless it is 0.
	Timeout time.Duration
	// MaxExpectedWait, unless it is 0, refuses at once a request that would wait longer if those
	// before it held their units for as long as the latest ones did.
	MaxExpectedWait time.Duration
	Reclaim         Reclaim
	// Quantum is the time after which Reclaim applies.
	Quantum time.Duration
	// OnWait, if set, is called by each Acquire that has to wait, before it blocks.
	OnWait func()
}

// Request asks for units of a Queue.
type Request struct {
	Key Key
	// Size is the number of units; 0 means 1. A request that exceeds the capacity of its kind
	// takes that whole capacity.
	Size int64
	// IsLong marks work that is known to hold its units for long, or to need many.
	IsLong bool
	// Timeout, unless it is 0, shortens a nonzero Config.Timeout.
	Timeout time.Duration
	// Preempt, if set, lets Config.Reclaim ask a short request to release its permit. It is called
	// at most once, and must not block or use the queue.
	Preempt func()
}

func (r *Request) getLane() lane {
	if r.IsLong {
		return longLane
	}
	return shortLane
}

type requestState uint8

const (
	pending requestState = iota
	runningShort
	runningLong
	// demoted is a short request that has exceeded the quantum.
	demoted
	preempted
	exempt
	stateCount
)

// Queue hands out the units of one resource. It is safe for concurrent use.
type Queue struct {
	refusal error
	metrics queueMetrics
	start   time.Time

	mutex        sync.Mutex
	config       Config
	tree         tree
	unitsByState [stateCount]int64
	// reclaimable and demoted hold the running requests that Config.Reclaim applies to.
	reclaimable, demoted requestList
	wasLastGrantLong     bool
	waitingCounts        [laneCount]int
	meanHoldTimes        [laneCount]time.Duration
	// nextDispatch is when the last timer that was started ends.
	nextDispatch time.Duration
}

// NewQueue returns a queue whose whole capacity is free.
func NewQueue(config Config) *Queue {
	config.LongCapacity = cmp.Or(config.LongCapacity, max(config.Capacity*3/4, 1))
	maxPenalty := time.Duration(math.MaxInt64)
	if config.Reclaim == ExemptLong {
		maxPenalty = maxExemptPenalty
	}
	return &Queue{
		refusal: status.Errorf(status.Overloaded, "this node is overloaded (queue %s); nothing was applied, retry the command", config.Name),
		metrics: newQueueMetrics(config.Name),
		start:   time.Now(),
		config:  config,
		tree:    tree{root: newEmptyNode(), accounts: map[accountKey]*node{}, maxPenalty: maxPenalty},
	}
}

// Permit holds units of a Queue. The zero value holds none. Only one copy may be released.
type Permit struct {
	queue   *Queue
	request *node
}

// IsHeld reports whether the permit was granted and has not been released.
func (p *Permit) IsHeld() bool { return p.request != nil }

// Release returns the units, if the permit holds any.
func (p *Permit) Release() {
	if p.request != nil {
		p.queue.release(p.request)
		p.request = nil
	}
}

// ReleaseWithin takes over the permit, and releases it after timeout unless release is called
// earlier. It suits a queue that paces work, which one stalled holder must not stop.
func (p *Permit) ReleaseWithin(timeout time.Duration) (release func()) {
	timer := time.AfterFunc(timeout, p.Release)
	return func() {
		if timer.Stop() {
			p.Release()
		}
	}
}

// Acquire waits for the units. It fails with status.Overloaded if the queue is full, at
// Config.Timeout and when ctx ends.
func (q *Queue) Acquire(ctx context.Context, request Request) (Permit, error) {
	q.mutex.Lock()
	added := q.submit(request)
	if added.state != pending {
		q.mutex.Unlock()
		return Permit{q, added}, nil
	}
	result, timeout := make(chan bool, 1), min(q.config.Timeout, cmp.Or(request.Timeout, q.config.Timeout))
	added.result = result
	if q.tree.root.waitingCount > q.config.MaxWaiting {
		q.refuse(q.tree.findExcess(added))
	} else if q.config.MaxExpectedWait > 0 && q.estimateWait(request) > q.config.MaxExpectedWait {
		q.refuse(added)
	}
	q.mutex.Unlock()
	if q.config.OnWait != nil {
		q.config.OnWait()
	}
	defer timeline.RecordStage(ctx, "queue:"+q.config.Name, time.Now())
	if !q.waitForResult(ctx, added, result, timeout) {
		q.metrics.refusals.Inc()
		return Permit{}, q.refusal
	}
	return Permit{q, added}, nil
}

func (q *Queue) waitForResult(ctx context.Context, request *node, result <-chan bool, timeout time.Duration) (isGranted bool) {
	var expired <-chan time.Time
	if timeout > 0 {
		expired = time.After(timeout)
	}
	select {
	case isGranted = <-result:
		return isGranted
	case <-expired:
	case <-ctx.Done():
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(result) == 0 {
		q.refuse(request)
	}
	return <-result
}

// TryAcquire is Acquire for a caller that does not wait. The result may not be held.
func (q *Queue) TryAcquire(request Request) Permit {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	added := q.submit(request)
	if added.state == pending {
		q.refuse(added)
		return Permit{}
	}
	return Permit{q, added}
}

// ForceAcquire takes the units even if they are not free, which delays the waiting requests.
func (q *Queue) ForceAcquire(request Request) Permit {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	added := q.addRequest(request)
	q.grant(added, q.getTime())
	q.dispatch()
	return Permit{q, added}
}

// SetCapacity changes Config.Capacity. Running requests keep their units.
func (q *Queue) SetCapacity(capacity int64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.config.Capacity = capacity
	q.dispatch()
}

// CountPreceding estimates how many waiting requests would be served before a new one of key.
// The backlog of another account counts only up to that of key.
func (q *Queue) CountPreceding(key Key) int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.countPreceding(key)
}

func (q *Queue) estimateWait(request Request) time.Duration {
	precedingCount := min(q.countPreceding(request.Key), q.waitingCounts[request.getLane()])
	return time.Duration(precedingCount) * q.meanHoldTimes[request.getLane()] / time.Duration(q.config.LongCapacity)
}

// recordHoldTime limits the weight of one long request, which must not make the queue refuse the next few.
func (q *Queue) recordHoldTime(request *node) {
	mean := &q.meanHoldTimes[request.request.getLane()]
	*mean += (min(q.getTime()-request.grantedAt, q.config.MaxExpectedWait) - *mean) / averagedHoldCount
}

func (q *Queue) countPreceding(key Key) int {
	switch root := &q.tree.root; {
	case root.waitingCount == 0:
		return 0
	case key.Family == 0:
		return q.tree.countPreceding(root, key.Namespace, key.Repository)
	default:
		return q.tree.countPreceding(root, key.Namespace, key.Family, key.Repository)
	}
}

// GetUsage returns the held units and the number of waiting requests.
func (q *Queue) GetUsage() (heldUnits int64, waitingCount int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.tree.root.heldUnits, q.tree.root.waitingCount
}

func (q *Queue) getTime() time.Duration { return time.Since(q.start) }

func (q *Queue) addRequest(request Request) *node {
	limit := q.config.Capacity
	if request.IsLong {
		limit = min(limit, q.config.LongCapacity)
	}
	request.Size = max(min(request.Size, limit), 1)
	return q.tree.addRequest(request, &q.config)
}

// submit grants request or leaves it waiting.
func (q *Queue) submit(request Request) *node {
	added, now := q.addRequest(request), q.getTime()
	if q.tree.root.waitingCount == 0 && q.hasCapacity(added) && q.isWithinLongCapacity(added) && added.isWithinShares(added.request.Size) {
		q.grant(added, now)
		return added
	}
	q.tree.enqueue(added, now)
	q.waitingCounts[request.getLane()]++
	q.metrics.waiting.Inc()
	q.dispatch()
	return added
}

func (q *Queue) hasCapacity(request *node) bool {
	return q.getCountedUnits() == 0 || q.getCountedUnits()+request.request.Size <= q.config.Capacity
}

func (q *Queue) getCountedUnits() int64 { return q.tree.root.heldUnits - q.unitsByState[exempt] }

func (q *Queue) isWithinLongCapacity(request *node) bool {
	return !request.request.IsLong || q.unitsByState[runningLong]+request.request.Size <= q.config.LongCapacity
}

func (q *Queue) grant(request *node, now time.Duration) {
	request.state, request.grantedAt, q.wasLastGrantLong = runningShort, now, request.request.IsLong
	if request.request.IsLong {
		request.state = runningLong
	} else if request.request.Preempt != nil || q.config.Reclaim == ExemptLong {
		q.reclaimable.add(request)
	}
	q.unitsByState[request.state] += request.request.Size
	q.tree.addUnits(request, request.request.Size, now, 0)
	q.metrics.held.Add(float64(request.request.Size))
}

func (q *Queue) release(request *node) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	var now time.Duration
	if q.tree.root.waitingCount > 0 {
		now = q.getTime()
	}
	if q.config.MaxExpectedWait > 0 {
		q.recordHoldTime(request)
	}
	q.setState(request, pending)
	// A sibling needs the whole queue for this long to receive the same service.
	service := float64(now-request.grantedAt) * float64(request.request.Size) / float64(cmp.Or(q.config.NamespaceShare, q.config.Capacity))
	q.tree.addUnits(request, -request.request.Size, now, time.Duration(penaltyFactor*service))
	q.metrics.held.Sub(float64(request.request.Size))
	q.tree.removeRequest(request)
	q.dispatch()
}

// setState moves a running request to another state, and out of the list that it is in.
func (q *Queue) setState(request *node, state requestState) {
	if request.list != nil {
		request.list.remove(request)
	}
	q.unitsByState[request.state] -= request.request.Size
	if request.state = state; state != pending {
		q.unitsByState[state] += request.request.Size
	}
}

func (q *Queue) endWait(request *node, isGranted bool) {
	q.tree.dequeue(request)
	q.waitingCounts[request.request.getLane()]--
	q.metrics.waiting.Dec()
	if request.result != nil {
		request.result <- isGranted
		request.result = nil
	}
}

func (q *Queue) refuse(request *node) {
	q.endWait(request, false)
	q.tree.removeRequest(request)
	q.dispatch()
}

// dispatch grants waiting requests in order. One that does not fit blocks those behind it, or
// smaller ones could keep it waiting for ever.
func (q *Queue) dispatch() {
	for next := q.findNext(); next != nil; next = q.findNext() {
		if !q.hasCapacity(next) {
			if short := q.tree.findNext(shortLane); short != nil && q.reclaimUnits(short) {
				continue
			}
			return
		}
		q.endWait(next, true)
		q.grant(next, q.getTime())
	}
}

// findNext prefers short requests, but takes turns with the long ones while none of those runs.
func (q *Queue) findNext() *node {
	short, long := q.tree.findNext(shortLane), q.tree.findNext(longLane)
	if long != nil && q.isWithinLongCapacity(long) && (short == nil || q.unitsByState[runningLong] == 0 && !q.wasLastGrantLong) {
		return long
	}
	return short
}
