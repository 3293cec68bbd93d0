package transport

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"runtime"
	"slices"
	"time"

	"gitfleet/internal/support/socket"
)

// A handshake costs as much CPU time as a hundred calls. If a burst of them were all runnable, pings
// and heartbeats would wait behind it, established connections would fail, and their replacements
// would prolong the burst. So the first step of a handshake waits in a queue. Its later steps do
// not, because the dialer already expects answers. See journal/design/reconnection-storm.md.

const (
	handshakeTimeout = 5 * time.Second
	// queuedHandshakeTimeout applies to dialed frame connections and to all accepted ones. With a timeout below the delay of the queue, each
	// dialer would lose its position, or leave just after the server has computed its handshake.
	queuedHandshakeTimeout = 30 * time.Second
	// runnableHandshakesPerCore bounds the handshakes that compete with other goroutines.
	runnableHandshakesPerCore = 2
	maxQueueDelay             = 300 * time.Millisecond
)

// A node that dials a seed then downloads the map and calls the placement leader. So a seed of a running cluster
// lets such dials wait for their turn, which costs neither side anything, as a refusal and a new dial would.
// See journal/measurements/growth-on-machines.md.
const (
	seedHandshakesPerCoreSecond = 8
	seedHandshakeBurst          = 32
	seedHandshakeTimeout        = 2 * time.Minute
	// urgentSeedMarker is among the protocols of a dial that does not wait. It is never negotiated.
	urgentSeedMarker = "gitfleet-urgent"
)

var errAbandonedHandshake = errors.New("the dialer closed the connection while its handshake was queued")

// HandshakeCounts are the numbers of direct connections that a node has established with other members.
type HandshakeCounts struct {
	Dialed, Accepted uint64
	// Delayed counts the handshakes, complete or not, that waited more than maxQueueDelay for this node's processors.
	Delayed uint64
}

// GetHandshakeCounts returns the counts since NewNetwork.
func (n *Network) GetHandshakeCounts() HandshakeCounts {
	return HandshakeCounts{Dialed: n.dialedCount.Load(), Accepted: n.acceptedCount.Load(), Delayed: n.delayedCount.Load()}
}

// waitInHandshakeQueue returns after the earlier handshakes have started and the runnable goroutines have run.
func (n *Network) waitInHandshakeQueue(ctx context.Context) error {
	defer time.AfterFunc(n.ExtendTimeout(maxQueueDelay), func() { n.delayedCount.Add(1) }).Stop()
	overdueTimer := time.AfterFunc(n.ExtendTimeout(relayTimeout), func() { n.isQueueDelayLong.Store(true) })
	defer overdueTimer.Stop()
	select {
	case n.handshakeSlots <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	runtime.Gosched()
	<-n.handshakeSlots
	if overdueTimer.Stop() {
		n.isQueueDelayLong.Store(false)
	}
	return nil
}

// hasHandshakeBacklog reports whether a relayed handshake would time out in the queue.
func (n *Network) hasHandshakeBacklog() bool {
	return n.isQueueDelayLong.Load() && len(n.handshakeSlots) == cap(n.handshakeSlots)
}

// waitInSeedQueue paces the handshakes of callers that dial this node as a seed. An abandoned one uses no turn.
func (n *Network) waitInSeedQueue(ctx context.Context, conn *socket.Conn) error {
	select {
	case n.seedQueueHead <- struct{}{}:
		defer func() { <-n.seedQueueHead }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if conn.IsClosedByPeer() {
		return errAbandonedHandshake
	}
	return n.seedHandshakes.Wait(ctx)
}

// secureDialed is the client side of a handshake. It closes conn on failure.
func (n *Network) secureDialed(ctx context.Context, conn net.Conn, config *tls.Config) (*socket.SecureConn, error) {
	if err := n.waitInHandshakeQueue(ctx); err != nil {
		conn.Close()
		return nil, err
	}
	timeout := handshakeTimeout
	if config.ServerName == clusterHostName {
		timeout = seedHandshakeTimeout
	} else if slices.Contains(config.NextProtos, protocolFrames) {
		timeout = queuedHandshakeTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, n.ExtendTimeout(timeout))
	defer cancel()
	secured, err := performHandshake(ctx, socket.Secure(socket.Wrap(conn), config, tls.Client))
	if errors.As(err, new(x509.UnknownAuthorityError)) {
		n.hasSecretMismatch.Store(true)
		err = fmt.Errorf("the nodes have no valid secret in common; compare their secret files: %w", err)
	}
	return secured, err
}

// TakeSecretMismatch reports whether a dial has failed for lack of a common secret since the last call.
func (n *Network) TakeSecretMismatch() bool { return n.hasSecretMismatch.Swap(false) }

// secureAccepted is the server side of a handshake. It closes conn on failure. A connection enters
// the queue when its ClientHello has arrived, so a silent one delays no other.
func (n *Network) secureAccepted(conn net.Conn) (*socket.SecureConn, error) {
	wrapped, config := socket.Wrap(conn), n.credentials.Load().config.Clone()
	ctx, cancel := context.WithCancel(n.lifetime)
	defer cancel()
	timeout := time.AfterFunc(n.ExtendTimeout(queuedHandshakeTimeout), cancel)
	defer timeout.Stop()
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if hello.ServerName == clusterHostName && n.getClusterID() != "" && !slices.Contains(hello.SupportedProtos, urgentSeedMarker) {
			timeout.Reset(seedHandshakeTimeout)
			if err := n.waitInSeedQueue(hello.Context(), wrapped); err != nil {
				return nil, err
			}
			timeout.Reset(n.ExtendTimeout(queuedHandshakeTimeout))
		}
		if err := n.waitInHandshakeQueue(hello.Context()); err != nil {
			return nil, err
		}
		if wrapped.IsClosedByPeer() {
			return nil, errAbandonedHandshake
		}
		servedHandshakes.Inc()
		return nil, n.verifyClusterID(hello, conn)
	}
	return performHandshake(ctx, socket.Secure(wrapped, config, tls.Server))
}

func performHandshake(ctx context.Context, side *socket.SecureConn) (*socket.SecureConn, error) {
	if err := side.HandshakeContext(ctx); err != nil {
		side.Close()
		return nil, fmt.Errorf("TLS handshake with %s: %w", side.RemoteAddr(), err)
	}
	return side, nil
}
