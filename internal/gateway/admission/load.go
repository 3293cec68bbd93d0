package admission

import (
	"math"
	"math/rand/v2"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"

	"gitfleet/internal/support/scheduler"
)

const (
	loadWindow = 50 * time.Millisecond
	// Above maxSchedulingDelay, more requests at once only lengthen the runtime's run queue, which
	// is not fair among repositories and which a request passes at each of its steps.
	maxSchedulingDelay = time.Millisecond
	// minSlotsPerProcessor keeps enough requests in flight to fill the backend's batches.
	minSlotsPerProcessor = 16
	// maxSlotsPerProcessor covers the requests that wait for a failover.
	maxSlotsPerProcessor = 1024
	maxSlots             = 4096
	// Content calls cost more than other requests and are not refused, so they get a fraction of the slots.
	slotsPerContentSlot = 8
	maxContentSlots     = 128
	// A request that runs for a quantum is waiting in a queue of its owner, and its slot is lent to
	// another. If that is true of more than one in maxLongRatio, the owners are overloaded too, and
	// the quantum grows.
	minQuantum, maxQuantum = 50 * time.Millisecond, 3200 * time.Millisecond
	maxLongRatio           = 20

	// Up to maxBacklog operations of a burst wait. A backlog of more than overloadWait that lasts
	// for burstDuration is overload, which ends recoveryDuration after the last refusal.
	maxBacklog       = 1024
	overloadWait     = 25 * time.Millisecond
	burstDuration    = time.Second
	recoveryDuration = time.Second
	// If busy repositories ask for one slot in slotsPerFloodRequest, a backlog is what they left before
	// they were detected, and may last for floodBurstDuration.
	slotsPerFloodRequest = 4
	floodBurstDuration   = 5 * time.Second
	// Under overload, handshakes are refused while the scheduling delay exceeds maxHandshakeDelay, or
	// more than one operation in admissionsPerRefusal is refused after its handshake.
	admissionsPerRefusal = 8
	maxHandshakeDelay    = 4 * time.Millisecond
	minAcceptedFraction  = 1.0 / 64
)

var (
	initialRefusals    = scheduler.GetRefusalCounter("initial")
	connectionRefusals = scheduler.GetRefusalCounter("connection")
)

// loadController sizes the queue for the first requests of operations by the load on this process's
// processors, and decides which new operations to refuse. A slow or failed owner makes requests slow
// but leaves the processors idle, so it does not look like overload. See journal/admission-control.md.
type loadController struct {
	queue, content     *scheduler.Queue
	throttle           *scheduler.Throttle
	minSlots, maxSlots int64
	// readDelay returns the mean scheduling delay since its last call.
	readDelay func() time.Duration
	epoch     time.Time

	// windowStart is a time since epoch. The counts are those of the current window.
	windowStart                                  atomic.Int64
	admittedCount, refusedCount, backloggedCount atomic.Int64
	finishedCount, longCount                     atomic.Int64
	arrivingCounts                               [64]atomic.Int64
	// shortBacklog is how many operations start within overloadWait.
	shortBacklog atomic.Int64
	isOverloaded atomic.Bool
	// isHandshakeFiltered is set by the first call of admitHandshake.
	isHandshakeFiltered atomic.Bool
	// shedFraction holds the bits of the fraction of connections that AdmitHandshake refuses.
	shedFraction atomic.Uint64

	mutex                                    sync.Mutex
	slots                                    int64
	quantum                                  time.Duration
	lastShortBacklog, lastRefusal, lastFlood time.Duration
}

func newLoadController(queue, content *scheduler.Queue, throttle *scheduler.Throttle, minSlots, maxSlots int64) *loadController {
	l := &loadController{
		queue: queue, content: content, throttle: throttle, minSlots: minSlots, maxSlots: maxSlots, slots: maxSlots,
		quantum: minQuantum, readDelay: new(delayMeter).readMean, epoch: time.Now(),
	}
	l.shortBacklog.Store(minSlots)
	return l
}

// admitOperation reserves nothing.
func (l *loadController) admitOperation(key scheduler.Key) bool {
	l.advanceWindow()
	precedingCount, isOverloaded := int64(l.queue.CountPreceding(key)), l.isOverloaded.Load()
	if isOverloaded {
		if l.throttle.HasBacklog(key) {
			initialRefusals.Inc() // It is not in refusedCount, or busy repositories would prolong the overload.
			return false
		}
		precedingCount += max(l.getArrivingCount(key).Load(), 0)
	}
	if precedingCount >= l.shortBacklog.Load() {
		l.backloggedCount.Add(1)
		if precedingCount >= maxBacklog || isOverloaded {
			l.refusedCount.Add(1)
			initialRefusals.Inc()
			return false
		}
	}
	l.admittedCount.Add(1)
	l.addArriving(key, 1)
	return true
}

