package worker

import (
	"context"
	"slices"
	"sync"
	"time"

	"gitfleet/internal/limiter"
	"gitfleet/internal/support/scheduler"
	"gitfleet/internal/support/threads"
	"gitfleet/internal/support/timeline"
	"gitfleet/internal/worker/actorapi"
)

const (
	// maxUnreservedCount idle workers without a moved actor outlast trimDelay.
	maxUnreservedCount = 4
	// An idle worker returns its garbage to the system after trimDelay.
	trimDelay = time.Second
	// A reserved worker stops after reservationTimeout without a call.
	reservationTimeout = time.Minute
	// workerStartCost is the CPU time of replacing the worker of an abandoned call.
	workerStartCost = 20 * time.Millisecond
)

// exclusiveWorkers lends processes to one call at a time. A worker keeps the actors of its last
// call, and the next call with the same affinity finds them there. The worker of a moved actor is
// reserved: another repository takes it over only if maxCount allows no new one.
type exclusiveWorkers struct {
	supervisor *supervisor
	settings   settings
	// maxCount bounds the processes. It is at least the sum of the capacities of the call queues.
	maxCount      int
	keepsPriority bool

	mutex sync.Mutex
	idle  []*idleWorker // in order of last use
	// acquiredCount includes the workers that are starting for a call.
	acquiredCount   int
	isStartingSpare bool
}

type idleWorker struct {
	process  *process
	affinity affinity
	// timer is nil for a worker that has not run a call.
	timer *time.Timer
}

// affinity identifies the calls that need the same state. The zero value matches no worker.
type affinity struct {
	key uint64
	// isMoved is set if no shared worker can hold that state.
	isMoved bool
}

func (e *exclusiveWorkers) acquireLease(ctx context.Context, chosen route) (acquired lease, err error) {
	var preempt context.CancelFunc
	acquired.preempted, preempt = context.WithCancel(context.Background())
	request := scheduler.Request{Key: chosen.key, IsLong: chosen.isLong, Preempt: preempt}
	waitCtx := ctx
	if chosen.isBatch {
		// The large pushes of a fork can hold the share of the family for minutes, so its batches have another.
		request.Key.Family = ^request.Key.Family
		var cancel context.CancelFunc
		waitCtx, cancel = context.WithTimeout(ctx, maxBatchWait)
		defer cancel()
	}
	// Other repositories wait for the calls on databases, and small pushes for maintenance.
	isElastic := chosen.usesActor && !chosen.isMaintenance
	var permit scheduler.Permit
	chargeCall := limiter.Get().ChargeWork
	if isElastic {
		chargeCall = limiter.Get().ChargeLongCall
		permit, err = chosen.queue.acquireElasticPermit(waitCtx, limiter.Get(), chosen.key, request)
	} else {
		permit, err = acquirePermit(waitCtx, chosen.queue.Queue, request)
	}
	if err != nil {
		return lease{}, err
	}
	start := time.Now()
	acquiredProcess, err := e.acquireProcess(ctx, chosen.affinity)
	timeline.RecordStage(ctx, "worker-start", start)
	if err != nil {
		e.returnProcess(nil, affinity{})
		permit.Release()
		return lease{}, err
	}
	exclusiveJobs.Inc()
	initialCPUTime := threads.ReadCPUTime(acquiredProcess.getPID())
	endPriority := func() {}
	if !e.keepsPriority {
		endPriority = acquiredProcess.beginCallPriority(isElastic || chosen.isBackground, hasBacklog(chosen.queue))
	}
	acquired.process, acquired.release = acquiredProcess, func(isFinished bool) {
		endPriority()
		cost := threads.ReadCPUTime(acquiredProcess.getPID()) - initialCPUTime
		if !isFinished {
			cost = max(cost, 0) + workerStartCost // A worker that has exited has no CPU time.
		}
		chargeCall(chosen.key, cost)
		// An abandoned call would share the memory with the next one.
		if !isFinished || acquiredProcess.hasLowPriority.Load() && !hasBacklog(chosen.queue) && !limiter.Get().HasInteractiveWork() && !chosen.affinity.isMoved {
			acquiredProcess.stop()
		}
		e.returnProcess(acquiredProcess, chosen.affinity)
		permit.Release()
	}
	return acquired, nil
}

func hasBacklog(queue *exclusiveQueue) bool {
	_, waitingCount := queue.GetUsage()
	return waitingCount > 0
}

