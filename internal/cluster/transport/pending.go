package transport

import (
	"context"
	"time"
)

// Pending is a call that runs while its caller does something else. A caller that no longer needs the outcome
// discards the value, and the call ends by itself. The zero value is no call.
type Pending[Response any] struct {
	// call is nil if response is final.
	call     *outgoingCall
	response *Response
}

// Start sends a request to a result of Network.Peer without blocking. It fails if that is
// another node and not connected yet. The method's handler must not block.
func (m Method[Request, Response]) Start(to Endpoint, request *Request) (Pending[Response], error) {
	remote, isRemote := to.(*peer)
	if !isRemote {
		response, err := m.Call(context.Background(), to, request)
		return Pending[Response]{response: response}, err
	}
	current := remote.getLink()
	if !current.established.Load() {
		return Pending[Response]{}, ErrConnecting
	}
	p := Pending[Response]{call: callPool.Get().(*outgoingCall), response: new(Response)}
	p.call.response = any(p.response).(message)
	if _, err := current.conn.enqueueRequest(m.methodSpec, any(request).(message), p.call); err != nil {
		return Pending[Response]{}, err
	}
	return p, nil
}

// IsZero reports whether p is no call.
func (p *Pending[Response]) IsZero() bool { return p.response == nil }

// Wait is WaitForEither for one call.
func (p *Pending[Response]) Wait(timeout time.Duration) (response *Response, hasEnded bool) {
	return WaitForEither(p, new(Pending[Response]), timeout)
}

// WaitForEither waits until first or second has ended, and sets that one to zero. response is nil if that call
// has failed. hasEnded is false if both are zero, or after timeout, which leaves them running.
func WaitForEither[Response any](first, second *Pending[Response], timeout time.Duration) (response *Response, hasEnded bool) {
	if first.IsZero() && second.IsZero() {
		return nil, false
	}
	for _, p := range [...]*Pending[Response]{first, second} {
		if p.call == nil && !p.IsZero() {
			return p.takeResponse(nil), true
		}
		select {
		case err := <-p.getResult(): // This case needs no timer.
			return p.takeResponse(err), true
		default:
		}
	}
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	select {
	case err := <-first.getResult():
		return first.takeResponse(err), true
	case err := <-second.getResult():
		return second.takeResponse(err), true
	case <-timer.C:
		return nil, false
	}
}

func (p *Pending[Response]) getResult() <-chan error {
	if p.call == nil {
		return nil
	}
	return p.call.result
}

func (p *Pending[Response]) takeResponse(err error) *Response {
	call, response := p.call, p.response
	if *p = (Pending[Response]{}); call != nil {
		call.response, call.spans = nil, nil
		callPool.Put(call)
	}
	if err != nil {
		return nil
	}
	return response
}
