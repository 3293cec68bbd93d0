package proxy

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"sync/atomic"
	"time"

	"gitfleet/internal/proxy/tunnel"
	"gitfleet/internal/support/wait"
)

const (
	// A dial gets twice as long after each timeout, so that a slow node is reached in the end.
	minDialTimeout = 3 * time.Second
	maxDialTimeout = 12 * time.Second
	// minDialInterval separates the dials of a peer.
	minDialInterval = 250 * time.Millisecond
	// A failing seed is dialed at least every maxSeedDialInterval. Other nodes may be behind a firewall for good.
	maxSeedDialInterval = 2 * time.Second
	maxNodeDialInterval = time.Minute
)

var errForeignNode = errors.New("a forced recovery has banned the node")

// peer is a URL that the proxy may dial. pool.mutex guards it.
type peer struct {
	url    *url.URL
	isSeed bool
	// link is the newest connection, or nil.
	link        *link
	isDialing   bool
	nextDialAt  time.Time
	dialTimeout time.Duration
	backoff     wait.Backoff
	isFailing   bool
	// surveyedAt is the start of the last survey. isSurveyed is set once one has ended.
	surveyedAt              time.Time
	isSurveying, isSurveyed bool
	// Until silentUntil, some node does not hear from the peer.
	silentUntil time.Time
}

func newPeer(address *url.URL, isSeed bool) *peer {
	p := &peer{url: address, isSeed: isSeed, dialTimeout: minDialTimeout, backoff: wait.Backoff{Initial: minDialInterval, Max: maxNodeDialInterval}}
	if isSeed {
		p.backoff.Max = maxSeedDialInterval
	}
	return p
}

func (p *peer) isConnected() bool { return p.link != nil && p.link.isUsable() }

// link is a connection to a node of the pinned cluster.
type link struct {
	*tunnel.Conn
	peer *peer
	// nodeURL differs from that of peer behind a load balancer.
	nodeURL    string
	shardCount int
	// isReady is the node's last answer to a probe.
	isReady atomic.Bool
	// isWithdrawn is set if the node's last response said that it is much slower than its peers.
	isWithdrawn atomic.Bool
	// isRetired keeps new requests away. The monitor closes the link after the running ones.
	isRetired atomic.Bool
	isProbing atomic.Bool
}

func (l *link) isUsable() bool { return !l.isRetired.Load() && l.IsOpen() }

// startDial reports whether a dial of target is running. The caller holds mutex.
func (p *pool) startDial(target *peer) (isDialing bool) {
	if target.isDialing || time.Now().Before(target.nextDialAt) || p.ctx.Err() != nil {
		return target.isDialing
	}
	target.isDialing = true
	p.dialCount++
	ctx, cancel := context.WithTimeout(p.ctx, target.dialTimeout)
	p.tasks.Go(func() {
		defer cancel()
		dialed, status, err := p.dialPeer(ctx, target)
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if err == nil {
			p.addLink(dialed, status)
		} else {
			p.recordDialFailure(target, err, ctx.Err() != nil)
		}
		target.isDialing, target.isFailing, target.nextDialAt = false, err != nil, time.Now().Add(target.backoff.NextDelay())
		p.dialCount--
		p.announceDialEnd()
	})
	return true
}

// announceDialEnd ends waitForDial. The caller holds mutex.
func (p *pool) announceDialEnd() {
	close(p.dialEnded)
	p.dialEnded = make(chan struct{})
}

func (p *pool) addLink(added *link, status *tunnel.NodeStatus) {
	target := added.peer
	if target.link != nil {
		target.link.isRetired.Store(true)
	}
	if target.link, target.dialTimeout = added, minDialTimeout; status.IsReady && !status.IsWithdrawn {
		target.backoff.Reset()
	}
	p.links, p.shardCount = append(p.links, added), status.ShardCount
}

func (p *pool) recordDialFailure(target *peer, err error, isTimeout bool) {
	if !target.isFailing && p.ctx.Err() == nil {
		slog.Warn("cannot connect to a node", "url", target.url.String(), "error", err)
	}
	if isTimeout {
		target.dialTimeout = min(2*target.dialTimeout, maxDialTimeout)
	}
	if target.isSeed {
		p.dialError = fmt.Errorf("%s: %w", target.url, err)
	}
}

// dialPeer sends no client's token before it has checked the node against the pin.
func (p *pool) dialPeer(ctx context.Context, target *peer) (*link, *tunnel.NodeStatus, error) {
	conn, status, err := p.connectNode(ctx, target)
	if err != nil {
		return nil, nil, err
	}
	pinned := p.pin.getCluster()
	if p.surveyNewPeers(status); p.pin.getCluster() != pinned {
		if status, err = p.probeNode(ctx, conn); err != nil {
			conn.Close()
			return nil, nil, err
		}
	}
	dialed := &link{Conn: conn, peer: target, nodeURL: status.URL, shardCount: status.ShardCount}
	dialed.isReady.Store(status.IsReady)
	dialed.isWithdrawn.Store(status.IsWithdrawn)
	return dialed, status, nil
}

// connectNode returns a new connection that has passed probeNode.
func (p *pool) connectNode(ctx context.Context, target *peer) (*tunnel.Conn, *tunnel.NodeStatus, error) {
	dial := func(serverName string) (*tunnel.Conn, error) {
		return tunnel.Dial(ctx, target.url, &tls.Config{RootCAs: p.roots, ServerName: serverName})
	}
	conn, err := dial(target.url.Hostname())
	if _, hasOtherName := errors.AsType[x509.HostnameError](err); hasOtherName && !target.isSeed {
		conn, err = dial(p.seeds[0].url.Hostname()) // Behind a TCP load balancer, the nodes have its certificate.
	}
	if err != nil {
		return nil, nil, err
	}
	status, err := p.probeNode(ctx, conn)
	if err != nil {
		conn.Close()
		return nil, nil, err
	}
	return conn, status, nil
}

// probeNode fails unless the node belongs to the pinned cluster.
func (p *pool) probeNode(ctx context.Context, conn *tunnel.Conn) (*tunnel.NodeStatus, error) {
	for {
		request := new(tunnel.RequestHead)
		pinned := p.pin.setRecoveryIDs(request)
		head, err := conn.Probe(ctx, request)
		if err != nil {
			return nil, err
		}
		if head.IsForeign {
			return nil, errForeignNode
		}
		if err := p.pin.checkClusterID(head.Status.ClusterID); err != nil {
			return nil, err
		}
		if p.pin.acceptResponse(pinned, head.RecoveryID) {
			return head.Status, nil
		}
	}
}