// getArrivingCount counts the admitted operations of a namespace that have not reached the queue,
// because their clients are answering the challenge. Each window starts at 0, since some never do.
func (l *loadController) getArrivingCount(key scheduler.Key) *atomic.Int64 {
	return &l.arrivingCounts[key.Namespace%uint64(len(l.arrivingCounts))]
}

func (l *loadController) addArriving(key scheduler.Key, delta int64) {
	if l.isOverloaded.Load() {
		l.getArrivingCount(key).Add(delta)
	}
}

func (l *loadController) admitHandshake() bool {
	l.isHandshakeFiltered.Store(true)
	if l.advanceWindow(); rand.Float64() >= math.Float64frombits(l.shedFraction.Load()) {
		return true
	}
	connectionRefusals.Inc()
	return false
}

func (l *loadController) advanceWindow() {
	now, start := time.Since(l.epoch), l.windowStart.Load()
	elapsed := now - time.Duration(start)
	if elapsed < loadWindow || !l.windowStart.CompareAndSwap(start, int64(now)) {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	admitted, refused, backlogged := l.admittedCount.Swap(0), l.refusedCount.Swap(0), l.backloggedCount.Swap(0)
	for index := range l.arrivingCounts {
		l.arrivingCounts[index].Store(0)
	}
	wasIdle, delay := elapsed > recoveryDuration, l.readDelay()
	l.resizeQueue(delay > maxSchedulingDelay, wasIdle)
	l.adaptQuantum(l.longCount.Swap(0)*maxLongRatio > max(l.finishedCount.Swap(0), maxLongRatio))
	l.queue.SetLimits(l.slots, l.quantum)
	l.content.SetLimits(min(max(l.slots/slotsPerContentSlot, 2), maxContentSlots), minQuantum)
	l.shortBacklog.Store(max(admitted*int64(overloadWait)/int64(elapsed), l.minSlots))
	if wasIdle || 2*backlogged <= admitted+refused {
		l.lastShortBacklog = now
	}
	if l.throttle.GetDemand()*slotsPerFloodRequest >= l.slots {
		l.lastFlood = now
	}
	allowedDuration := burstDuration
	if l.lastFlood > 0 && now-l.lastFlood < burstDuration {
		allowedDuration = floodBurstDuration
	}
	if refused > 0 && !wasIdle {
		l.lastRefusal = now
	}
	isOverloaded := now-l.lastShortBacklog > allowedDuration || l.lastRefusal > 0 && now-l.lastRefusal < recoveryDuration
	shedFraction := 0.0
	if l.isHandshakeFiltered.Load() && !wasIdle && (isOverloaded || l.shedFraction.Load() != 0) {
		shedFraction = l.adaptShedFraction(admitted, refused, delay)
	}
	l.shedFraction.Store(math.Float64bits(shedFraction))
	l.isOverloaded.Store(isOverloaded || shedFraction > 0)
}

// adaptShedFraction keeps handshakes from taking the processors, both those of operations that are
// then refused and those that wait in the run queue, where no slot counts them.
func (l *loadController) adaptShedFraction(admitted, refused int64, delay time.Duration) float64 {
	accepted := 1 - math.Float64frombits(l.shedFraction.Load())
	if l.slots <= 2*l.minSlots && (refused*admissionsPerRefusal > admitted || delay > maxHandshakeDelay) {
		accepted *= 0.95 - 0.1*float64(refused)/float64(max(admitted+refused, 1))
	} else {
		accepted *= 1.05
	}
	return 1 - min(max(accepted, minAcceptedFraction), 1)
}

func (l *loadController) resizeQueue(isSaturated, wasIdle bool) {
	switch heldSlots, _ := l.queue.GetUsage(); {
	case wasIdle:
		l.slots = l.maxSlots
	case isSaturated:
		l.slots = max(min(l.slots, heldSlots)*7/8, l.minSlots)
	default:
		l.slots = min(l.slots*9/8+1, l.maxSlots)
	}
}

func (l *loadController) adaptQuantum(hasManyLong bool) {
	if hasManyLong {
		l.quantum = min(2*l.quantum, maxQuantum)
	} else {
		l.quantum = max(l.quantum*7/8, minQuantum)
	}
}

// recordRequest counts a request that has held a slot for duration.
func (l *loadController) recordRequest(duration time.Duration) {
	if l.finishedCount.Add(1); duration > minQuantum {
		l.longCount.Add(1)
	}
}

// delayMeter reads how long goroutines were runnable before they ran.
type delayMeter struct {
	sample         [1]metrics.Sample
	count, seconds float64
}

func (m *delayMeter) readMean() time.Duration {
	m.sample[0].Name = "/sched/latencies:seconds"
	metrics.Read(m.sample[:])
	histogram, previous := m.sample[0].Value.Float64Histogram(), *m
	m.count, m.seconds = 0, 0
	for index, count := range histogram.Counts {
		m.count += float64(count)
		m.seconds += float64(count) * max(histogram.Buckets[index], 0)
	}
	return time.Duration((m.seconds - previous.seconds) / max(m.count-previous.count, 1) * float64(time.Second))
}
