package transport

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"gitfleet/internal/model"
	"gitfleet/internal/support/connlimit"
	"gitfleet/internal/support/socket"
	"gitfleet/internal/support/status"
)

const (
	keepAliveInterval = 30 * time.Second
	// unsentOutputTimeout closes a frame connection whose output stays unacknowledged or unread. It frees the responses
	// of a caller that is gone. The watchdog detects failures, because the kernel cannot tell them from a slow reader.
	unsentOutputTimeout = 30 * time.Second
	acceptRetryInterval = 50 * time.Millisecond
)

// Config configures a Network.
type Config struct {
	Self model.NodeID
	// Secret is the cluster secret, from which the certificate authority is derived.
	Secret        []byte
	ListenAddress string
	// Resolve returns a node's current address. It is called for every dial.
	Resolve func(model.NodeID) (address string, ok bool)
	// GetClusterVersion, if not nil, returns the version that the release of a peer must support.
	GetClusterVersion func() model.ClusterVersion
	// GetClusterID, if not nil, identifies the cluster of the node's data and the forced recoveries that it has stored.
	// It returns the empty string before the node has joined a cluster.
	GetClusterID func() string
	// MinTimeout extends each shorter timeout of dials, handshakes and silent peers. Nodes use 0.
	// Tests set it so that a process without CPU time does not count as a failed peer.
	MinTimeout time.Duration
}

// Network connects a node to the others through one port with mutual TLS.
type Network struct {
	config     Config
	privateKey ed25519.PrivateKey
	listener   net.Listener
	mux        *Mux
	executor   *executor
	streams    *streamService
	relayDials *rate.Limiter
	onMessage  atomic.Pointer[func(model.NodeID, []byte)]
	onRefusal  atomic.Pointer[func(model.NodeID)]
	// peers maps a model.NodeID, or the destination of a seed, to its *peer.
	peers       sync.Map
	lifetime    context.Context
	endLifetime context.CancelFunc

	credentials                              atomic.Pointer[credentials]
	hasSecretMismatch                        atomic.Bool
	handshakeSlots, seedQueueHead            chan struct{}
	seedHandshakes                           *rate.Limiter
	dialProblems                             chan model.NodeID
	dialedCount, acceptedCount, delayedCount atomic.Uint64
	unverified                               unverifiedConnections
	// isQueueDelayLong is set when a handshake has been queued for relayTimeout, until one leaves the queue sooner.
	isQueueDelayLong atomic.Bool
	// exclusionCount is the number of calls of CloseConnectionsExcept.
	exclusionCount atomic.Uint64

	mutex sync.Mutex
	conns map[*Conn]struct{} // nil after Close
	// streamLifetime is ended and replaced when a fault begins.
	streamLifetime context.Context
	abortStreams   context.CancelCauseFunc
}

// NewNetwork binds config.ListenAddress. Connections are accepted after Serve.
func NewNetwork(config Config) (*Network, error) {
	if config.Self == 0 || len(config.Secret) == 0 {
		return nil, status.Errorf(status.Invalid, "network requires a node id and a secret: Self is %d, Secret has %d bytes",
			config.Self, len(config.Secret))
	}
	listenConfig := net.ListenConfig{KeepAlive: keepAliveInterval}
	listenConfig.SetMultipathTCP(false)
	listener, err := listenConfig.Listen(context.Background(), "tcp", config.ListenAddress)
	if err != nil {
		return nil, fmt.Errorf("bind peer address: %w", err)
	}
	n := &Network{
		config: config, privateKey: generatePrivateKey(), listener: listener, mux: NewMux(), executor: newExecutor(), conns: map[*Conn]struct{}{},
		relayDials: rate.NewLimiter(relayDialsPerSecond, relayDialBurst), dialProblems: make(chan model.NodeID, 1),
		handshakeSlots: make(chan struct{}, runnableHandshakesPerCore*runtime.GOMAXPROCS(0)), seedQueueHead: make(chan struct{}, 1),
		seedHandshakes: rate.NewLimiter(rate.Limit(seedHandshakesPerCoreSecond*runtime.GOMAXPROCS(0)), seedHandshakeBurst),
	}
	if err := n.SetSecrets([][]byte{config.Secret}); err != nil {
		listener.Close()
		n.executor.Close()
		return nil, err
	}
	getCertificatesMethod.HandleInline(n.mux, n.handleGetCertificates)
	n.streamLifetime, n.abortStreams = context.WithCancelCause(context.Background())
	n.lifetime, n.endLifetime = context.WithCancel(context.Background())
	n.streams = newStreamService(n)
	getStreamCountsMethod.Handle(n.mux, n.streams.handleGetStreamCounts)
	resetStreamMethod.Handle(n.mux, n.streams.handleResetStream)
	checkTargetMethod.Handle(n.mux, n.handleCheckTarget)
	pingMethod.HandleInline(n.mux, n.handlePing)
	return n, nil
}

