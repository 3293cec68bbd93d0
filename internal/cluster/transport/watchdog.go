package transport

import (
	"fmt"
	"os"
	"time"

	"gitfleet/internal/support/socket"
)

const (
	watchdogInterval = 200 * time.Millisecond
	// A connection fails after minSilentTicks consecutive intervals without a received
	// byte, or after up to maxSilentTicks if the peer has recently answered pings late.
	minSilentTicks = 6
	maxSilentTicks = 11
	// maxHandshakeTicks is the limit before the first byte of the peer.
	maxHandshakeTicks = int(handshakeTimeout / watchdogInterval)
	// toleranceTicks is the number of intervals for which a late answer raises the limit.
	toleranceTicks = 150
)

var errSilentPeer = fmt.Errorf("peer does not answer pings: %w", os.ErrDeadlineExceeded)

// silenceDetector counts timer ticks instead of elapsed time: a pause of this process,
// however long, is one tick.
type silenceDetector struct {
	silentTicks int
	// minTicks is a lower bound of the limit.
	minTicks int
	// extraTicks is added to the limit until remainingTicks more ticks have passed.
	extraTicks, remainingTicks int
}

// recordTick records one interval and reports whether the peer has failed.
func (d *silenceDetector) recordTick(received bool) (failed bool) {
	if !received {
		d.silentTicks++
		return d.silentTicks >= max(d.minTicks, min(minSilentTicks+d.extraTicks, maxSilentTicks))
	}
	// The first silent tick only sends the ping; later ones measure the peer's delay.
	if extra := 3 * (d.silentTicks - 1); extra >= d.extraTicks {
		d.extraTicks, d.remainingTicks = extra, toleranceTicks
	} else if d.remainingTicks--; d.remainingTicks <= 0 {
		d.extraTicks = 0
	}
	d.silentTicks = 0
	return false
}

// watchdog closes a connection to a silent peer. Its timer runs only while calls or
// HTTP streams are outstanding, or nothing has arrived since a one-way message. Conn.mutex guards it.
type watchdog struct {
	silenceDetector
	socket         *socket.Conn
	armed          bool
	streamCount    int
	expectsTraffic bool
	wasSilent      bool
	// hasReceivedSinceMessage keeps what the timer has cleared from Conn.received.
	hasReceivedSinceMessage bool
}

// startWatched starts a connection to another node.
func (c *Conn) startWatched(stream *socket.SecureConn, minTimeout time.Duration, onMessage func(payload []byte)) {
	c.mutex.Lock()
	c.watchdog, c.onMessage = &watchdog{socket: stream.GetSocket()}, onMessage
	c.watchdog.minTicks = int(minTimeout / watchdogInterval)
	c.mutex.Unlock()
	c.start(stream)
}

// addStreams changes the number of HTTP streams that depend on the peer's liveness.
func (c *Conn) addStreams(delta int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.watchdog.streamCount += delta
	c.armWatchdogLocked()
}

// expectTrafficLocked makes the silence that follows two one-way messages a failure. A peer that
// sends something between any two, as in an exchange of heartbeats, needs no timer.
func (c *Conn) expectTrafficLocked() {
	w := c.watchdog
	switch {
	case w == nil:
	case w.hasReceivedSinceMessage:
		w.hasReceivedSinceMessage = false
	case w.armed:
		w.expectsTraffic = true
	case c.received.Swap(false):
		w.silentTicks = 0
	default:
		w.expectsTraffic, w.wasSilent = true, true
		c.armWatchdogLocked()
	}
}

func (c *Conn) armWatchdogLocked() {
	if c.watchdog != nil && !c.watchdog.armed {
		c.watchdog.armed = true
		// Silence accumulates across calls that end early by their own deadline.
		if c.received.Swap(false) {
			c.watchdog.silentTicks, c.watchdog.wasSilent = 0, false
		}
		time.AfterFunc(watchdogInterval, c.checkLiveness)
	}
}

func (c *Conn) checkLiveness() {
	if c.advanceWatchdog() {
		silentPeers.Inc()
		c.watchdog.socket.SetResetOnClose(true) // The queued output must not arrive after the fault has ended.
		c.closeWithCause(errSilentPeer)
	}
}

func (c *Conn) advanceWatchdog() (failed bool) {
	c.mutex.Lock()
	defer c.flushAndUnlock()
	isInUse := len(c.outgoing)+c.watchdog.streamCount > 0
	if c.closed || !isInUse && !c.watchdog.expectsTraffic {
		c.watchdog.armed = false
		return false
	}
	// Unread bytes mean that this process is slow, not the peer.
	received := c.received.Swap(false) || c.watchdog.socket.HasUnreadBytes()
	w := c.watchdog
	w.expectsTraffic, w.hasReceivedSinceMessage = w.expectsTraffic && !received, received
	// The peer's Raft heartbeats are less than two intervals apart, and make a ping unnecessary.
	isExempted := !received && !isInUse && !w.wasSilent
	// The peer cannot answer frames whose writer has had no processor for the whole interval.
	isExempted = isExempted || !received && c.hasOldQueue && !c.isInWrite.Load()
	w.wasSilent = !received
	// A TLS 1.3 client is done before its server, whose last step may wait for a processor.
	if !isExempted && w.recordTick(received) && (c.hasPreamble.Load() || w.silentTicks >= maxHandshakeTicks) {
		return true
	}
	// TCP retransmits a ping, so further ones only reveal its loss sooner, and add to the load of a slow peer.
	if !received && !isExempted && w.silentTicks%2 == 1 {
		_ = c.enqueueLocked(frameHeader{kind: kindPing}, nil) // A frame without a body always encodes.
	}
	c.hasOldQueue = c.queue != nil
	time.AfterFunc(watchdogInterval, c.checkLiveness)
	return false
}
