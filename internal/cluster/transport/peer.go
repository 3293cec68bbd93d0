package transport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"gitfleet/internal/model"
	"gitfleet/internal/support/socket"
	"gitfleet/internal/support/status"
	"gitfleet/internal/support/timeline"
	"gitfleet/internal/support/wait"
)

const (
	// Calls wait for a dial until dialWait after its start, or only until probeWait if the
	// peer has timed out within suspicionPeriod. The dial itself continues.
	dialWait        = minSilentTicks * watchdogInterval
	probeWait       = 100 * time.Millisecond
	suspicionPeriod = 10 * time.Second
)

// ErrConnecting is wrapped by the Unavailable error of a call that stopped waiting for a
// dial to a node that has not timed out recently. The node may only be slow, so a caller
// with no alternative can retry; handshakeTimeout bounds such retries.
var ErrConnecting = status.Errorf(status.Unavailable, "connection is not established yet")

// ErrRefused is wrapped by the Unavailable error of a call to a node whose machine answers that no
// process listens on its address.
var ErrRefused = status.Errorf(status.Unavailable, "no process accepts connections")

// The delay from the start of one dial to the start of the next. The callers of a seed back off themselves.
var (
	redialBackoff     = wait.Backoff{Initial: 50 * time.Millisecond, Max: time.Second}
	seedRedialBackoff = wait.Backoff{Initial: redialBackoff.Initial, Max: redialBackoff.Initial}
)

var lastLinkNumber atomic.Uint64

// link is a connection and the dial that establishes it.
type link struct {
	conn        *Conn
	established atomic.Bool
	// relay is 0 for a direct connection. HTTP streams take the same route.
	relay model.NodeID
	// number keeps the idle HTTP connections of a failed link from serving its successor.
	number uint64
	// dialEnded is nil for a link that was established from the start.
	dialEnded    chan struct{}
	dialStart    time.Time
	waitDuration time.Duration
}

func newEstablishedLink(conn *Conn, relay model.NodeID) *link {
	established := &link{conn: conn, relay: relay, number: lastLinkNumber.Add(1)}
	established.established.Store(true)
	return established
}

// isUsable accepts a nil link.
func (l *link) isUsable() bool { return l != nil && l.established.Load() && l.conn.isOpen() }

// peer is the Endpoint of another node. It sends on one connection until that closes or, if it is
// relayed, until a direct one works again. That keeps one-way messages in order. It prefers a
// connection that the node has opened to a new dial, so that both directions share their batches.
type peer struct {
	network *Network
	// A seed has an address and the id 0.
	id          model.NodeID
	seedAddress string
	isUrgent    bool
	current     atomic.Pointer[link]
	// newest is the connection that either node has established last.
	newest    atomic.Pointer[Conn]
	relayDial atomic.Pointer[relayDial]
	// streamFailureTime is when a relay last provided a stream connection whose own dial had failed.
	streamFailureTime atomic.Pointer[time.Time]
	// hasDialFailed is the result of the last direct dial that this node did not cancel.
	hasDialFailed atomic.Bool

	mutex                           sync.Mutex
	accepted                        *Conn
	redialBackoff, relayBackoff     wait.Backoff
	nextDialTime, nextRelayDialTime time.Time
}

func (p *peer) isConnected() bool { return p.current.Load().isUsable() || p.newest.Load().isOpen() }

// IsUnreachable reports whether endpoint has no connection and its last dial has failed. A node that is only slow
// accepts the TCP connection, so its dial lasts up to queuedHandshakeTimeout.
func IsUnreachable(endpoint Endpoint) bool {
	p, isRemote := endpoint.(*peer)
	return isRemote && p.hasDialFailed.Load() && !p.isConnected()
}

func (p *peer) call(ctx context.Context, method methodSpec, request message, newResponse func() message) (message, error) {
	current, err := p.waitForLink(ctx)
	if err != nil {
		return nil, err
	}
	return current.conn.call(ctx, method, request, newResponse)
}

// waitForLink returns an established link, or Unavailable.
func (p *peer) waitForLink(ctx context.Context) (*link, error) {
	current := p.getLink()
	if current.established.Load() {
		return current, nil
	}
	defer timeline.RecordStage(ctx, "connect", time.Now())
	waitForDial(ctx, current.dialEnded, current.dialStart.Add(current.waitDuration))
	if current.established.Load() {
		return current, nil
	}
	p.waitForRelay(ctx)
	if latest := p.current.Load(); latest.isUsable() {
		return latest, nil
	}
	cause := context.Cause(current.conn.lifetime)
	if cause == nil && p.id != 0 && current.waitDuration != probeWait && time.Since(current.dialStart) < p.network.ExtendTimeout(handshakeTimeout) {
		return nil, fmt.Errorf("connect to node %v: %w", p.id, ErrConnecting)
	}
	cause = cmp.Or(cause, ctx.Err(), context.DeadlineExceeded)
	if p.id == 0 {
		return nil, status.Errorf(status.Unavailable, "connect to seed %s: %v", p.seedAddress, cause)
	}
	if errors.Is(cause, syscall.ECONNREFUSED) {
		return nil, fmt.Errorf("connect to node %v: %w: %w", p.id, ErrRefused, cause)
	}
	return nil, status.Errorf(status.Unavailable, "connect to node %v: %v", p.id, cause)
}

