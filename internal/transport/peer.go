package transport

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"gitfleet/internal/model"
	"gitfleet/internal/status"
)

const (
	// redialInterval is the least time from the start of a failed dial to the next one.
	redialInterval = 50 * time.Millisecond
	// Calls wait for a dial until dialWait after its start, or only until probeWait if the
	// peer has timed out within suspicionPeriod. The dial itself continues.
	dialWait        = minSilentTicks * watchdogInterval
	probeWait       = 100 * time.Millisecond
	suspicionPeriod = 10 * time.Second
)

// ErrConnecting is wrapped by the Unavailable error of a call that stopped waiting for a
// dial to a node that has not timed out recently. The node may only be slow, so a caller
// with no alternative can retry; the dial's own timeouts bound such retries.
var ErrConnecting = status.Errorf(status.Unavailable, "connection is not established yet")

// link is a connection and the dial that establishes it.
type link struct {
	conn        *Conn
	established atomic.Bool
	// dialEnded is nil for an accepted connection.
	dialEnded    chan struct{}
	dialStart    time.Time
	waitDuration time.Duration
}

// peer is the Endpoint of another node. It sends on one connection until that closes,
// which keeps one-way messages in order. It prefers a connection that the node has
// opened to a new dial, so that both directions share their batches.
type peer struct {
	network *Network
	// A seed has an address and the id 0.
	id          model.NodeID
	seedAddress string
	current     atomic.Pointer[link]

	mutex    sync.Mutex
	accepted *Conn
}

func (p *peer) call(ctx context.Context, methodID uint8, request message, newResponse func() message) (message, error) {
	conn, err := p.waitForConn(ctx)
	if err != nil {
		return nil, err
	}
	return conn.call(ctx, methodID, request, newResponse)
}

// waitForConn returns an established connection, or Unavailable.
func (p *peer) waitForConn(ctx context.Context) (*Conn, error) {
	current := p.getLink()
	if current.established.Load() {
		return current.conn, nil
	}
	ctx, cancel := context.WithDeadline(ctx, current.dialStart.Add(current.waitDuration))
	defer cancel()
	select {
	case <-current.dialEnded:
	case <-ctx.Done():
	}
	if current.established.Load() {
		return current.conn, nil
	}
	cause := context.Cause(current.conn.lifetime)
	if cause == nil && p.id != 0 && current.waitDuration == dialWait {
		return nil, fmt.Errorf("connect to node %d: %w", p.id, ErrConnecting)
	}
	if cause == nil {
		cause = ctx.Err()
	}
	if p.id == 0 {
		return nil, status.Errorf(status.Unavailable, "connect to seed %s: %v", p.seedAddress, cause)
	}
	return nil, status.Errorf(status.Unavailable, "connect to node %d: %v", p.id, cause)
}

// getLink does not block. The result may still be dialing, or may have failed recently.
func (p *peer) getLink() *link {
	if current := p.current.Load(); current != nil && current.conn.isOpen() {
		return current
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	current := p.current.Load()
	switch {
	case current != nil && current.conn.isOpen():
	case p.accepted.isOpen():
		current = &link{conn: p.accepted}
		current.established.Store(true)
	case current == nil || time.Since(current.dialStart) >= redialInterval:
		current = p.startDialLocked(current)
	}
	p.current.Store(current)
	return current
}

func (p *peer) startDialLocked(previous *link) *link {
	next := &link{conn: p.network.newConn(), dialEnded: make(chan struct{}), dialStart: time.Now()}
	next.waitDuration = dialWait
	if previous != nil && previous.conn.hasTimedOutSince(next.dialStart.Add(-suspicionPeriod)) {
		next.waitDuration = probeWait
	}
	go func() {
		defer close(next.dialEnded)
		stream, err := p.network.dial(next.conn.lifetime, p.id, p.seedAddress, protocolFrames)
		if err != nil {
			failedDials.Inc()
			next.conn.closeWithCause(err)
			return
		}
		p.network.startConn(next.conn, stream, p.id)
		next.established.Store(true)
	}()
	return next
}

// hasTimedOutSince reports whether a timeout closed the connection after start.
func (c *Conn) hasTimedOutSince(start time.Time) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	cause, ok := errors.AsType[net.Error](context.Cause(c.lifetime))
	return ok && cause.Timeout() && c.closeTime.After(start)
}
