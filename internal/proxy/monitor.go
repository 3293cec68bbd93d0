package proxy

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"gitfleet/internal/support/wait"
)

const (
	// A node is probed every monitorInterval while a request has waited for it that long.
	monitorInterval = 500 * time.Millisecond
	// A node that sends nothing for probeTimeout after a probe is paused or cut off.
	probeTimeout = 2 * time.Second
	// Every pollInterval the proxy probes a connected node and the unready or withdrawn ones, and surveys a seed and another peer.
	pollInterval      = 5 * time.Second
	streamIdleTimeout = time.Minute
	linkIdleTimeout   = 5 * time.Minute
	maxInitialDials   = 8
)

// runMonitor connects to the first seeds, and then closes the connections that have failed or are unused.
func (p *pool) runMonitor() {
	p.dialFirstSeeds()
	for tick := 1; wait.Sleep(p.ctx, monitorInterval); tick++ {
		p.checkLinks(tick%int(pollInterval/monitorInterval) == 0)
	}
}

func (p *pool) dialFirstSeeds() {
	defer close(p.started)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, index := range rand.Perm(len(p.seeds))[:min(len(p.seeds), maxInitialDials)] {
		p.startDial(p.seeds[index])
	}
	for p.dialCount > 0 {
		p.waitForDial(context.Background())
	}
}

func (p *pool) checkLinks(isPoll bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var polled *link
	if isPoll {
		polled = p.findLink((*link).isUsable)
		if seed := p.seeds[rand.N(len(p.seeds))]; !seed.isConnected() && len(p.links)+p.dialCount < maxLinkCount {
			p.startDial(seed)
		}
	}
	p.surveyPeers(isPoll)
	// The feeds of a node end with its ban.
	pinned := p.pin.getCluster()
	hasNewRecovery := pinned != p.checkedPin && pinned.RecoveryID != ""
	p.checkedPin = pinned
	p.links = slices.DeleteFunc(p.links, func(l *link) bool {
		activity := l.GetActivity(streamIdleTimeout)
		if activity.RunningCount == 0 && !l.isUsable() {
			if l.peer.link == l {
				l.peer.link = nil
			}
			p.tasks.Go(l.Close)
			return true
		}
		if activity.IdleTime > linkIdleTimeout && !l.peer.isSeed {
			l.isRetired.Store(true)
		}
		if activity.LongestWait >= monitorInterval || l == polled || hasNewRecovery || isPoll && (!l.isReady.Load() || l.isWithdrawn.Load()) {
			p.startProbe(l)
		}
		return false
	})
}

// startProbe closes l if its node is silent or banned, so that its requests move to another. The caller holds mutex.
func (p *pool) startProbe(l *link) {
	if p.ctx.Err() != nil || l.isProbing.Swap(true) {
		return
	}
	p.tasks.Go(func() {
		defer l.isProbing.Store(false)
		if !l.IsOpen() { // A stopping node finishes its requests, but accepts no probe. The keepalive of gRPC covers it.
			return
		}
		ctx, cancel := context.WithTimeout(p.ctx, probeTimeout)
		defer cancel()
		receivedBytes := l.GetReceivedBytes()
		status, err := p.probeNode(ctx, l.Conn)
		switch {
		case err == nil:
			p.mutex.Lock()
			p.recordPeers(status)
			p.mutex.Unlock()
			l.isWithdrawn.Store(status.IsWithdrawn)
			if wasReady := l.isReady.Swap(status.IsReady); wasReady && !status.IsReady {
				l.CancelMovable() // A node that is cut off from its peers would fail them much later.
			}
		case errors.Is(err, errForeignNode), errors.Is(ctx.Err(), context.DeadlineExceeded) && l.GetReceivedBytes() == receivedBytes:
			slog.Warn("closing the connection to a node", "url", l.nodeURL, "error", err)
			l.Close()
		}
	})
}

// suspectLink follows a failure of a request on l.
func (p *pool) suspectLink(l *link) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.startProbe(l)
}
