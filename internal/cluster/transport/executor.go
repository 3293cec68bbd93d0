package transport

import (
	"context"

	"gitfleet/internal/support/idlepool"
	"gitfleet/internal/support/timeline"
)

// incomingCall is a task of the executor. Without a handler, the task is to read conn.
type incomingCall struct {
	conn    *Conn
	id      uint64
	handler *handler
	request message
	ctx     context.Context
	cancel  context.CancelFunc
}

// executor runs handlers on reused goroutines.
type executor = idlepool.Pool[incomingCall]

func newExecutor() *executor { return idlepool.New(runIncomingCall) }

func runIncomingCall(call incomingCall) {
	if call.handler == nil {
		call.conn.runReader()
		return
	}
	ctx := &timeline.Timeline{Context: call.ctx}
	response, err := call.handler.run(ctx, call.request)
	call.conn.enqueueResponse(call.id, response, ctx.ListStages(), err, true)
	call.cancel()
}