// ExtendTimeout returns timeout, or Config.MinTimeout if that is longer.
func (n *Network) ExtendTimeout(timeout time.Duration) time.Duration {
	return max(timeout, n.config.MinTimeout)
}

// Self returns this node's id.
func (n *Network) Self() model.NodeID { return n.config.Self }

// Mux returns the methods that this node serves to its peers and to itself.
func (n *Network) Mux() *Mux { return n.mux }

// Address returns the bound listen address.
func (n *Network) Address() string { return n.listener.Addr().String() }

// Serve starts accepting connections and returns immediately.
func (n *Network) Serve() { go n.acceptConnections() }

// Close closes the listener and all connections. It does not wait for running handlers.
func (n *Network) Close() {
	n.endLifetime()
	n.listener.Close()
	n.mutex.Lock()
	conns := n.conns
	n.conns = nil
	n.mutex.Unlock()
	for conn := range conns {
		conn.Close()
	}
	n.streams.close()
	n.executor.Close()
}

// Peer returns the endpoint of a node, which connects on first use.
func (n *Network) Peer(node model.NodeID) Endpoint {
	if node == n.config.Self {
		return n.mux
	}
	return n.getPeer(node)
}

// Seed returns the endpoint of whichever cluster member listens on address.
func (n *Network) Seed(address string) Endpoint { return n.getSeed(destination{seedAddress: address}) }

// GetUrgentSeed is Seed for a rare call that takes silence for absence. Its handshake skips the queue of joining nodes.
func (n *Network) GetUrgentSeed(address string) Endpoint {
	return n.getSeed(destination{seedAddress: address, isUrgent: true})
}

// CancelSeedDial ends the dial of Seed(address), if one is running, so that it uses no turn in the queue of that seed.
func (n *Network) CancelSeedDial(address string) {
	if current := n.getSeed(destination{seedAddress: address}).current.Load(); current != nil && !current.established.Load() {
		current.conn.Close()
	}
}

func (n *Network) getSeed(to destination) *peer {
	found, _ := n.peers.LoadOrStore(to, &peer{network: n, seedAddress: to.seedAddress, isUrgent: to.isUrgent, redialBackoff: seedRedialBackoff})
	return found.(*peer)
}

func (n *Network) getPeer(node model.NodeID) *peer {
	found, ok := n.peers.Load(node)
	if !ok {
		found, _ = n.peers.LoadOrStore(node, &peer{network: n, id: node, redialBackoff: redialBackoff, relayBackoff: relayBackoff})
	}
	return found.(*peer)
}

// Send queues a copy of payload for another node without blocking. Messages may be lost.
// They arrive in order, except that those of a failed connection may arrive late.
func (n *Network) Send(to model.NodeID, payload []byte) { n.sendMessage(to, payload, false) }

// SendDeferred is Send, but a short payload stays queued until the next frame to that node, or FlushDeferred.
func (n *Network) SendDeferred(to model.NodeID, payload []byte) { n.sendMessage(to, payload, true) }

// FlushDeferred sends what SendDeferred has queued for a node. It does not block.
func (n *Network) FlushDeferred(to model.NodeID) {
	conn := n.getPeer(to).getLink().conn
	conn.mutex.Lock()
	conn.flushAndUnlock()
}

func (n *Network) sendMessage(to model.NodeID, payload []byte, isDeferred bool) {
	if !n.getPeer(to).getLink().conn.enqueueMessage(payload, isDeferred) {
		droppedMessages.Inc()
	}
}

