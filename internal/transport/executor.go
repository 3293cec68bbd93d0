package transport

import (
	"context"
	"sync"
)

const maxIdleGoroutines = 512

type incomingCall struct {
	conn    *Conn
	id      uint64
	handler *handler
	request message
	ctx     context.Context
	cancel  context.CancelFunc
}

// executor runs handlers on reused goroutines, whose stacks have already grown.
// It prefers the most recently used one, and starts another if none is idle.
type executor struct {
	mutex  sync.Mutex
	idle   []chan incomingCall
	closed bool
}

func (e *executor) submit(call incomingCall) {
	var calls chan incomingCall
	e.mutex.Lock()
	if last := len(e.idle) - 1; last >= 0 {
		calls, e.idle = e.idle[last], e.idle[:last]
	}
	e.mutex.Unlock()
	if calls == nil {
		calls = make(chan incomingCall, 1)
		go e.runCalls(calls)
	}
	calls <- call
}

func (e *executor) runCalls(calls chan incomingCall) {
	for call := range calls {
		response, err := call.handler.run(call.ctx, call.request)
		call.conn.enqueueResponse(call.id, response, err)
		call.cancel()
		if !e.addIdle(calls) {
			return
		}
	}
}

func (e *executor) addIdle(calls chan incomingCall) (added bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.closed || len(e.idle) >= maxIdleGoroutines {
		return false
	}
	e.idle = append(e.idle, calls)
	return true
}

func (e *executor) close() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, calls := range e.idle {
		close(calls)
	}
	e.idle, e.closed = nil, true
}
