// Package idlepool runs tasks on reused goroutines, whose stacks have already grown.
package idlepool

import (
	"slices"
	"sync"
	"time"
)

const (
	maxIdleCount = 512
	// trimInterval without a task ends a goroutine, so that the memory of a burst is returned.
	trimInterval = 10 * time.Second
)

// Pool is a bounded stack of idle goroutines. It is safe for concurrent use.
type Pool[Task any] struct {
	run func(Task)

	mutex sync.Mutex
	// Each idle goroutine receives from its channel, and ends when that is closed.
	idle []chan Task
	// unusedCount goroutines at the bottom of idle have had no task since the last trim.
	unusedCount     int
	isTrimScheduled bool
	isClosed        bool
}

// New returns a pool that passes each task to run.
func New[Task any](run func(Task)) *Pool[Task] { return &Pool[Task]{run: run} }

// Go runs task on the most recently used goroutine, whose memory is still cached, or on a new one
// if none is idle. It does not block.
func (p *Pool[Task]) Go(task Task) {
	tasks := p.takeIdle()
	if tasks == nil {
		tasks = make(chan Task, 1)
		go p.runTasks(tasks)
	}
	tasks <- task
}

func (p *Pool[Task]) runTasks(tasks chan Task) {
	for task := range tasks {
		if p.run(task); !p.addIdle(tasks) {
			return
		}
	}
}

func (p *Pool[Task]) takeIdle() chan Task {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	last := len(p.idle) - 1
	if last < 0 {
		return nil
	}
	tasks := p.idle[last]
	p.idle, p.unusedCount = p.idle[:last], min(p.unusedCount, last)
	return tasks
}

func (p *Pool[Task]) addIdle(tasks chan Task) (isAdded bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isClosed || len(p.idle) == maxIdleCount {
		return false
	}
	p.idle = append(p.idle, tasks)
	p.scheduleTrim()
	return true
}

// Close ends the idle goroutines, and the others after their tasks.
func (p *Pool[Task]) Close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isClosed = true
	p.stopOldest(len(p.idle))
}

func (p *Pool[Task]) scheduleTrim() {
	if !p.isTrimScheduled && len(p.idle) > 0 {
		p.isTrimScheduled = true
		time.AfterFunc(trimInterval, p.trimUnused)
	}
}

func (p *Pool[Task]) trimUnused() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.stopOldest(p.unusedCount)
	p.isTrimScheduled = false
	p.scheduleTrim()
}

func (p *Pool[Task]) stopOldest(count int) {
	for _, tasks := range p.idle[:count] {
		close(tasks)
	}
	p.idle = slices.Delete(p.idle, 0, count)
	p.unusedCount = len(p.idle)
}
