package transport

import (
	"context"
	"log/slog"
	"time"

	"gitfleet/internal/model"
	"gitfleet/internal/support/socket"
	"gitfleet/internal/support/wait"
)

const (
	// relayDelay is how long a direct dial waits for its TCP connection before relays are tried too.
	relayDelay = dialWait / 2
	// relayDialsPerSecond and relayDialBurst bound the handshakes that relays add when many dials of a node fail.
	relayDialsPerSecond = 8
	relayDialBurst      = 16
	// drainInterval separates the checks of whether a replaced connection is still in use.
	drainInterval = time.Second
)

// relayBackoff spaces the relay dials to one node. A dead node costs each caller one every few seconds.
var relayBackoff = wait.Backoff{Initial: 250 * time.Millisecond, Max: 8 * time.Second}

// relayDial is an attempt to reach a peer through a third node.
type relayDial struct {
	start  time.Time
	ended  chan struct{}
	cancel context.CancelFunc
}

func (p *peer) resetRelayBackoffLocked() {
	p.relayBackoff.Reset()
	if last := p.relayDial.Load(); last != nil {
		p.nextRelayDialTime = last.start.Add(relayBackoff.Initial)
	}
}

func (p *peer) cancelRelayDial() {
	if last := p.relayDial.Load(); last != nil {
		last.cancel()
	}
}

func (p *peer) startRelayDial() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.startRelayDialLocked()
}

// startRelayDialLocked does nothing if the peer is connected, or attempts are too frequent.
func (p *peer) startRelayDialLocked() {
	if p.id == 0 || p.current.Load().isUsable() || time.Now().Before(p.nextRelayDialTime) {
		return
	}
	if !p.network.relayDials.Allow() {
		return
	}
	ctx, cancel := context.WithCancel(p.network.lifetime)
	next := &relayDial{start: time.Now(), ended: make(chan struct{}), cancel: cancel}
	p.nextRelayDialTime = next.start.Add(p.relayBackoff.NextDelay())
	p.relayDial.Store(next)
	go func() {
		defer close(next.ended)
		defer cancel()
		exclusionCount := p.network.exclusionCount.Load()
		stream, relay, err := p.network.dialAnyRelay(ctx, p.id, protocolRelayedFrames)
		if err != nil {
			return
		}
		relayed := p.startLink(stream, relay, exclusionCount)
		if p.replaceLink(relayed, func(current *link) bool { return !current.isUsable() }) {
			go p.returnToDirectLink(relayed)
		}
	}()
}

// waitForRelay gives a relay dial that has just started the time that a healthy relay needs.
func (p *peer) waitForRelay(ctx context.Context) {
	if dial := p.relayDial.Load(); dial != nil {
		waitForDial(ctx, dial.ended, dial.start.Add(probeWait))
	}
}

func (p *peer) startLink(stream *socket.SecureConn, relay model.NodeID, exclusionCount uint64) *link {
	conn := p.network.newConnAfterHandshake(exclusionCount)
	p.startConn(conn, stream)
	return newEstablishedLink(conn, relay)
}

// replaceLink makes next the current link if isReplaceable accepts the present one, and closes next
// otherwise. The calls and streams of the present link may finish.
func (p *peer) replaceLink(next *link, isReplaceable func(current *link) bool) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	previous := p.current.Load()
	if !isReplaceable(previous) {
		next.conn.Close()
		return false
	}
	p.current.Store(next)
	if previous.isUsable() {
		go previous.conn.closeWhenUnused()
	} else {
		previous.conn.Close()
	}
	return true
}

// returnToDirectLink dials the peer until that succeeds or relayed closes.
func (p *peer) returnToDirectLink(relayed *link) {
	relayedPeers.Inc()
	defer relayedPeers.Dec()
	slog.Warn("peer is reachable only through a relay", "peer", p.id, "relay", relayed.relay)
	lifetime := relayed.conn.lifetime
	backoff := wait.Backoff{Initial: drainInterval, Max: relayBackoff.Max}
	for backoff.Wait(lifetime) {
		exclusionCount := p.network.exclusionCount.Load()
		if stream, err := p.network.dial(lifetime, destination{node: p.id}, protocolFrames); err == nil {
			p.replaceLink(p.startLink(stream, 0, exclusionCount), func(current *link) bool { return current == relayed })
			slog.Info("peer is reachable directly again", "peer", p.id)
			return
		}
	}
}

func (c *Conn) closeWhenUnused() {
	for wait.Sleep(c.lifetime, drainInterval) {
		c.mutex.Lock()
		useCount := len(c.outgoing) + len(c.incoming) + c.watchdog.streamCount
		c.mutex.Unlock()
		if useCount == 0 {
			c.Close()
		}
	}
}
