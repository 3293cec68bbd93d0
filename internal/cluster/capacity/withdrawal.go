package capacity

import (
	"slices"
	"time"
)

// A node that is much slower than its peers withdraws: it asks load balancers and proxies to avoid it. That costs
// nothing and is undone as quickly, so it needs far less evidence than the transfer of leaderships, and precedes it.
// See journal/design/withdrawal.md.

const (
	checksPerStep = 4
	checkInterval = stepInterval / checksPerStep
	// A node is overloaded after minSlowChecks successive delays above baseOverloadDelay plus peerDelayFactor times the median of its peers.
	minSlowChecks     = 3
	baseOverloadDelay = 10 * time.Millisecond
	// It is degraded while its median delay and its latest one exceed both minDegradedDelay and degradedFactor times that of its peers.
	minDegradedDelay = 5 * time.Millisecond
	degradedFactor   = 2.5
	// At most one in nodesPerWithdrawal of a node and its peers is withdrawn or silent. Degraded nodes leave half of that to overloaded ones.
	nodesPerWithdrawal = 3

	// A node returns after minRecoveredChecks in which its delay exceeds that of its peers, which serve its clients, by at most recoveryMargin.
	minRecoveredChecks = 8
	recoveryMargin     = time.Millisecond
	// Not every cause shows without clients. So a withdrawal within relapseChecks of the previous one lasts at least holdFactor times as long.
	relapseChecks = 64
	holdFactor    = 4

	// So that a rolling update proceeds, a withdrawal ends after maxWithdrawalChecks in any case, and the node stays ready for
	// minReadyChecks. longReadyChecks outlasts the minReadySeconds of deploy/kubernetes.yaml. A node that has not been ready for
	// that long within maxOverloadedChecks or maxDegradedChecks starts no withdrawal for that reason until it has.
	maxWithdrawalChecks = 512
	minReadyChecks      = 8
	longReadyChecks     = 240
	maxOverloadedChecks = 4096
	maxDegradedChecks   = 1024
)

// withdrawal describes the current or the last one. report.IsWithdrawn tells which.
type withdrawal struct {
	check, startCheck, endCheck, holdChecks int
	// delays are those of the last checks.
	delays [minSlowChecks]time.Duration
	// slowCount and recoveredCount count the successive checks that speak for a withdrawal, and for its end.
	slowCount, recoveredCount int
	// longReadyCheck is the last check at which the node had been ready for longReadyChecks.
	longReadyCheck int
	// worstDelay is the highest delay that has lasted for minSlowChecks during the withdrawal.
	worstDelay time.Duration
}

// runCheck takes the mean delay of the last checkInterval, and a report for each peer.
func (p *policy) runCheck(delay time.Duration, peers []report) {
	w := &p.withdrawal
	w.check++
	w.delays[w.check%minSlowChecks], p.own.Delay = delay, max(delay, p.medianDelay)
	lasting, peerDelay := slices.Min(w.delays[:]), findServingDelay(peers, reportLifetime)
	w.slowCount = extendStreak(w.slowCount, p.isLoaded && isOverloaded(delay, peerDelay))
	if !p.own.IsWithdrawn {
		if w.check-w.endCheck >= longReadyChecks {
			w.longReadyCheck = w.check
		}
		if p.needsReliefFromOverload(lasting, peerDelay, peers) || p.needsReliefFromDegradation(delay, peerDelay, peers) {
			p.own.IsWithdrawn = true
			w.start(max(lasting, p.medianDelay))
		}
		return
	}
	length := w.check - w.startCheck
	w.worstDelay = max(w.worstDelay, lasting)
	hasRecovered := length > w.holdChecks && w.slowCount == 0 && p.medianDelay <= peerDelay+recoveryMargin
	w.recoveredCount = extendStreak(w.recoveredCount, hasRecovered || !p.isLoaded || peerDelay > w.worstDelay/2)
	if w.recoveredCount >= minRecoveredChecks || length >= maxWithdrawalChecks || !isWithinQuota(peers, nodesPerWithdrawal, func(report) bool { return false }) {
		p.own.IsWithdrawn, w.endCheck = false, w.check
	}
}

// needsReliefFromOverload takes the lowest delay of the last minSlowChecks.
func (p *policy) needsReliefFromOverload(lasting, peerDelay time.Duration, peers []report) bool {
	w := &p.withdrawal
	// Two nodes can decide before they hear of each other's decision, but each knows the other's delay by then.
	precedesThisNode := func(peer report) bool { return peer.Node < p.own.Node && isOverloaded(peer.Delay, peerDelay) }
	// When all nodes become slow together, only the reports that followed this node's first slow check show it.
	return w.slowCount >= minSlowChecks && w.mayStart(maxOverloadedChecks) && isWithinQuota(peers, nodesPerWithdrawal, precedesThisNode) &&
		isOverloaded(lasting, findServingDelay(peers, time.Duration(w.slowCount-1)*checkInterval))
}

// needsReliefFromDegradation finds a machine that keeps up but often stalls, as when its host withholds CPU time.
func (p *policy) needsReliefFromDegradation(delay, peerDelay time.Duration, peers []report) bool {
	isSlower := func(peer report) bool { return peer.Delay >= p.medianDelay }
	return p.isLoaded && min(delay, p.medianDelay) > max(minDegradedDelay, time.Duration(degradedFactor*float64(peerDelay))) &&
		p.withdrawal.mayStart(maxDegradedChecks) && isWithinQuota(peers, 2*nodesPerWithdrawal, isSlower)
}

func (w *withdrawal) mayStart(maxChecksSinceLongReady int) bool {
	return w.check-w.endCheck >= minReadyChecks && w.check-w.longReadyCheck < maxChecksSinceLongReady
}

func (w *withdrawal) start(delay time.Duration) {
	if w.holdChecks = 0; w.check-w.endCheck < relapseChecks {
		w.holdChecks = holdFactor * (w.endCheck - w.startCheck)
	}
	w.startCheck, w.worstDelay, w.recoveredCount = w.check, delay, 0
}

func extendStreak(count int, isExtended bool) int {
	if isExtended {
		return count + 1
	}
	return 0
}

// isWithinQuota reports whether at most one in nodesPerAbsence nodes is absent if this one and those with mayWithdraw are.
func isWithinQuota(peers []report, nodesPerAbsence int, mayWithdraw func(report) bool) bool {
	absentCount := 1
	for _, peer := range peers {
		if peer.IsWithdrawn || peer.Delay == unknownDelay || mayWithdraw(peer) {
			absentCount++
		}
	}
	return absentCount*nodesPerAbsence <= len(peers)+1
}

func isOverloaded(delay, peerDelay time.Duration) bool {
	return delay > baseOverloadDelay+peerDelayFactor*peerDelay
}

// findServingDelay returns the median delay of peers. One that is withdrawn, or whose report is older than maxAge, counts
// as slow, so each withdrawal makes the next one less likely.
func findServingDelay(peers []report, maxAge time.Duration) time.Duration {
	delays := make([]time.Duration, len(peers))
	for index, peer := range peers {
		if delays[index] = peer.Delay; peer.IsWithdrawn || peer.age > maxAge {
			delays[index] = unknownDelay
		}
	}
	return findMedian(delays)
}
