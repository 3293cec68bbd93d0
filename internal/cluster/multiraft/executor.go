package multiraft

import (
	"sync"

	"gitfleet/internal/support/panics"
)

// maxQueuedTasks bounds the tasks that trySubmit accepts. Every other submitter has a bounded
// number of tasks outstanding.
const maxQueuedTasks = 8192

// executor runs tasks one at a time, in order, and calls flush after each batch.
//
// It has no goroutine of its own. A submitter that finds it idle runs the batch itself, which
// saves a goroutine switch per message; the others leave their tasks and never block.
type executor struct {
	// prepare precedes each task.
	prepare func(isQueueable bool)
	flush   func()

	mutex         sync.Mutex
	queued, spare []task
	isRunning     bool
}

type task struct {
	run func()
	// isQueueable is set if run makes only the calls that may follow core.Node.BeginQueueing.
	isQueueable bool
}

// submit calls run now or soon.
func (e *executor) submit(run func()) {
	e.mutex.Lock()
	e.enqueueAndUnlock(task{run, false})
}

// submitQueueable is submit for a task with isQueueable.
func (e *executor) submitQueueable(run func()) {
	e.mutex.Lock()
	e.enqueueAndUnlock(task{run, true})
}

// trySubmit is like submitQueueable, but drops run and returns false if the queue is full.
func (e *executor) trySubmit(run func()) bool {
	e.mutex.Lock()
	if len(e.queued) >= maxQueuedTasks {
		e.mutex.Unlock()
		return false
	}
	e.enqueueAndUnlock(task{run, true})
	return true
}

// submitAndWait returns after task has run. It must not be called from a task.
func (e *executor) submitAndWait(task func()) {
	var done sync.WaitGroup
	done.Add(1)
	e.submit(func() {
		task()
		done.Done()
	})
	done.Wait()
}

func (e *executor) enqueueAndUnlock(added task) {
	e.queued = append(e.queued, added)
	if e.isRunning {
		e.mutex.Unlock()
		return
	}
	batch := e.takeBatchAndUnlock()
	if batch = e.runBatch(batch); len(batch) > 0 {
		// The submitter has work of its own, so it runs only one batch.
		go e.drainQueue(batch)
	}
}

func (e *executor) drainQueue(batch []task) {
	for len(batch) > 0 {
		batch = e.runBatch(batch)
	}
}

// runBatch runs batch and returns the next one. If that is empty, the executor is idle.
func (e *executor) runBatch(batch []task) []task {
	// The goroutine may be that of a request, which would recover and leave Raft state half updated.
	defer panics.ExitOnPanic()
	for _, next := range batch {
		e.prepare(next.isQueueable)
		next.run()
	}
	e.flush()
	clear(batch)
	e.mutex.Lock()
	e.spare = batch[:0]
	return e.takeBatchAndUnlock()
}

func (e *executor) takeBatchAndUnlock() (batch []task) {
	if e.isRunning = len(e.queued) > 0; e.isRunning {
		batch, e.queued, e.spare = e.queued, e.spare, nil
	}
	e.mutex.Unlock()
	return batch
}
