package placement

import (
	"time"

	"gitfleet/internal/cluster/placement/plan"
)

const (
	joinPausePerNode = 200 * time.Millisecond
	maxJoinPause     = 10 * time.Second
)

// isJoinWaveRunning reports whether further nodes are likely to join. Balancing waits for a pause of the joins, so that the
// other nodes do not serve joins and moves at once, and no replica moves twice. The pause grows with the number of empty
// nodes in current. A new leader does not know lastJoinTime, and passes the start of its term.
func isJoinWaveRunning(current *plan.Map, lastJoinTime, now time.Time) bool {
	pause := now.Sub(lastJoinTime)
	if pause >= maxJoinPause {
		return false
	}
	replicaCounts := current.CountReplicas()
	for index := range current.Nodes {
		if node := &current.Nodes[index]; node.IsEligible() && replicaCounts[node.ID] == 0 {
			pause -= joinPausePerNode
		}
	}
	return pause < 0
}
