package httpserver

import "gitfleet/internal/support/status"

// connectionsPerEviction is the ratio of Config.MaxConnections to the evicted connections that may still be open.
const connectionsPerEviction = 8

// errEvicted is the error of a request body whose connection was evicted before the rest arrived.
var errEvicted = status.Errorf(status.Overloaded, "this node has too many connections; nothing was applied, retry the request")

// beginEviction makes the connection end without another wait for its client. Closing the socket instead would leave the
// outcome of a request unknown. A running handler sends its own response. Otherwise no further handler starts, so
// Config.EvictionResponse is correct for the next request, even if that is still in transit. It is safe for concurrent use.
func (c *connection) beginEviction() {
	c.isEvicted.Store(true)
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
