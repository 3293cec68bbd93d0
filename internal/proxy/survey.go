package proxy

import (
	"context"
	"slices"
	"time"

	"gitfleet/internal/proxy/tunnel"
)

// A banned node does not know of its ban, so a proxy learns of a forced recovery only from a survivor. It therefore
// surveys every peer in turn, whether or not a request needs it. A banned node hears from no survivor, so the
// members that a node reports as silent come first. See journal/bugs/proxy-missed-recovery.md.

const (
	// Each monitorInterval, up to maxUrgentSurveyCount peers that may be survivors are surveyed.
	maxUrgentSurveyCount = 4
	// minSurveyInterval separates the connections that survey one peer.
	minSurveyInterval = time.Second
	// silenceTimeout is for how long a peer counts as silent after a node has last reported that.
	silenceTimeout = time.Minute
)

// recordPeers adds the peers that status names. The caller holds mutex.
func (p *pool) recordPeers(status *tunnel.NodeStatus) (live, silent []*peer) {
	for _, peerURL := range status.PeerURLs {
		if named := p.addPeer(peerURL); named != nil {
			live = append(live, named)
		}
	}
	for _, peerURL := range status.SilentURLs {
		if named := p.addPeer(peerURL); named != nil {
			named.silentUntil, silent = time.Now().Add(silenceTimeout), append(silent, named)
		}
	}
	return live, silent
}

// surveyPeers runs every monitorInterval. The caller holds mutex.
func (p *pool) surveyPeers(isPoll bool) {
	if isPoll {
		// A load balancer keeps the connections that it has made to banned nodes, but makes no new ones.
		for _, isSeed := range []bool{true, false} {
			if next := p.findNextSurvey(func(target *peer) bool { return target.isSeed == isSeed }); next != nil {
				p.startSurvey(next, isSeed)
			}
		}
	}
	now, hasReadyLink := time.Now(), p.findLink(func(l *link) bool { return l.isReady.Load() && l.isUsable() }) != nil
	isUrgent := func(target *peer) bool {
		if target.isConnected() {
			return target.surveyedAt.Before(now) && (now.Before(target.silentUntil) || !target.link.isReady.Load())
		}
		return now.Sub(target.surveyedAt) >= minSurveyInterval && (now.Before(target.silentUntil) || !hasReadyLink)
	}
	for range maxUrgentSurveyCount {
		next := p.findNextSurvey(isUrgent)
		if next == nil {
			return
		}
		p.startSurvey(next, false)
	}
}

// findNextSurvey returns the candidate with the oldest survey, or nil. The caller holds mutex.
func (p *pool) findNextSurvey(isCandidate func(*peer) bool) (next *peer) {
	for _, target := range p.peers {
		if !target.isSurveying && (next == nil || target.surveyedAt.Before(next.surveyedAt)) && isCandidate(target) {
			next = target
		}
	}
	return next
}

// startSurvey probes target, which advances the pin if it is a survivor. The caller holds mutex.
func (p *pool) startSurvey(target *peer, needsNewConnection bool) {
	if target.isSurveying || p.ctx.Err() != nil {
		return
	}
	if target.surveyedAt = time.Now(); target.isConnected() && !needsNewConnection {
		p.startProbe(target.link)
		return
	}
	target.isSurveying = true
	ctx, cancel := context.WithTimeout(p.ctx, target.dialTimeout)
	p.tasks.Go(func() {
		defer cancel()
		conn, status, err := p.connectNode(ctx, target)
		if err == nil {
			conn.Close()
		}
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if err == nil {
			p.recordPeers(status)
		}
		target.isSurveying, target.isSurveyed = false, true
		p.announceDialEnd()
	})
}

// surveyNewPeers precedes the first request to the node of status, which may be banned. It waits for the first survey
// of the peers that the node reports as silent. If the proxy has no connection, it also waits for the live ones,
// because the node may have just started with an old map.
func (p *pool) surveyNewPeers(status *tunnel.NodeStatus) {
	ctx, cancel := context.WithTimeout(p.ctx, probeTimeout)
	defer cancel()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	live, awaited := p.recordPeers(status)
	if p.findLink((*link).isUsable) == nil {
		awaited = append(awaited, live...)
	}
	awaited = slices.DeleteFunc(awaited, func(target *peer) bool {
		return target.isSeed || target.isConnected() || target.isSurveyed // dialFirstSeeds waits for the seeds.
	})
	for _, target := range awaited {
		p.startSurvey(target, true)
	}
	for ctx.Err() == nil && slices.ContainsFunc(awaited, func(target *peer) bool { return target.isSurveying }) {
		p.waitForDial(ctx)
	}
}
