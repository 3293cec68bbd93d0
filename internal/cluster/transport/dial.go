package transport

import (
	"context"
	"errors"
	"net"
	"syscall"
	"time"

	"gitfleet/internal/model"
	"gitfleet/internal/support/socket"
)

// destination is the node that listens on seedAddress if that is set, and otherwise node.
type destination struct {
	node        model.NodeID
	seedAddress string
	// isUrgent skips the queue of a seed.
	isUrgent bool
	// relay is 0 for a direct connection.
	relay model.NodeID
}

func (d destination) isDirectToMember() bool { return d.seedAddress == "" && d.relay == 0 }

// dial returns an authenticated connection. It verifies the id of any node but a seed.
func (n *Network) dial(ctx context.Context, to destination, protocol string) (*socket.SecureConn, error) {
	return n.dialWithProgress(ctx, to, protocol, nil)
}

// dialWithProgress is dial with the onSlowConnect of connectTCP.
func (n *Network) dialWithProgress(ctx context.Context, to destination, protocol string, onSlowConnect func()) (stream *socket.SecureConn, err error) {
	defer time.AfterFunc(n.ExtendTimeout(relayDelay), func() { n.reportDialFailure(to) }).Stop()
	conn, err := n.openSocket(ctx, to, onSlowConnect)
	if err == nil {
		stream, err = n.authenticateSocket(ctx, conn, to, protocol)
		n.reportRefusal(to, err)
	}
	if err != nil && ctx.Err() == nil {
		n.reportDialFailure(to)
	}
	return stream, err
}

// ProbeDial opens and closes a direct connection to node. Its failure is not among GetDialFailures.
func (n *Network) ProbeDial(ctx context.Context, node model.NodeID) error {
	conn, err := n.openSocket(ctx, destination{node: node}, nil)
	if err != nil {
		return err
	}
	defer conn.Close()
	_, err = n.authenticateSocket(ctx, conn, destination{node: node}, protocolHTTP)
	return err
}

// IsRefusing reports whether the machine of node answers at once that no process listens on its address.
func (n *Network) IsRefusing(ctx context.Context, node model.NodeID) bool {
	ctx, cancel := context.WithTimeout(ctx, n.ExtendTimeout(probeWait))
	defer cancel()
	conn, err := n.openSocket(ctx, destination{node: node}, nil)
	if err == nil {
		conn.Close()
	}
	return errors.Is(err, syscall.ECONNREFUSED)
}

// GetDialFailures returns a channel of the connected nodes to which a dial has failed or is slow.
// It omits those that occur while an earlier one has not been received.
func (n *Network) GetDialFailures() <-chan model.NodeID { return n.dialProblems }

func (n *Network) reportDialFailure(to destination) {
	if to.isDirectToMember() && n.getPeer(to.node).isConnected() {
		select {
		case n.dialProblems <- to.node:
		default:
		}
	}
}

func (n *Network) openSocket(ctx context.Context, to destination, onSlowConnect func()) (net.Conn, error) {
	if to.relay != 0 {
		return n.openTunnel(ctx, to.relay, to.node)
	}
	address := to.seedAddress
	if address == "" {
		var ok bool
		if address, ok = n.config.Resolve(to.node); !ok {
			return nil, errors.New("address is unknown")
		}
	}
	return n.connectTCP(ctx, address, onSlowConnect)
}

func (n *Network) authenticateSocket(ctx context.Context, conn net.Conn, to destination, protocol string) (*socket.SecureConn, error) {
	config := n.credentials.Load().config.Clone()
	config.NextProtos, config.ServerName, config.VerifyConnection = []string{protocol}, clusterHostName, n.verifyPeerVersion
	if to.isUrgent {
		config.NextProtos = append(config.NextProtos, urgentSeedMarker)
	}
	if to.seedAddress == "" {
		config.ServerName = formatHostName(to.node)
		if clusterID := n.getClusterID(); clusterID != "" {
			config.NextProtos = append(config.NextProtos, clusterIDPrefix+clusterID)
		}
	}
	stream, err := n.secureDialed(ctx, conn, config)
	if err == nil && protocol == protocolHTTP {
		stream.GetSocket().CloseWhenUnacknowledged()
	}
	if err == nil && to.isDirectToMember() {
		n.dialedCount.Add(1)
	}
	return stream, err
}
