package transport

import (
	"context"

	"gitfleet/internal/support/idlepool"
)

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
	response, err := call.handler.run(call.ctx, call.request)
	call.conn.enqueueResponse(call.id, response, err)
	call.cancel()
}
