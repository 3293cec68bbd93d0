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
	flush func()

	mutex         sync.Mutex
	queued, spare []func()
	isRunning     bool
}

// submit runs task now or soon.
func (e *executor) submit(task func()) {
	e.mutex.Lock()
	e.enqueueAndUnlock(task)
}

// trySubmit is like submit, but drops task and returns false if the queue is full.
func (e *executor) trySubmit(task func()) bool {
	e.mutex.Lock()
	if len(e.queued) >= maxQueuedTasks {
		e.mutex.Unlock()
		return false
	}
	e.enqueueAndUnlock(task)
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

func (e *executor) enqueueAndUnlock(task func()) {
	e.queued = append(e.queued, task)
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

func (e *executor) drainQueue(batch []func()) {
	for len(batch) > 0 {
		batch = e.runBatch(batch)
	}
}

// runBatch runs batch and returns the next one. If that is empty, the executor is idle.
func (e *executor) runBatch(batch []func()) []func() {
	// The goroutine may be that of a request, which would recover and leave Raft state half updated.
	defer panics.ExitOnPanic()
	for _, task := range batch {
		task()
	}
	e.flush()
	clear(batch)
	e.mutex.Lock()
	e.spare = batch[:0]
	return e.takeBatchAndUnlock()
}

func (e *executor) takeBatchAndUnlock() (batch []func()) {
	if e.isRunning = len(e.queued) > 0; e.isRunning {
		batch, e.queued, e.spare = e.queued, e.spare, nil
	}
	e.mutex.Unlock()
	return batch
}
