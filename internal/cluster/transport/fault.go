package transport

import (
	"context"
	"maps"
	"slices"

	"gitfleet/internal/support/status"
)

// SetFault makes the node refuse every call and stream, its own included, with an Unavailable
// error that has IsNodeFault set and the message fault. It also fails the running calls of other
// nodes, whose handlers may never return, and all running streams. Frame connections stay open,
// because they may be impossible to replace, and one-way messages continue.
// The empty string ends the refusal.
func (n *Network) SetFault(fault string) {
	if fault == "" {
		n.mux.refusal.Store(nil)
		return
	}
	previous := n.mux.refusal.Swap(&status.Error{Code: status.Unavailable, Message: fault, IsNodeFault: true})
	if previous != nil {
		return
	}
	failure := status.Errorf(status.OutcomeUnknown, "%s", fault)
	n.mutex.Lock()
	conns := slices.Collect(maps.Keys(n.conns))
	n.abortStreams(failure)
	n.streamLifetime, n.abortStreams = context.WithCancelCause(context.Background())
	n.mutex.Unlock()
	for _, conn := range conns {
		conn.failIncomingCalls(failure)
	}
}

// HandleDespiteFault is HandleInline for a method that a faulty node still serves, because that node still votes.
func (m Method[Request, Response]) HandleDespiteFault(mux *Mux, handle func(*Request) *Response) {
	m.HandleInline(mux, handle)
	registered := *mux.handlers[m.id].Load()
	registered.ignoresFault = true
	mux.handlers[m.id].Store(&registered)
}

// GetFault returns the error with which the node refuses calls, or nil.
func (n *Network) GetFault() error { return n.mux.getRefusal() }

func (m *Mux) getRefusal() error {
	if refusal := m.refusal.Load(); refusal != nil {
		return new(*refusal)
	}
	return nil
}

// getStreamLifetime returns a context that ends when the next fault begins.
func (n *Network) getStreamLifetime() context.Context {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.streamLifetime
}

// failIncomingCalls answers the running calls with failure. Their callers ignore later responses.
func (c *Conn) failIncomingCalls(failure error) {
	c.mutex.Lock()
	incoming := maps.Clone(c.incoming)
	c.mutex.Unlock()
	for callID, cancel := range incoming {
		c.failCall(callID, failure)
		cancel()
	}
}
