package worker

import (
	"context"
	"sync"
	"time"

	"gitfleet/internal/actorapi"
	"gitfleet/internal/scheduler"
)

const (
	// minIdleExclusiveCount workers are started ahead of demand.
	minIdleExclusiveCount = 1
	maxIdleExclusiveCount = 4
)

// exclusiveWorkers lends processes to one call at a time. The call queues bound their number.
type exclusiveWorkers struct {
	supervisor *supervisor
	settings   settings

	mutex sync.Mutex
	idle  []*process
	// pendingCount counts the workers that will become idle without running another call.
	pendingCount int
}

func (e *exclusiveWorkers) acquireLease(ctx context.Context, chosen route) (acquired lease, err error) {
	var preempt context.CancelFunc
	acquired.preempted, preempt = context.WithCancel(context.Background())
	request := scheduler.Request{Key: chosen.key, IsLong: chosen.isLong, Preempt: preempt}
	if acquired.call, err = acquirePermit(ctx, chosen.queue, request); err != nil {
		return lease{}, err
	}
	borrowed := e.takeIdle()
	if borrowed == nil {
		if borrowed, err = e.supervisor.startProcess(e.settings); err != nil {
			acquired.end(true)
			return lease{}, err
		}
	}
	exclusiveJobs.Inc()
	keepPriority := time.AfterFunc(lowPriorityDelay, borrowed.lowerPriority).Stop
	acquired.process, acquired.release = borrowed, func(isFinished bool) {
		if keepPriority() && isFinished {
			e.returnProcess(borrowed)
		} else {
			borrowed.stop() // An abandoned call would share the memory with the next one.
		}
	}
	return acquired, nil
}

// takeIdle returns the most recently used idle worker, or nil.
func (e *exclusiveWorkers) takeIdle() (taken *process) {
	defer e.startSpare()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for len(e.idle) > 0 {
		if taken, e.idle = e.idle[len(e.idle)-1], e.idle[:len(e.idle)-1]; taken.isConnected() {
			return taken
		}
	}
	return nil
}

func (e *exclusiveWorkers) startSpare() {
	e.addIdle(minIdleExclusiveCount, func() (*process, error) { return e.supervisor.startProcess(e.settings) })
}

func (e *exclusiveWorkers) returnProcess(returned *process) {
	isKept := e.addIdle(maxIdleExclusiveCount, func() (*process, error) {
		_, err := trimMethod.Call(context.Background(), returned.conn, &actorapi.Empty{})
		return returned, err
	})
	if !isKept {
		returned.stop()
	}
}

// addIdle runs prepare in the background, unless limit workers are or will be idle.
func (e *exclusiveWorkers) addIdle(limit int, prepare func() (*process, error)) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if len(e.idle)+e.pendingCount >= limit {
		return false
	}
	e.pendingCount++
	go func() {
		prepared, err := prepare()
		e.mutex.Lock()
		defer e.mutex.Unlock()
		// After a failure, the next call starts a worker itself and reports the reason.
		if e.pendingCount--; err == nil {
			e.idle = append(e.idle, prepared)
		}
	}()
	return true
}
