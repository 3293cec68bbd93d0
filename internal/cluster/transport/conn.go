package transport

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tinylib/msgp/msgp"

	"gitfleet/internal/support/socket"
	"gitfleet/internal/support/status"
	"gitfleet/internal/support/timeline"
	"gitfleet/internal/support/wait"
)

// maxQueuedBytes of unsent frames make a connection refuse requests, drop one-way
// messages and block responses.
const maxQueuedBytes = 64 << 20

// Conn is a symmetric connection: both ends call and serve methods. Frames of all
// callers are encoded into one queue, which one goroutine at a time writes (send.go).
type Conn struct {
	mux       *Mux
	executor  *executor
	onMessage func(payload []byte)
	// lifetime ends, with the reason as its cause, when the connection closes.
	lifetime     context.Context
	endLifetime  context.CancelCauseFunc
	writerSignal wait.Signal
	// received is set by every read and cleared by the watchdog.
	received atomic.Bool
	// hasPreamble is set once the peer has finished its side of the handshake.
	hasPreamble atomic.Bool

	mutex           sync.Mutex
	stream          net.Conn // nil until start
	closed          bool
	closeTime       time.Time
	queue           *buffer // nil if empty
	queueEmptied    sync.Cond
	lastCallID      uint64
	outgoing        map[uint64]*outgoingCall
	incoming        map[uint64]context.CancelFunc
	watchdog        *watchdog // nil if silence is not a failure
	checksDeadlines bool
	sendState
}

// outgoingCall is completed by whoever removes it from Conn.outgoing.
type outgoingCall struct {
	response message
	spans    timeline.Spans
	result   chan error
	// Conn.mutex guards remainingTime.
	remainingTime time.Duration
}

var callPool = sync.Pool{New: func() any { return &outgoingCall{result: make(chan error, 1)} }}

// NewConn serves mux on a local connection, which it takes over. The other process's
// exit closes such a connection, so calls on it never fail because of silence.
func NewConn(conn net.Conn, mux *Mux) *Conn {
	c := newUnstartedConn(mux, newExecutor())
	context.AfterFunc(c.lifetime, c.executor.Close)
	if _, hasDescriptor := conn.(syscall.Conn); hasDescriptor {
		conn = socket.Wrap(conn)
	}
	c.start(conn)
	return c
}

// newUnstartedConn returns a connection that queues frames until start.
func newUnstartedConn(mux *Mux, handlers *executor) *Conn {
	c := &Conn{
		mux:          mux,
		executor:     handlers,
		onMessage:    func([]byte) {},
		writerSignal: wait.NewSignal(),
		sendState:    sendState{isWriting: true},
		outgoing:     map[uint64]*outgoingCall{},
		incoming:     map[uint64]context.CancelFunc{},
	}
	c.queueEmptied.L = &c.mutex
	c.lifetime, c.endLifetime = context.WithCancelCause(context.Background())
	queue := c.openQueueLocked()
	queue.data = append(queue.data, preamble...)
	return c
}

func (c *Conn) start(stream net.Conn) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.closed {
		stream.Close()
		return
	}
	c.stream = stream
	c.writerSignal.Notify()
	go c.readPreambleAndFrames()
	go func() { c.closeWithCause(c.writeFrames()) }()
}

// Done is closed when the connection has closed.
func (c *Conn) Done() <-chan struct{} { return c.lifetime.Done() }

// Close fails outstanding calls and cancels running handlers. It does not wait for them.
func (c *Conn) Close() { c.closeWithCause(net.ErrClosed) }

func (c *Conn) isOpen() bool { return c != nil && c.lifetime.Err() == nil }

func (c *Conn) closeWithCause(cause error) {
	c.mutex.Lock()
	if c.closed {
		c.mutex.Unlock()
		return
	}
	c.closed, c.closeTime = true, time.Now()
	c.endLifetime(cause)
	c.writerSignal.Notify()
	stream, outgoing, incoming := c.stream, c.outgoing, c.incoming
	if c.queue != nil { // Every failed dial has one.
		releaseBuffer(c.queue)
	}
	c.queue, c.outgoing, c.incoming = nil, nil, nil
	c.queueEmptied.Broadcast()
	c.mutex.Unlock()

	if stream != nil {
		stream.Close()
	}
	for _, call := range outgoing {
		call.result <- status.Errorf(status.OutcomeUnknown, "connection closed before the response: %v", cause)
	}
	for _, cancel := range incoming {
		cancel()
	}
}

