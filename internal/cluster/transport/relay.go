package transport

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"github.com/tinylib/msgp/msgp"

	"gitfleet/internal/model"
	"gitfleet/internal/support/socket"
	"gitfleet/internal/support/status"
)

// A relay is a third node that joins two TCP connections. The caller authenticates itself to the
// relay and sends the target's id; the relay dials the target and answers with one byte. Both then
// abandon that TLS session, and the caller starts the usual handshake with the target on the same
// socket. So a relayed connection is as ordered and as authenticated as a direct one.
// See journal/design/link-failures.md.

const (
	// relayCandidateCount relays are dialed at once, because one may have failed too.
	relayCandidateCount = 2
	relayTimeout        = 2 * time.Second
)

var (
	// The request of checkTargetMethod is the id of the node for which the caller needs a relay.
	checkTargetMethod = NewMethod[msgp.Number, msgp.Raw](169)
	// The response of pingMethod is true if the node has a handshake backlog, and otherwise nil.
	pingMethod = NewMethod[msgp.Raw, msgp.Raw](170)
)

var errNoRelay = errors.New("no other node is connected")

// ChooseConnectedPeers returns up to maxCount random nodes that have a direct connection to this one.
func (n *Network) ChooseConnectedPeers(maxCount int, excluded ...model.NodeID) (nodes []model.NodeID) {
	for _, value := range n.peers.Range {
		if p := value.(*peer); p.id != 0 && !slices.Contains(excluded, p.id) {
			if current := p.current.Load(); current.isUsable() && current.relay == 0 {
				nodes = append(nodes, p.id)
			}
		}
	}
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes[:min(len(nodes), maxCount)]
}

// dialAnyRelay returns the first connection to target that a relay provides.
func (n *Network) dialAnyRelay(ctx context.Context, target model.NodeID, protocol string) (*socket.SecureConn, model.NodeID, error) {
	ctx, cancel := context.WithTimeout(ctx, n.ExtendTimeout(relayTimeout))
	defer cancel()
	type result struct {
		stream *socket.SecureConn
		relay  model.NodeID
		err    error
	}
	relays, results := n.ChooseConnectedPeers(relayCandidateCount, target), make(chan result)
	for _, relay := range relays {
		go func() {
			stream, err := n.dialThroughRelay(ctx, relay, target, protocol)
			select {
			case results <- result{stream, relay, err}:
			case <-ctx.Done():
				if err == nil {
					stream.Close()
				}
			}
		}()
	}
	last := result{err: errNoRelay}
	for range relays {
		select {
		case last = <-results:
		case <-ctx.Done():
			return nil, 0, ctx.Err()
		}
		if last.err == nil {
			break
		}
	}
	return last.stream, last.relay, last.err
}

// dialThroughRelay first asks relay about target, on the established connection. So a target that
// is slow or dead for all nodes causes no handshake.
func (n *Network) dialThroughRelay(ctx context.Context, relay, target model.NodeID, protocol string) (*socket.SecureConn, error) {
	var request msgp.Number
	request.AsUint(uint64(target))
	if _, err := checkTargetMethod.Call(ctx, n.Peer(relay), &request); err != nil {
		return nil, fmt.Errorf("ask relay %v: %w", relay, err)
	}
	return n.dial(ctx, destination{node: target, relay: relay}, protocol)
}

func (n *Network) handlePing(*msgp.Raw) *msgp.Raw {
	if n.hasHandshakeBacklog() {
		return new(msgp.Raw(msgp.AppendBool(nil, true)))
	}
	return nil
}

// handleCheckTarget fails if this node has evidence that a relayed dial of the target would time out. It never dials,
// because a failure would make it ask further relays.
func (n *Network) handleCheckTarget(ctx context.Context, request *msgp.Number) (*msgp.Raw, error) {
	id, _ := request.Uint() // Any other number is no node's id.
	target := n.getPeer(model.NodeID(id))
	conn, current := target.newest.Load(), target.current.Load()
	if current.isUsable() || current != nil && (conn == nil || IsUnreachable(target) && !current.conn.isOpen()) {
		conn = current.conn
	}
	if target.isConnected() {
		// A refusal is an answer too, and silence closes conn.
		if response, err := pingMethod.Call(ctx, conn, &msgp.Raw{}); err == nil && len(*response) > 0 {
			return nil, status.Errorf(status.Unavailable, "handshakes wait more than %v in the queue of node %v", relayTimeout, id)
		}
	} else if current != nil && current.conn.isOpen() && time.Since(current.dialStart) > n.ExtendTimeout(relayTimeout) {
		return nil, status.Errorf(status.Unavailable, "its own dial of node %v has taken more than %v", id, relayTimeout)
	}
	if conn != nil && conn.hasClosedSince(time.Now().Add(-suspicionPeriod)) {
		return nil, status.Errorf(status.Unavailable, "its connection to node %v has failed too: %v", id, context.Cause(conn.lifetime))
	}
	return nil, nil
}

// openTunnel returns a TCP connection whose bytes relay exchanges with the peer port of target.
func (n *Network) openTunnel(ctx context.Context, relay, target model.NodeID) (net.Conn, error) {
	stream, err := n.dial(ctx, destination{node: relay}, protocolRelay)
	if err != nil {
		return nil, fmt.Errorf("connect to relay %v: %w", relay, err)
	}
	ctx, cancel := context.WithTimeout(ctx, n.ExtendTimeout(relayTimeout))
	defer cancel()
	defer context.AfterFunc(ctx, func() { stream.Close() })()
	if _, err = stream.Write(binary.BigEndian.AppendUint64(nil, uint64(target))); err == nil {
		_, err = io.ReadFull(stream, make([]byte, 1))
	}
	if err != nil {
		stream.Close()
		return nil, fmt.Errorf("relay %v did not reach the node: %w", relay, err)
	}
	return stream.GetSocket().Conn, nil
}

// serveRelay is the other side of openTunnel. It returns when either connection ends.
func (n *Network) serveRelay(stream *socket.SecureConn) {
	defer stream.Close()
	defer context.AfterFunc(n.lifetime, func() { stream.Close() })()
	expiry := time.AfterFunc(n.ExtendTimeout(relayTimeout), func() { stream.Close() })
	var target [8]byte
	if _, err := io.ReadFull(stream, target[:]); err != nil {
		return
	}
	to := destination{node: model.NodeID(binary.BigEndian.Uint64(target[:]))}
	outgoing, err := n.openSocket(n.lifetime, to, nil)
	if err != nil {
		n.reportDialFailure(to)
		return
	}
	defer outgoing.Close()
	if _, err := stream.Write([]byte{0}); err != nil || !expiry.Stop() {
		return
	}
	openTunnels.Inc()
	defer openTunnels.Dec()
	// The ends of the tunnel detect and report every failure.
	incoming := stream.GetSocket().Conn
	go func() {
		defer incoming.Close()
		_, _ = io.Copy(incoming, outgoing)
	}()
	_, _ = io.Copy(outgoing, incoming)
}
