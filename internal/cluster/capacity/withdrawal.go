package capacity

import "time"

// A node that has given up its leaderships, is still slow and refuses clients withdraws: it asks load
// balancers to avoid it. Only their traffic shows whether it has recovered, so a withdrawal ends by itself.

const (
	// A withdrawal lasts twice as long as the previous one, or minHoldSteps after twice maxWithdrawalSteps without one.
	maxWithdrawalSteps = 128
	// A node withdraws only while at most one in nodesPerWithdrawal of itself and its peers is silent or has a share below 1.
	// Every withdrawn node has had such a share for several steps, so two cannot decide unknown to each other.
	nodesPerWithdrawal = 3
)

// withdrawal is the current or the last one.
type withdrawal struct {
	isActive           bool
	endStep, stepCount int
	// maxPeerDelay is the median delay at which the peers are no better off than this node was.
	maxPeerDelay time.Duration
}

// updateWithdrawal precedes the change of the share. needsRelief is set if the node is slow and refuses clients.
func (p *policy) updateWithdrawal(needsRelief bool, peerDelay time.Duration, peers []report) {
	w, absentCount := &p.withdrawal, 1
	for _, peer := range peers {
		if peer.LeaderShare < 1 || peer.Delay == unknownDelay {
			absentCount++
		}
	}
	canPeersTakeOver := p.isLoaded && absentCount*nodesPerWithdrawal <= len(peers)+1
	switch {
	case w.isActive && (p.step >= w.endStep || !canPeersTakeOver || peerDelay > w.maxPeerDelay):
		w.isActive, w.endStep = false, p.step
	case !w.isActive && needsRelief && p.own.LeaderShare == 0 && canPeersTakeOver:
		if w.stepCount = min(2*w.stepCount, maxWithdrawalSteps); w.stepCount == 0 || p.step-w.endStep > 2*maxWithdrawalSteps {
			w.stepCount = minHoldSteps
		}
		w.isActive, w.endStep, w.maxPeerDelay = true, p.step+w.stepCount, p.medianDelay/2
	}
	if w.isActive {
		p.lastDecreaseStep = p.step // Clients return before leaderships.
	}
}