// OnMessage sets the receiver of one-way messages, which owns payload. It runs on the
// connection's reader goroutine, so it must not block.
func (n *Network) OnMessage(receive func(from model.NodeID, payload []byte)) {
	n.onMessage.Store(&receive)
}

// newConn returns an unstarted connection that closes with the network.
func (n *Network) newConn() *Conn {
	conn := newUnstartedConn(n.mux, n.executor)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.conns == nil {
		conn.Close()
		return conn
	}
	n.conns[conn] = struct{}{}
	context.AfterFunc(conn.lifetime, func() {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		delete(n.conns, conn)
	})
	return conn
}

func (n *Network) startConn(conn *Conn, stream *socket.SecureConn, remote model.NodeID) {
	// The option only frees memory earlier, so a failure to set it is ignored.
	_ = stream.GetSocket().Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(unsentOutputTimeout.Milliseconds()))
	})
	openConnections.Inc()
	context.AfterFunc(conn.lifetime, openConnections.Dec)
	conn.startWatched(stream, n.config.MinTimeout, func(payload []byte) {
		if receive := n.onMessage.Load(); receive != nil {
			(*receive)(remote, payload)
		}
	})
	n.reauthenticateConn(conn) // The secrets may have changed during the handshake.
}

// verifyPeerVersion keeps a release that cannot read the cluster's formats from voting, copying
// data or routing requests, whatever its data directory holds.
func (n *Network) verifyPeerVersion(state tls.ConnectionState) error {
	if n.config.GetClusterVersion == nil {
		return nil
	}
	if supported, version := state.PeerCertificates[0].SerialNumber.Int64(), n.config.GetClusterVersion(); supported < int64(version) {
		return fmt.Errorf("the peer supports only cluster version %d, but this node is at version %d; %w", supported, version, ErrOutdatedPeer)
	}
	return nil
}

func (n *Network) acceptConnections() {
	handshakes := connlimit.NewLimiter("peer", connlimit.GetHandshakeLimit())
	for {
		conn, err := n.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			slog.Warn("accept peer connection", "error", err)
			time.Sleep(acceptRetryInterval)
			continue
		}
		handshake := handshakes.Add(func() { go conn.Close() })
		go func() {
			defer handshake.Remove()
			if err := n.acceptConnection(conn); err != nil {
				conn.Close()
				slog.Debug("reject peer connection", "error", err)
			}
		}()
	}
}

func (n *Network) acceptConnection(accepted net.Conn) error {
	exclusionCount := n.exclusionCount.Load()
	stream, err := n.secureAccepted(accepted)
	if err != nil {
		return err
	}
	state := stream.ConnectionState()
	if state.ServerName != clusterHostName {
		n.acceptedCount.Add(1)
	}
	// A caller that dials a seed is admitted, so that placement can tell it why it must stop.
	if err := n.verifyPeerVersion(state); err != nil && state.ServerName != clusterHostName {
		return err
	}
	switch state.NegotiatedProtocol {
	case protocolHTTP:
		stream.GetSocket().CloseWhenUnacknowledged()
		return n.streams.serveConnection(stream)
	case protocolRelay:
		go n.serveRelay(stream)
		return nil
	}
	remote, err := parseHostName(state.PeerCertificates[0].Subject.CommonName)
	if err != nil {
		return err
	}
	conn := n.newConnAfterHandshake(exclusionCount)
	// A node that dials a seed is not a member yet, and does not know the seed's id.
	if state.ServerName == clusterHostName {
		n.startConn(conn, stream, remote)
		return nil
	}
	// The lock makes a reply to the first message find this connection.
	source := n.getPeer(remote)
	source.mutex.Lock()
	defer source.mutex.Unlock()
	n.startConn(conn, stream, remote)
	source.newest.Store(conn)
	source.resetRelayBackoffLocked()
	if state.NegotiatedProtocol != protocolRelayedFrames {
		source.accepted = conn
	}
	return nil
}

// ErrOutdatedPeer is in the error of a handshake with a release that does not support this node's cluster version.
var ErrOutdatedPeer = errors.New("stop and upgrade the peer")