func (c *Conn) call(ctx context.Context, method methodSpec, request message, newResponse func() message) (message, error) {
	call := callPool.Get().(*outgoingCall)
	response := newResponse()
	call.response = response
	callID, err := c.enqueueRequest(method, request, call)
	if err == nil {
		select {
		case err = <-call.result:
		case <-ctx.Done():
			c.cancelCall(callID, ctx.Err())
			err = <-call.result
		}
	}
	for _, span := range call.spans {
		timeline.AddStage(ctx, span)
	}
	call.response, call.spans = nil, nil
	callPool.Put(call)
	return response, err
}

func (c *Conn) enqueueRequest(method methodSpec, request message, call *outgoingCall) (uint64, error) {
	c.mutex.Lock()
	defer c.flushAndUnlock()
	if c.closed {
		return 0, status.Errorf(status.Unavailable, "connection is closed: %v", context.Cause(c.lifetime))
	}
	if c.isQueueFullLocked() {
		return 0, status.Errorf(status.Overloaded, "send queue exceeds %d bytes", maxQueuedBytes)
	}
	c.lastCallID++
	if err := c.enqueueLocked(frameHeader{kind: kindRequest, methodID: method.id, callID: c.lastCallID}, request); err != nil {
		return 0, err
	}
	c.outgoing[c.lastCallID], call.remainingTime = call, method.timeout
	c.armWatchdogLocked()
	c.armDeadlineCheckLocked()
	return c.lastCallID, nil
}

// cancelCall completes a call unless its response has already arrived.
func (c *Conn) cancelCall(callID uint64, cause error) {
	if call := c.removeOutgoing(callID); call != nil {
		c.enqueueControl(frameHeader{kind: kindCancel, callID: callID}, nil)
		call.result <- status.Errorf(status.OutcomeUnknown, "call ended before the response: %v", cause)
	}
}

func (c *Conn) removeOutgoing(callID uint64) *outgoingCall {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	call := c.outgoing[callID]
	delete(c.outgoing, callID)
	return call
}

// enqueueResponse answers an incoming call. If canWait is set, it blocks while the queue is full.
func (c *Conn) enqueueResponse(callID uint64, response message, spans timeline.Spans, err error, canWait bool) {
	c.mutex.Lock()
	defer c.flushAndUnlock()
	for canWait && c.isQueueFullLocked() {
		c.queueEmptied.Wait()
	}
	if c.closed {
		return
	}
	delete(c.incoming, callID)
	if err == nil {
		err = c.enqueueLocked(frameHeader{kind: kindResponse, callID: callID}, attachSpans(response, spans))
	}
	if err != nil {
		_ = c.enqueueLocked(frameHeader{kind: kindError, callID: callID}, attachSpans(truncateError(err), spans)) // A short error always encodes.
	}
}

// WaitForQueue blocks while more than maxBytes are waiting to be sent. A process with
// little memory calls it before it builds a response.
func (c *Conn) WaitForQueue(maxBytes int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.queue != nil && len(c.queue.data) > maxBytes {
		c.queueEmptied.Wait()
	}
}

// enqueueControl queues a small frame even if the queue is full. The number of such
// frames is bounded by the number of calls and by the ping interval.
func (c *Conn) enqueueControl(header frameHeader, body msgp.Marshaler) {
	c.mutex.Lock()
	defer c.flushAndUnlock()
	if !c.closed {
		_ = c.enqueueLocked(header, body) // A small frame always encodes.
	}
}

// failCall answers an incoming call. Its caller ignores a later response.
func (c *Conn) failCall(callID uint64, err error) {
	c.enqueueControl(frameHeader{kind: kindError, callID: callID}, truncateError(err))
}

func (c *Conn) enqueueMessage(payload []byte, isDeferred bool) (accepted bool) {
	c.mutex.Lock()
	if c.closed || c.isQueueFullLocked() || len(payload) > MaxPayloadBytes {
		c.mutex.Unlock()
		return false
	}
	queue := c.openQueueLocked()
	queue.data = append(appendHeader(queue.data, frameHeader{kind: kindMessage}, len(payload)), payload...)
	if isDeferred && len(queue.data) < maxDirectWriteBytes/2 {
		c.mutex.Unlock()
		return true
	}
	c.expectTrafficLocked()
	c.flushAndUnlock()
	return true
}

func (c *Conn) enqueueLocked(header frameHeader, body msgp.Marshaler) (err error) {
	queue := c.openQueueLocked()
	queue.data, err = appendFrame(queue.data, header, body)
	return err
}

func (c *Conn) openQueueLocked() *buffer {
	if c.queue == nil {
		c.queue = acquireBuffer()
	}
	return c.queue
}

func (c *Conn) isQueueFullLocked() bool { return c.queue != nil && len(c.queue.data) >= maxQueuedBytes }