// acquireProcess returns a worker that holds no state other than that of requested.
func (e *exclusiveWorkers) acquireProcess(ctx context.Context, requested affinity) (*process, error) {
	taken := e.takeIdle(requested)
	e.startSpare()
	if taken == nil {
		return e.supervisor.startProcess(e.settings)
	}
	if taken.timer != nil && !taken.affinity.matches(requested) {
		if _, err := evictMethod.Call(ctx, taken.process.conn, &evictRequest{IsAll: true}); err != nil {
			taken.process.stop() // The call fails like any other whose worker died.
		}
	}
	return taken.process, nil
}

func (a affinity) matches(other affinity) bool { return a == other && a.key != 0 }

// takeIdle counts one more lent worker. It returns nil if the caller has to start that.
func (e *exclusiveWorkers) takeIdle(requested affinity) *idleWorker {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.idle = slices.DeleteFunc(e.idle, func(w *idleWorker) bool { return !w.process.isConnected() })
	index := e.chooseIdle(requested)
	if e.acquiredCount++; index < 0 {
		return nil
	}
	taken := e.idle[index]
	if e.idle = slices.Delete(e.idle, index, index+1); taken.timer != nil {
		taken.timer.Stop()
	}
	return taken
}

func (e *exclusiveWorkers) chooseIdle(requested affinity) int {
	for index, w := range slices.Backward(e.idle) {
		if w.affinity.matches(requested) {
			return index
		}
	}
	if index := slices.IndexFunc(e.idle, isUnreserved); index >= 0 || !e.isFull() || len(e.idle) == 0 {
		return index
	}
	return 0
}

func isUnreserved(w *idleWorker) bool { return !w.affinity.isMoved }

func (e *exclusiveWorkers) isFull() bool { return e.acquiredCount+len(e.idle) >= e.maxCount }

// startSpare starts a worker ahead of demand, unless an unreserved one is idle.
func (e *exclusiveWorkers) startSpare() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.isStartingSpare || e.isFull() || slices.ContainsFunc(e.idle, isUnreserved) {
		return
	}
	e.isStartingSpare = true
	go func() {
		// After a failure, the next call starts a worker itself and reports the reason.
		started, err := e.supervisor.startProcess(e.settings)
		e.mutex.Lock()
		defer e.mutex.Unlock()
		if e.isStartingSpare = false; err == nil && e.isFull() {
			started.stop()
		} else if err == nil {
			e.idle = append(e.idle, &idleWorker{process: started})
		}
	}()
}

// returnProcess reverses takeIdle. returned may be nil or stopped.
func (e *exclusiveWorkers) returnProcess(returned *process, last affinity) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.acquiredCount--; returned.isConnected() {
		w := &idleWorker{process: returned, affinity: last}
		w.timer = time.AfterFunc(trimDelay, func() { e.trimIdle(w) })
		e.idle = append(e.idle, w)
	}
}

func (e *exclusiveWorkers) trimIdle(w *idleWorker) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if !slices.Contains(e.idle, w) {
		return
	}
	if w.affinity.isMoved {
		w.timer = time.AfterFunc(reservationTimeout-trimDelay, func() {
			e.mutex.Lock()
			defer e.mutex.Unlock()
			e.stopIdle(w)
		})
	} else if e.countUnreserved() > maxUnreservedCount || w.process.hasLowPriority.Load() && !limiter.Get().HasInteractiveWork() {
		e.stopIdle(w)
		return
	}
	go func() { _, _ = trimMethod.Call(context.Background(), w.process.conn, &actorapi.Empty{}) }()
}

func (e *exclusiveWorkers) countUnreserved() (count int) {
	for _, w := range e.idle {
		if isUnreserved(w) {
			count++
		}
	}
	return count
}

// stopIdle stops w unless a call has taken it.
func (e *exclusiveWorkers) stopIdle(w *idleWorker) {
	if index := slices.Index(e.idle, w); index >= 0 {
		e.idle = slices.Delete(e.idle, index, index+1)
		w.process.stop()
	}
}

// cancelReservation stops the idle workers of a moved actor.
func (e *exclusiveWorkers) cancelReservation(moved affinity) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, w := range slices.Clone(e.idle) {
		if w.affinity == moved {
			e.stopIdle(w)
		}
	}
}
