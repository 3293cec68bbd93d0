package httpserver

import (
	"time"

	"gitfleet/internal/support/status"
)

// connectionsPerEviction is the ratio of Config.MaxConnections to the evicted connections that may still be open.
const connectionsPerEviction = 8

// errEvicted is the error of a request body whose connection was evicted before the rest arrived.
var errEvicted = status.Errorf(status.Overloaded, "this node has too many connections; nothing was applied, retry the request")

// beginEviction makes the connection end with a response. Closing the socket instead would leave the outcome of a request
// unknown. A running handler sends its own response. Otherwise no further handler starts, and the next request gets
// Config.EvictionResponse, even if it is still in transit. It is safe for concurrent use and does not block.
func (c *connection) beginEviction() {
	c.isEvicted.Store(true)
	c.disableWaitsAfterGrace()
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
