package transport

import (
	"context"

	"gitfleet/internal/idlepool"
)

type incomingCall struct {
	conn    *Conn
	id      uint64
	handler *handler
	request message
	ctx     context.Context
	cancel  context.CancelFunc
}

// executor runs handlers on reused goroutines, and starts another if none is idle.
type executor struct{ idle idlepool.Pool[callQueue] }

// callQueue passes calls to one goroutine.
type callQueue chan incomingCall

// Stop implements idlepool.Member.
func (q callQueue) Stop() { close(q) }

func (e *executor) submit(call incomingCall) {
	calls, found := e.idle.Take()
	if !found {
		calls = make(callQueue, 1)
		go e.runCalls(calls)
	}
	calls <- call
}

func (e *executor) runCalls(calls callQueue) {
	for call := range calls {
		response, err := call.handler.run(call.ctx, call.request)
		call.conn.enqueueResponse(call.id, response, err)
		call.cancel()
		e.idle.Put(calls)
	}
}

func (e *executor) close() { e.idle.Close() }
