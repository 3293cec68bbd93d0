package wait

import (
	"math"
	"math/rand/v2"
	"sync"
	"time"
)

// Never is the interval of a Task that runs again only after a notification.
const Never time.Duration = math.MaxInt64

// minSpreadInterval is the shortest interval that a Task shortens at random, by up to a quarter, and aligns to
// IdlePeriod. Tasks that started together then run neither in one burst nor with a wake-up each.
const minSpreadInterval = 10 * time.Second

// Task is a background loop that has no goroutine between its rounds, so a node can have several for
// each of thousands of shards. The zero value stores a notification until Start. It is safe for concurrent use.
type Task struct {
	mutex    sync.Mutex
	runRound func() time.Duration
	delay    time.Duration
	timer    *time.Timer
	running  sync.WaitGroup
	// isNotified is set from a notification until the next round begins.
	isNotified, isRunning, isStopped bool
}

// Start makes the task call runRound, one call at a time: delay after a notification, or
// when the interval that the last call returned has passed. The first interval is Never.
func (t *Task) Start(delay time.Duration, runRound func() (interval time.Duration)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.delay, t.runRound = delay, runRound
	t.schedule(Never)
}

// Notify requests a round that begins after this call. It does not block.
func (t *Task) Notify() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.isNotified {
		t.isNotified = true
		t.schedule(Never)
	}
}

// Stop returns once no round runs, and none will.
func (t *Task) Stop() {
	t.mutex.Lock()
	if t.isStopped = true; t.timer != nil {
		t.timer.Stop()
	}
	t.mutex.Unlock()
	t.running.Wait()
}

func (t *Task) schedule(interval time.Duration) {
	switch {
	case t.runRound == nil || t.isRunning || t.isStopped || interval == Never && !t.isNotified:
		return
	case t.isNotified:
		interval = t.delay
	case interval >= minSpreadInterval:
		interval = (interval - rand.N(interval/4)).Truncate(IdlePeriod) - 2*IdlePeriod + GetAlignedDelay(IdlePeriod)
	default:
		interval += t.delay
	}
	if t.timer == nil {
		t.timer = time.AfterFunc(interval, t.run)
	} else {
		t.timer.Reset(interval)
	}
}

func (t *Task) run() {
	t.mutex.Lock()
	if t.isRunning || t.isStopped { // A timer can fire while it is being reset.
		t.mutex.Unlock()
		return
	}
	t.isRunning, t.isNotified = true, false
	t.running.Add(1)
	t.mutex.Unlock()

	interval := t.runRound()

	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isRunning = false
	t.schedule(interval)
	t.running.Done()
}
