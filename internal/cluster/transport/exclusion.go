package transport

import (
	"errors"
	"maps"
	"net"
	"slices"

	"gitfleet/internal/model"
	"gitfleet/internal/support/socket"
)

var errExcluded = errors.New("a forced recovery has changed the id that the handshake verified")

// CloseConnectionsExcept follows a change of the result of Config.GetClusterID. It closes the frame connections of
// every node outside nodes, and those whose handshake is running. HTTP streams end with their frame connection.
func (n *Network) CloseConnectionsExcept(nodes []model.NodeID) {
	n.mutex.Lock()
	n.exclusionCount.Add(1)
	conns := slices.Collect(maps.Keys(n.conns))
	n.mutex.Unlock()
	for _, conn := range conns {
		if !slices.Contains(nodes, conn.getRemoteNode()) {
			conn.closeWithCause(errExcluded)
		}
	}
}

// newConnAfterHandshake is newConn for a handshake that began at exclusionCount. The result is closed
// if CloseConnectionsExcept has run since, because that could not find the connection.
func (n *Network) newConnAfterHandshake(exclusionCount uint64) *Conn {
	conn := n.newConn()
	if n.exclusionCount.Load() != exclusionCount {
		conn.closeWithCause(errExcluded)
	}
	return conn
}

// getRemoteNode returns 0 until the connection has started.
func (c *Conn) getRemoteNode() model.NodeID {
	c.mutex.Lock()
	stream, isStarted := c.stream.(*socket.SecureConn)
	c.mutex.Unlock()
	if !isStarted {
		return 0
	}
	remote, _ := parseHostName(stream.ConnectionState().PeerCertificates[0].Subject.CommonName) // Any other name is no node's.
	return remote
}

// OnRefusal sets the function that is told of each member that has refused a handshake. It must not block.
func (n *Network) OnRefusal(report func(model.NodeID)) { n.onRefusal.Store(&report) }

// reportRefusal calls the function of OnRefusal if err is a TLS alert of the peer.
func (n *Network) reportRefusal(to destination, err error) {
	alert, isAlert := errors.AsType[*net.OpError](err)
	if report := n.onRefusal.Load(); report != nil && to.seedAddress == "" && isAlert && alert.Op == "remote error" {
		(*report)(to.node)
	}
}