func waitForDial(ctx context.Context, ended <-chan struct{}, deadline time.Time) {
	select {
	case <-ended:
	case <-ctx.Done():
	case <-time.After(time.Until(deadline)):
	}
}

// getLink does not block. The result may still be dialing, or may have failed recently.
func (p *peer) getLink() *link {
	if current := p.current.Load(); current != nil && current.conn.isOpen() {
		return current
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	current := p.current.Load()
	if current != nil && current.conn.isOpen() {
		return current
	}
	isSuspected := current != nil && current.conn.hasTimedOutSince(time.Now().Add(-suspicionPeriod))
	wasEstablished := current != nil && current.established.Load()
	if wasEstablished {
		p.resetRelayBackoffLocked()
	}
	if wasEstablished && time.Since(current.dialStart) > redialBackoff.Max { // A peer may accept and close each connection.
		p.redialBackoff.Reset()
		p.nextDialTime = time.Time{}
	}
	switch {
	// After a timeout, accepted may take the same route and need as long to fail. It is used only if a
	// new dial does not succeed either: the peer does not dial again while accepted answers its pings.
	case p.accepted.isOpen() && (!wasEstablished || !isSuspected):
		current = newEstablishedLink(p.accepted, 0)
	case time.Now().After(p.nextDialTime):
		p.nextDialTime = time.Now().Add(p.redialBackoff.NextDelay())
		if isSuspected || current != nil && current.relay != 0 {
			p.startRelayDialLocked()
		}
		current = p.startDial(isSuspected)
	}
	p.current.Store(current)
	return current
}

func (p *peer) startDial(isSuspected bool) *link {
	next := &link{
		conn: p.network.newConn(), number: lastLinkNumber.Add(1),
		dialEnded: make(chan struct{}), dialStart: time.Now(), waitDuration: p.network.ExtendTimeout(dialWait),
	}
	if isSuspected {
		next.waitDuration = probeWait
	}
	go func() {
		defer close(next.dialEnded)
		defer time.AfterFunc(p.network.ExtendTimeout(dialWait), func() { p.preferAccepted(next) }).Stop()
		defer time.AfterFunc(p.network.ExtendTimeout(handshakeTimeout), func() { p.tryAlternativesToDial(next) }).Stop()
		to := destination{node: p.id, seedAddress: p.seedAddress, isUrgent: p.isUrgent}
		// A peer that has accepted the socket is reachable, and a relay would only add to its handshakes.
		stream, err := p.network.dialWithProgress(next.conn.lifetime, to, protocolFrames, p.startRelayDial)
		if next.conn.isOpen() {
			p.hasDialFailed.Store(err != nil)
		}
		if err != nil {
			failedDials.Inc()
			next.conn.closeWithCause(err)
			p.startRelayDial()
			return
		}
		p.startConn(next.conn, stream)
		next.established.Store(true)
		p.cancelRelayDial()
	}()
	return next
}

// tryAlternativesToDial returns when the dial of overdue has ended. Its link may have failed after the TCP handshake.
func (p *peer) tryAlternativesToDial(overdue *link) {
	for {
		p.preferAccepted(overdue)
		p.startRelayDial()
		select {
		case <-overdue.dialEnded:
			return
		case <-time.After(redialBackoff.Max):
		}
	}
}

// preferAccepted ends the dial of slow if the peer has opened a connection.
func (p *peer) preferAccepted(slow *link) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.accepted.isOpen() && !slow.established.Load() {
		slow.conn.Close()
	}
}

func (p *peer) startConn(conn *Conn, stream *socket.SecureConn) {
	p.network.startConn(conn, stream, p.id)
	p.newest.Store(conn)
}

// hasTimedOutSince reports whether a timeout closed the connection after start.
func (c *Conn) hasTimedOutSince(start time.Time) bool {
	cause, ok := errors.AsType[net.Error](context.Cause(c.lifetime))
	return ok && cause.Timeout() && c.hasClosedSince(start)
}

func (c *Conn) hasClosedSince(start time.Time) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.closeTime.After(start)
}
