package multiraft

import (
	"sync"
	"sync/atomic"
	"time"
)

// minPacedGroupCount groups must have been active in the last tick for pacing to apply.
const minPacedGroupCount = 12

const (
	requestDelay = time.Millisecond
	syncInterval = 4 * time.Millisecond
)

// pacer trades latency for CPU while many groups are active, which implies many independent
// callers. A message or an fdatasync costs far more than one more request in it, and both
// finish too quickly for batches to form on their own. A few callers, or many on one group, are
// limited by latency and are not delayed. See journal/raft-batching.md.
type pacer struct {
	executor         *executor
	activeGroupCount atomic.Int64

	mutex    sync.Mutex
	timer    *time.Timer
	requests []func()
}

func newPacer(executor *executor) *pacer {
	p := &pacer{executor: executor}
	p.timer = time.AfterFunc(time.Hour, p.releaseRequests)
	p.timer.Stop()
	return p
}

func (p *pacer) isPacing() bool { return p.activeGroupCount.Load() >= minPacedGroupCount }

// getSyncInterval returns the least time between the starts of two syncs.
func (p *pacer) getSyncInterval() time.Duration {
	if p.isPacing() {
		return syncInterval
	}
	return 0
}

// submitRequest runs request on the executor, now or with the others of the next requestDelay.
func (p *pacer) submitRequest(request func()) {
	if !p.isPacing() {
		p.executor.submit(request)
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.requests = append(p.requests, request); len(p.requests) == 1 {
		p.timer.Reset(requestDelay)
	}
}

func (p *pacer) releaseRequests() {
	p.mutex.Lock()
	requests := p.requests
	p.requests = make([]func(), 0, 2*len(requests))
	p.mutex.Unlock()
	p.executor.submit(func() {
		for _, request := range requests {
			request()
		}
	})
}
