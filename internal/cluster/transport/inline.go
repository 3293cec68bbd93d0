package transport

import (
	"context"
	"errors"
	"sync"
	"time"

	"gitfleet/internal/support/status"
	"gitfleet/internal/support/timeline"
)

// errReaderReplaced ends the read loop of a goroutine whose inline call has passed the connection to another.
var errReaderReplaced = errors.New("another goroutine reads the connection")

// HandleInline is HandleInlineUntilWait for a handler that never waits or fails.
func (m Method[Request, Response]) HandleInline(mux *Mux, handle func(*Request) *Response) {
	m.HandleInlineUntilWait(mux, func(_ context.Context, request *Request) (*Response, error) { return handle(request), nil })
}

// HandleInlineUntilWait is Handle for a handler that usually needs only memory. It starts on the goroutine that
// reads the connection, so the thread that receives the request also writes the response.
//
// The connection delivers nothing else until the handler returns or calls EndInline. Waiting for its
// context has that effect too, so the handler needs EndInline only before other waits and long computations.
func (m Method[Request, Response]) HandleInlineUntilWait(mux *Mux, handle func(context.Context, *Request) (*Response, error)) {
	m.register(mux, true, handle)
}

// EndInline has another goroutine read the connection, if ctx is that of an inline call.
func EndInline(ctx context.Context) { ctx.Done() }

// inlineCall is the context of a handler that has started on the reader's goroutine.
type inlineCall struct {
	timeline timeline.Timeline
	conn     *Conn
	id       uint64

	mutex sync.Mutex
	// lifetime and cancel are nil while the call is inline.
	lifetime context.Context
	cancel   context.CancelFunc
}

var canceledContext = func() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return ctx
}()

// runInline returns errReaderReplaced or nil.
func (c *Conn) runInline(callID uint64, inline *handler, request message) error {
	call := &inlineCall{conn: c, id: callID}
	call.timeline.Context = call
	response, err := inline.run(&call.timeline, request)
	call.mutex.Lock()
	cancel := call.cancel
	if cancel == nil {
		call.lifetime = canceledContext
	}
	call.mutex.Unlock()
	c.enqueueResponse(callID, response, call.timeline.ListStages(), err, cancel != nil)
	if cancel == nil {
		return nil
	}
	cancel()
	return errReaderReplaced
}

// Done makes the call an ordinary one, which a cancellation, a fault or the end of the connection can reach.
func (call *inlineCall) Done() <-chan struct{} {
	call.mutex.Lock()
	defer call.mutex.Unlock()
	if call.lifetime == nil {
		call.lifetime, call.cancel = context.WithCancel(context.Background())
		err := call.conn.addIncoming(call.id, call.cancel)
		if err != nil {
			call.conn.failCall(call.id, status.Errorf(status.OutcomeUnknown, "%v", err))
			call.cancel()
		}
		call.conn.executor.Go(incomingCall{conn: call.conn})
	}
	return call.lifetime.Done()
}

func (call *inlineCall) Err() error { return call.getLifetime().Err() }

func (call *inlineCall) Value(key any) any { return call.getLifetime().Value(key) }

func (*inlineCall) Deadline() (time.Time, bool) { return time.Time{}, false }

func (call *inlineCall) getLifetime() context.Context {
	call.mutex.Lock()
	defer call.mutex.Unlock()
	if call.lifetime == nil {
		return context.Background()
	}
	return call.lifetime
}
