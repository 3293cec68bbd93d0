package transport

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"runtime"
	"time"

	"gitfleet/internal/support/socket"
)

// A handshake costs as much CPU time as a hundred calls. If a burst of them were all runnable, pings
// and heartbeats would wait behind it, established connections would fail, and their replacements
// would prolong the burst. So the first step of a handshake waits in a queue. Its later steps do
// not, because the dialer already expects answers. See journal/design/reconnection-storm.md.

const (
	handshakeTimeout = 5 * time.Second
	// runnableHandshakesPerCore bounds the handshakes that compete with other goroutines.
	runnableHandshakesPerCore = 2
	maxQueueDelay             = 300 * time.Millisecond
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
	select {
	case n.handshakeSlots <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	runtime.Gosched()
	<-n.handshakeSlots
	return nil
}

// secureDialed is the client side of a handshake. It closes conn on failure.
func (n *Network) secureDialed(ctx context.Context, conn net.Conn, config *tls.Config) (*socket.SecureConn, error) {
	if err := n.waitInHandshakeQueue(ctx); err != nil {
		conn.Close()
		return nil, err
	}
	secured, err := n.performHandshake(ctx, socket.Secure(socket.Wrap(conn), config, tls.Client))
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
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if err := n.waitInHandshakeQueue(hello.Context()); err != nil {
			return nil, err
		}
		if wrapped.IsClosedByPeer() {
			return nil, errAbandonedHandshake
		}
		servedHandshakes.Inc()
		return nil, n.verifyClusterID(hello, conn)
	}
	return n.performHandshake(n.lifetime, socket.Secure(wrapped, config, tls.Server))
}

func (n *Network) performHandshake(ctx context.Context, side *socket.SecureConn) (*socket.SecureConn, error) {
	ctx, cancel := context.WithTimeout(ctx, n.ExtendTimeout(handshakeTimeout))
	defer cancel()
	if err := side.HandshakeContext(ctx); err != nil {
		side.Close()
		return nil, fmt.Errorf("TLS handshake with %s: %w", side.RemoteAddr(), err)
	}
	return side, nil
}
