package transport

import (
	"context"
	"time"
)

// Pending is a call that runs while its caller does something else. The caller calls Wait once.
type Pending[Response any] struct {
	// conn is nil if response and err are final.
	conn     *Conn
	callID   uint64
	call     *outgoingCall
	response *Response
	err      error
}

// Start sends a request to a result of Network.Peer without blocking. The call fails if that is
// another node and not connected yet. The method's handler must not block.
func (m Method[Request, Response]) Start(to Endpoint, request *Request) (p Pending[Response]) {
	remote, isRemote := to.(*peer)
	if !isRemote {
		p.response, p.err = m.Call(context.Background(), to, request)
		return p
	}
	current := remote.getLink()
	if !current.established.Load() {
		return Pending[Response]{err: ErrConnecting}
	}
	p.call, p.response = callPool.Get().(*outgoingCall), new(Response)
	p.call.response = any(p.response).(message)
	if p.callID, p.err = current.conn.enqueueRequest(m.methodSpec, any(request).(message), p.call); p.err == nil {
		p.conn = current.conn
	}
	return p
}

// Wait returns the outcome of the call, or cancels the call after timeout.
func (p Pending[Response]) Wait(timeout time.Duration) (*Response, error) {
	if p.conn != nil {
		select {
		case p.err = <-p.call.result: // This case needs no timer.
		default:
			timer := time.AfterFunc(timeout, func() { p.conn.cancelCall(p.callID, context.DeadlineExceeded) })
			p.err = <-p.call.result
			timer.Stop()
		}
		p.call.response, p.call.spans = nil, nil
		callPool.Put(p.call)
	}
	if p.err != nil {
		return nil, p.err
	}
	return p.response, nil
}
