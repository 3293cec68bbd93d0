package transport

import (
	"maps"
	"slices"

	"gitfleet/internal/support/status"
)

// SetFault makes the node refuse every call and stream, its own included, with an Unavailable
// error that has IsNodeFault set and the message fault. It also closes the frame connections, which
// fails the calls and streams of other nodes whose handlers may never return. One-way messages
// continue. The empty string ends the refusal.
func (n *Network) SetFault(fault string) {
	if fault == "" {
		n.mux.refusal.Store(nil)
		return
	}
	if n.mux.refusal.Swap(&status.Error{Code: status.Unavailable, Message: fault, IsNodeFault: true}) != nil {
		return
	}
	n.mutex.Lock()
	conns := slices.Collect(maps.Keys(n.conns))
	n.mutex.Unlock()
	for _, conn := range conns {
		conn.Close()
	}
}

// GetFault returns the error with which the node refuses calls, or nil.
func (n *Network) GetFault() error { return n.mux.getRefusal() }

func (m *Mux) getRefusal() error {
	if refusal := m.refusal.Load(); refusal != nil {
		return new(*refusal)
	}
	return nil
}
