// Package transport carries calls, one-way messages and HTTP streams between
// nodes, and calls between a node and its workers.
//
// A failed call has a status code. Unavailable and Overloaded mean that the
// handler did not run; OutcomeUnknown means that the request was queued or sent but not
// answered. Any code can also come from the handler.
package transport

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/tinylib/msgp/msgp"

	"gitfleet/internal/support/panics"
	"gitfleet/internal/support/status"
)

// message is a request or a response. UnmarshalMsg must not retain its input.
type message interface {
	msgp.Marshaler
	msgp.Unmarshaler
}

// Endpoint is the target of a call: a peer, a *Conn, or a *Mux in this process.
type Endpoint interface {
	call(ctx context.Context, method methodSpec, request message, newResponse func() message) (message, error)
}

// Method is a typed remote procedure.
type Method[Request, Response any] struct {
	methodSpec
	newRequest  func() message
	newResponse func() message
}

// NewMethod declares the method with the given wire id. *Request and *Response must
// have msgp's MarshalMsg and UnmarshalMsg methods.
func NewMethod[Request, Response any](id uint8) Method[Request, Response] {
	return Method[Request, Response]{methodSpec{id, defaultCallTimeout}, newAllocator[Request](), newAllocator[Response]()}
}

func newAllocator[T any]() func() message {
	if _, ok := any((*T)(nil)).(message); !ok {
		panic(fmt.Sprintf("transport: type %T lacks MarshalMsg or UnmarshalMsg", (*T)(nil)))
	}
	return func() message { return any(new(T)).(message) }
}

// Handle registers the method's handler. Its context ends when the caller's does, when
// the connection closes, or after it returns. A nil response stands for the zero value.
// A panic in the handler fails only its call, with OutcomeUnknown.
func (m Method[Request, Response]) Handle(mux *Mux, handle func(context.Context, *Request) (*Response, error)) {
	m.register(mux, false, handle)
}

func (m Method[Request, Response]) register(mux *Mux, isInline bool, handle func(context.Context, *Request) (*Response, error)) {
	run := func(ctx context.Context, request message) (_ message, err error) {
		defer panics.Recover(&err, status.OutcomeUnknown)
		response, err := handle(ctx, any(request).(*Request))
		if err != nil {
			return nil, err
		}
		if response == nil {
			return m.newResponse(), nil
		}
		return any(response).(message), nil
	}
	if !mux.handlers[m.id].CompareAndSwap(nil, &handler{newRequest: m.newRequest, run: run, isInline: isInline}) {
		panic(fmt.Sprintf("transport: method id %d already has a handler", m.id))
	}
}

// Call runs the method at an endpoint. An endpoint in this process shares request and
// response with the handler, so neither side may modify them afterwards.
func (m Method[Request, Response]) Call(ctx context.Context, to Endpoint, request *Request) (*Response, error) {
	if err := ctx.Err(); err != nil {
		return nil, status.Errorf(status.Unavailable, "method %d was not called: %v", m.id, err)
	}
	response, err := to.call(ctx, m.methodSpec, any(request).(message), m.newResponse)
	if err != nil {
		return nil, err
	}
	return any(response).(*Response), nil
}

type handler struct {
	newRequest func() message
	run        func(context.Context, message) (message, error)
	isInline   bool
	// ignoresFault is set by HandleDespiteFault.
	ignoresFault bool
}

// Mux maps method ids to handlers. Handlers may be added while it serves calls.
// As an Endpoint it runs the handler on the caller's goroutine, without encoding.
type Mux struct {
	handlers [256]atomic.Pointer[handler]
	// refusal, if set, is the result of every call.
	refusal atomic.Pointer[status.Error]
}

// NewMux returns a Mux without handlers.
func NewMux() *Mux { return &Mux{} }

func (m *Mux) findHandler(methodID uint8) (*handler, error) {
	found := m.handlers[methodID].Load()
	if err := m.getRefusal(); err != nil && (found == nil || !found.ignoresFault) {
		return nil, err
	}
	if found != nil {
		return found, nil
	}
	return nil, status.Errorf(status.Unavailable, "method %d has no handler", methodID)
}

func (m *Mux) call(ctx context.Context, method methodSpec, request message, _ func() message) (message, error) {
	found, err := m.findHandler(method.id)
	if err != nil {
		return nil, err
	}
	response, err := found.run(ctx, request)
	if err != nil {
		return nil, convertHandlerError(err)
	}
	return response, nil
}

// convertHandlerError reports a handler that was interrupted by a context as OutcomeUnknown.
func convertHandlerError(err error) *status.Error {
	converted := status.Convert(err)
	interrupted := errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded)
	if interrupted && converted.Code == status.Internal {
		converted.Code = status.OutcomeUnknown
	}
	return converted
}

// GetID returns the method's wire id.
func (m Method[Request, Response]) GetID() uint8 { return m.id }
