package core

// The flags of messageHeartbeat.
const (
	heartbeatUnhealthy = 1 << iota
	heartbeatSlowLog
	// heartbeatOmitsNext is sent from cluster version 3; see canOmitHeartbeat.
	heartbeatOmitsNext
)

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
func (n *Node) isLogStalled() bool { return n.now-n.lastSyncTick >= stallTimeoutTicks }

func (n *Node) isLogSlow() bool { return n.now-n.lastSlowSyncTick < slowLogTicks }

func (n *Node) isHealthy() bool { return !n.isDeclaredUnhealthy && !n.isLogStalled() }

func (n *Node) isTransferringLeaderships() bool { return n.leadershipTransferTick != 0 }

func (n *Node) canLead() bool { return n.isHealthy() && !n.isTransferringLeaderships() }

// isLost reports whether p has been silent or unhealthy for lossTimeoutTicks.
func (n *Node) isLost(p *peer) bool {
	return n.now-p.lastHeardTick >= lossTimeoutTicks || p.isUnhealthy && n.now-p.lastHealthyTick >= lossTimeoutTicks
}
