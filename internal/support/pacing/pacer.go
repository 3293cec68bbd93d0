package pacing

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"gitfleet/internal/support/scheduler"
)

const (
	// contentionPeriod is how long writes are paced after a small push.
	contentionPeriod = time.Second
	// maxPause keeps one stall of the device from being multiplied.
	maxPause = 50 * time.Millisecond
	// Shorter pauses than minPause are accumulated, because timers are not more precise.
	minPause = time.Millisecond
	// Files below shortFileBytes get every other turn, however many larger ones are written.
	shortFileBytes = 8 << 20
)

var pauseSeconds = promauto.NewCounter(prometheus.CounterOpts{
	Name: "gitfleet_bulk_write_pause_seconds_total", Help: "Time for which uploads, extent copies, long clones and exclusive workers paused in favor of small pushes.",
})

// Writes paces the uploads and extent copies of this process.
var Writes = newPacer()

// Pacer runs large writes one at a time. While the node stores small pushes, it pauses after each
// write for a multiple of that write's duration. Backpressure then also slows the senders and
// the indexer, so the pause frees the CPU as well as the device. See journal/large-push-pacing.md.
type Pacer struct {
	epoch time.Time
	// contendedUntil is a time since epoch.
	contendedUntil atomic.Int64
	// writeLock guards pendingPause.
	writeLock    *scheduler.Queue
	pendingPause time.Duration

	smallPushes activity

	mutex      sync.Mutex
	controller pauseController
}

func newPacer() *Pacer {
	return &Pacer{epoch: time.Now(), writeLock: scheduler.NewQueue(scheduler.Config{Name: "bulk-write", Capacity: 1, MaxWaiting: scheduler.Unlimited})}
}

// RecordSmallPush reports that a replica on this node has stored a small push.
func (p *Pacer) RecordSmallPush() {
	now := time.Since(p.epoch)
	p.smallPushes.recordOperation(now)
	p.contendedUntil.Store(int64(now + contentionPeriod))
}

// RecordLatency reports that this node has finished, as the owner, a small push that began at start.
func (p *Pacer) RecordLatency(start time.Time) {
	latency := time.Since(start)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.controller.addPush(start, latency)
}

// RecordWrite reports a large write outside RunWrite that began at start, and returns the pause that must follow it.
func (p *Pacer) RecordWrite(start time.Time) time.Duration {
	if !p.isContended(start) {
		return 0
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return min(p.controller.addWrite(start, time.Now()), maxPause)
}

func (p *Pacer) isContended(now time.Time) bool {
	return now.Sub(p.epoch) < time.Duration(p.contendedUntil.Load())
}

// RunWrite calls write, which must wait for nothing but the local disk. If isContended is set,
// write must leave no I/O queued on the device. offset is the size of its file so far.
func (p *Pacer) RunWrite(offset int64, write func(isContended bool)) {
	permit, _ := p.writeLock.Acquire(context.Background(), scheduler.Request{IsLong: offset >= shortFileBytes}) // The queue refuses nothing.
	defer permit.Release()
	start := time.Now()
	isContended := p.isContended(start)
	if write(isContended); !isContended {
		return
	}
	p.mutex.Lock()
	p.pendingPause += p.controller.addWrite(start, time.Now())
	p.mutex.Unlock()
	if pause := min(p.pendingPause, maxPause); pause >= minPause {
		p.pendingPause = 0
		pauseSeconds.Add(pause.Seconds())
		time.Sleep(pause)
	}
}

// IsBusy reports whether this node stores small pushes frequently.
func (p *Pacer) IsBusy() bool { return p.smallPushes.isActive(time.Since(p.epoch)) }

// BeginLongCall keeps the small pushes during a long call out of the baseline.
func (p *Pacer) BeginLongCall() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.controller.extendWork(time.Now(), ratioLifetime)
}

// ComputePause returns how long to leave idle the CPU that long work has used since start. That is 0
// unless small pushes are frequent, and slower than they were without long work.
func (p *Pacer) ComputePause(start time.Time, limit time.Duration) time.Duration {
	if !p.IsBusy() {
		return 0
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	p.controller.extendWork(start, now.Sub(start))
	pause := min(time.Duration(float64(now.Sub(start))*2*(p.controller.ratio-minPauseRatio)), limit)
	p.controller.extendWork(now, pause)
	pauseSeconds.Add(pause.Seconds())
	return pause
}
