package core

import "gitfleet/internal/model"

// The flags of messageHeartbeat.
const (
	heartbeatUnhealthy = 1 << iota
	heartbeatSlowLog
	// heartbeatOmitsNext is sent from cluster version 3; see canOmitHeartbeat.
	heartbeatOmitsNext
	// heartbeatOmitsSleepers means that the batch lacks the claims and supports of sleeping replicas.
	heartbeatOmitsSleepers
)

// heartbeatDigestShift locates the digest in the flags. Releases before cluster version 5 ignore those bits.
const heartbeatDigestShift = 32

// A log counts as slow for slowLogTicks after a sync has taken slowSyncTicks.
const (
	slowSyncTicks = stallTimeoutTicks / 2
	slowLogTicks  = 100
)

func (n *Node) getHeartbeatFlags() uint64 {
	return encodeBool(!n.isHealthy())*heartbeatUnhealthy | encodeBool(n.isLogSlow())*heartbeatSlowLog |
		encodeBool(n.hasAnnouncedOmission)*heartbeatOmitsNext
}

// SetHealthy declares whether the node can serve. An unhealthy node transfers its leaderships and
// its peers treat it as lost, but it goes on voting and reporting as far as it can.
func (n *Node) SetHealthy(isHealthy bool) {
	if n.isDeclaredUnhealthy == isHealthy {
		n.isDeclaredUnhealthy = !isHealthy
		n.RequestHeartbeat()
	}
}

// isLogStalled reports whether the disk is hung, full or failing.
func (n *Node) isLogStalled() bool {
	return n.now-n.lastSyncTick >= max(stallTimeoutTicks, n.config.MinResignationTicks)
}

func (n *Node) isLogSlow() bool { return n.now-n.lastSlowSyncTick < slowLogTicks }

func (n *Node) isHealthy() bool { return !n.isDeclaredUnhealthy && !n.isLogStalled() }

func (n *Node) isTransferringLeaderships() bool { return n.leadershipTransferTick != 0 }

func (n *Node) canLead() bool {
	return n.isHealthy() && !n.isTransferringLeaderships() && !n.hasNetworkFault()
}

// handleLivenessReport records that reporter hears silent, unless this node can dial reporter.
func (n *Node) handleLivenessReport(reporter model.NodeID, silent *peer) {
	if n.config.Environment.CanDial(reporter) {
		n.lastDialFailureTick = 0
		return
	}
	silent.lastLivenessReportTick, silent.livenessReporter = n.now, reporter
	if n.isLive(silent.id) {
		return
	}
	if n.now-n.lastDialFailureTick >= lossTimeoutTicks {
		n.firstDialFailureTick = n.now
	}
	n.lastDialFailureTick = n.now
}

// hasNetworkFault reports whether this node has lost a running peer and cannot dial those that hear it.
// Its established connections may still give it quorums, but other nodes cannot forward requests to it.
func (n *Node) hasNetworkFault() bool {
	return n.now-n.lastDialFailureTick < lossTimeoutTicks && n.lastDialFailureTick-n.firstDialFailureTick >= networkFaultTicks
}

// isLost reports whether p has been silent or unhealthy for lossTimeoutTicks.
func (n *Node) isLost(p *peer) bool {
	return n.now-p.lastHeardTick >= lossTimeoutTicks || p.isUnhealthy && n.now-p.lastHealthyTick >= lossTimeoutTicks
}
