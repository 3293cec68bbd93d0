// Package admission bounds the concurrency and the buffered bytes of a gateway, and the
// backlog of an owner.
//
// Work is divided into classes with separate slots, so that bulk transfers cannot starve
// small operations. A request is admitted before it reaches the backend, so a refusal
// always means that nothing was applied.
package admission

import (
	"container/list"
	"context"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"gitfleet/internal/status"
)

var (
	runningGauges = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "gitfleet_admission_running", Help: "Requests that hold an admission slot.",
	}, []string{"class"})
	queuedGauges = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "gitfleet_admission_queued", Help: "Requests that wait for an admission slot.",
	}, []string{"class"})
	refusalCounters = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "gitfleet_admission_refusals_total", Help: "Requests refused by admission control.",
	}, []string{"class"})
)

// Limits configures a Class.
type Limits struct {
	// Slots bounds the running requests, and SlotsPerKey those of one repository.
	Slots, SlotsPerKey int
	// QueueLength bounds the waiting requests. Those of one repository never outnumber the free
	// positions, so busy repositories cannot fill the queue.
	QueueLength  int
	QueueTimeout time.Duration
}

// Class is a semaphore that serves waiting keys in round-robin order.
type Class struct {
	limits       Limits
	refusal      error
	runningGauge prometheus.Gauge
	queuedGauge  prometheus.Gauge
	refusals     prometheus.Counter

	mutex        sync.Mutex
	runningCount int
	queuedCount  int
	runningByKey keyCounts
	queues       map[string]*keyQueue
	// rotation contains every value of queues, next to be served first.
	rotation list.List
}

// keyQueue holds the waiters of one key, oldest first. Each is a channel that is closed on admission.
type keyQueue struct {
	key     string
	waiters list.List
	element *list.Element
}

// NewClass returns a class whose name appears in metrics and refusals.
func NewClass(name string, limits Limits) *Class {
	return &Class{
		limits:       limits,
		refusal:      status.Errorf(status.Overloaded, "this node is overloaded (admission class %s); nothing was applied, retry the command", name),
		runningGauge: runningGauges.WithLabelValues(name),
		queuedGauge:  queuedGauges.WithLabelValues(name),
		refusals:     refusalCounters.WithLabelValues(name),
		runningByKey: keyCounts{},
		queues:       map[string]*keyQueue{},
	}
}

// Acquire takes a slot for key or fails with status.Overloaded. The caller passes the same key to Release.
func (c *Class) Acquire(ctx context.Context, key string) error {
	c.mutex.Lock()
	// Release hands a free slot to any waiter that can use it, so this overtakes none.
	if c.runningCount < c.limits.Slots && c.runningByKey[key] < c.limits.SlotsPerKey {
		c.addRunning(key, 1)
		c.mutex.Unlock()
		return nil
	}
	if c.queuedCount+c.countWaiters(key) >= c.limits.QueueLength {
		c.mutex.Unlock()
		return c.refuseRequest()
	}
	queue := c.queues[key]
	if queue == nil {
		queue = &keyQueue{key: key}
		queue.element = c.rotation.PushBack(queue)
		c.queues[key] = queue
	}
	admitted := make(chan struct{})
	waiter := queue.waiters.PushBack(admitted)
	c.addQueued(1)
	c.mutex.Unlock()

	select {
	case <-admitted:
		return nil
	case <-time.After(c.limits.QueueTimeout):
	case <-ctx.Done():
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	select {
	case <-admitted:
		return nil
	default:
		c.removeWaiter(queue, waiter)
		return c.refuseRequest()
	}
}

// Release returns a slot of key.
func (c *Class) Release(key string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.addRunning(key, -1)
	c.admitWaiters()
}

// forceAcquire takes a slot for key even if none is free, which delays the waiters.
func (c *Class) forceAcquire(key string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.addRunning(key, 1)
}

func (c *Class) setSlots(slots int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.limits.Slots = slots
	c.admitWaiters()
}

// admitWaiters hands out the free slots. It skips at most Slots/SlotsPerKey queues for each.
func (c *Class) admitWaiters() {
	for element := c.rotation.Front(); element != nil && c.runningCount < c.limits.Slots; {
		queue := element.Value.(*keyQueue)
		if c.runningByKey[queue.key] >= c.limits.SlotsPerKey {
			element = element.Next()
			continue
		}
		c.rotation.MoveToBack(element)
		c.addRunning(queue.key, 1)
		close(c.removeWaiter(queue, queue.waiters.Front()))
		element = c.rotation.Front()
	}
}

// hasLongWait reports whether round robin could serve getMaxBacklog requests before a new one
// of key. The backlog of another key counts only up to that of key, so a few busy repositories
// cause no refusal of the others.
func (c *Class) hasLongWait(key string) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	precedingCount := min(c.queuedCount, len(c.queues)*(c.countWaiters(key)+1))
	return precedingCount >= c.getMaxBacklog()
}

// getMaxBacklog makes the longest wait of a new operation about as long as the operation.
func (c *Class) getMaxBacklog() int { return min(c.limits.Slots, c.limits.QueueLength/4) }

func (c *Class) countWaiters(key string) int {
	if queue := c.queues[key]; queue != nil {
		return queue.waiters.Len()
	}
	return 0
}

func (c *Class) addQueued(delta int) {
	c.queuedCount += delta
	c.queuedGauge.Set(float64(c.queuedCount))
}

func (c *Class) refuseRequest() error {
	c.refusals.Inc()
	return c.refusal
}

func (c *Class) addRunning(key string, delta int) {
	c.runningCount += delta
	c.runningGauge.Set(float64(c.runningCount))
	c.runningByKey.addCount(key, delta)
}

func (c *Class) removeWaiter(queue *keyQueue, waiter *list.Element) chan struct{} {
	admitted := queue.waiters.Remove(waiter).(chan struct{})
	c.addQueued(-1)
	if queue.waiters.Len() == 0 {
		c.rotation.Remove(queue.element)
		delete(c.queues, queue.key)
	}
	return admitted
}

// keyCounts holds positive counts.
type keyCounts map[string]int

func (k keyCounts) addCount(key string, delta int) {
	if count := k[key] + delta; count > 0 {
		k[key] = count
	} else {
		delete(k, key)
	}
}
