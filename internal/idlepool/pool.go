// Package idlepool keeps idle goroutines for reuse, because their stacks have already grown.
package idlepool

import (
	"slices"
	"sync"
	"time"
)

const (
	maxIdleCount = 512
	// trimInterval without a use ends a member, so that the memory of a burst is returned.
	trimInterval = 10 * time.Second
)

// Member is the handle of an idle goroutine.
type Member interface {
	// Stop ends the goroutine. It must not block.
	Stop()
}

// Pool is a bounded stack of idle members. Its zero value is empty. It is safe for concurrent use.
type Pool[T Member] struct {
	mutex sync.Mutex
	idle  []T
	// unusedCount members at the bottom of idle have not been taken since the last trim.
	unusedCount     int
	isTrimScheduled bool
	isClosed        bool
}

// Take returns the most recently used member, whose memory is still cached.
func (p *Pool[T]) Take() (member T, found bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	last := len(p.idle) - 1
	if last < 0 {
		return member, false
	}
	member, p.idle[last] = p.idle[last], member
	p.idle, p.unusedCount = p.idle[:last], min(p.unusedCount, last)
	return member, true
}

// Put keeps member, or stops it if the pool is full or closed.
func (p *Pool[T]) Put(member T) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isClosed || len(p.idle) == maxIdleCount {
		member.Stop()
		return
	}
	p.idle = append(p.idle, member)
	p.scheduleTrim()
}

// Close stops the idle members, and those of later calls to Put.
func (p *Pool[T]) Close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isClosed = true
	p.stopOldest(len(p.idle))
}

func (p *Pool[T]) scheduleTrim() {
	if !p.isTrimScheduled && len(p.idle) > 0 {
		p.isTrimScheduled = true
		time.AfterFunc(trimInterval, p.trimUnused)
	}
}

func (p *Pool[T]) trimUnused() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.stopOldest(p.unusedCount)
	p.isTrimScheduled = false
	p.scheduleTrim()
}

func (p *Pool[T]) stopOldest(count int) {
	for _, member := range p.idle[:count] {
		member.Stop()
	}
	p.idle = slices.Delete(p.idle, 0, count)
	p.unusedCount = len(p.idle)
}
