package httpserver

import (
	"encoding/binary"
	"time"

	"gitfleet/internal/support/status"
)

// connectionsPerEviction is the ratio of Config.MaxConnections to the evicted connections that may still be open.
const connectionsPerEviction = 8

// incompleteMessageGrace covers the interval between two packets of one message.
const incompleteMessageGrace = 10 * time.Millisecond

// errEvicted is the error of a request body whose connection was evicted before the rest arrived.
var errEvicted = status.Errorf(status.Overloaded, "this node has too many connections; nothing was applied, retry the request")

// beginEviction makes the connection end with a response. Closing the socket instead would leave the outcome of a request
// unknown. A running handler sends its own response. Otherwise no further handler starts, and the next request gets
// Config.EvictionResponse, even if it is still in transit. It is safe for concurrent use and does not block.
func (c *connection) beginEviction() {
	c.isEvicted.Store(true)
	c.disableWaitsAfterGrace()
}

// getFirstGrace returns the grace of a connection that had sent input when it was accepted.
//
// Connections that never proceed are accepted at a rate of MaxConnections per grace, and all others wait behind them in the
// listener's backlog. The grace covers a round trip, and a client needs none to complete its first message.
func (s *Server) getFirstGrace(input []byte) time.Duration {
	switch grace := s.config.EvictionGrace; {
	case len(input) == 0: // The kernel has withheld the connection for that long.
		return grace - deferredAcceptSeconds*time.Second
	case len(input) == inputBufferBytes || s.hasCompleteMessage(input):
		return grace
	default:
		return min(grace, incompleteMessageGrace)
	}
}

// hasCompleteMessage reports whether input starts with a whole TLS record or, without TLS, with the whole head of a request.
func (s *Server) hasCompleteMessage(input []byte) bool {
	if s.config.TLS != nil {
		const lengthOffset, headerBytes = 3, 5
		return len(input) > headerBytes && len(input) >= headerBytes+int(binary.BigEndian.Uint16(input[lengthOffset:]))
	}
	var head scannedHead
	head.scanBytes(input)
	return head.isComplete
}

// startGrace precedes a wait for a TLS handshake or for the head of a request.
func (c *connection) startGrace(duration time.Duration) {
	c.graceDeadline.Store(new(time.Now().Add(duration)))
}

// disableWaitsAfterGrace ends the waits for the client at graceDeadline, which may advance meanwhile.
func (c *connection) disableWaitsAfterGrace() {
	if deadline := c.graceDeadline.Load(); deadline != nil && time.Now().Before(*deadline) {
		time.AfterFunc(time.Until(*deadline), c.disableWaitsAfterGrace)
		return
	}
	c.socket.DisableWaits(errEvicted)
}

// waitForCapacity leaves new connections in the listener's backlog while too many evicted ones are open.
// It returns false if Shutdown starts first.
func (s *Server) waitForCapacity() bool {
	for s.countConnections() > s.config.MaxConnections+s.config.MaxConnections/connectionsPerEviction {
		select {
		case <-s.removals:
		case <-s.accepting.Done():
			return false
		}
	}
	return true
}

func (s *Server) countConnections() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.connections)
}
