package placement

import (
	"slices"
	"time"

	"gitfleet/internal/cluster/placement/plan"
	"gitfleet/internal/model"
)

const (
	joinPausePerNode = 200 * time.Millisecond
	maxJoinPause     = 10 * time.Second
)

// joinWave is the nodes that have joined since the cluster was balanced. They receive replicas for balance only during a pause of
// the joins, so that the other nodes do not serve joins and moves at once, and no replica moves twice.
type joinWave struct {
	nodes    map[model.NodeID]bool
	lastJoin time.Time
}

func (w *joinWave) isRunning(now time.Time) bool {
	return now.Sub(w.lastJoin) < min(time.Duration(len(w.nodes))*joinPausePerNode, maxJoinPause)
}

func (w *joinWave) addNode(node model.NodeID, now time.Time) {
	if w.nodes == nil {
		w.nodes = map[model.NodeID]bool{}
	}
	w.nodes[node], w.lastJoin = true, now
}

// limitNodes returns a copy of current for the planner, in which the wave's nodes receive a replica only as a last resort.
func (w *joinWave) limitNodes(current *plan.Map) *plan.Map {
	limited := *current
	limited.Nodes = slices.Clone(current.Nodes)
	for index := range limited.Nodes {
		if node := &limited.Nodes[index]; w.nodes[node.ID] {
			node.Space = max(node.Space, plan.Limited)
		}
	}
	return &limited
}
