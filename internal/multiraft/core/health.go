package core

// heartbeatUnhealthy is a flag of messageHeartbeat.
const heartbeatUnhealthy = 1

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

func (n *Node) isHealthy() bool { return !n.isDeclaredUnhealthy && !n.isLogStalled() }

func (n *Node) isHandingOver() bool { return n.handOverTick != 0 }

func (n *Node) canLead() bool { return n.isHealthy() && !n.isHandingOver() }

// isLost reports whether p has been silent or unhealthy for lossTimeoutTicks.
func (n *Node) isLost(p *peer) bool {
	return n.now-p.lastHeardTick >= lossTimeoutTicks || p.isUnhealthy && n.now-p.lastHealthyTick >= lossTimeoutTicks
}
