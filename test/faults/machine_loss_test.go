package faults

import (
	"slices"
	"syscall"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/test/testcluster"
)

// pickLostNode returns a replica of a busy repository. It first empties a corrupt disk, which
// would be a second loss.
func (h *harness) pickLostNode() *testcluster.Node {
	if h.damaged != nil {
		h.emptyDisk()
		h.waitUntilHealthy()
	}
	node := pickElement(h, h.getReplicas(pickElement(h, h.load.ListPermanentNames())))
	h.logf("  lose %s", node.ID)
	return node
}

// pickRestartedNodes returns one member other than lost, or all of them.
func (h *harness) pickRestartedNodes(lost *testcluster.Node) []*testcluster.Node {
	if h.random.IntN(2) == 0 {
		return []*testcluster.Node{h.pickNode(lost)}
	}
	return h.listMembersExcept(lost)
}

// stopAfterLoss sends SIGTERM to other nodes directly after a node was killed.
func (h *harness) stopAfterLoss() {
	lost := h.pickLostNode()
	restarted := h.pickRestartedNodes(lost)
	lost.Kill()
	h.logf("  stop %d nodes", len(restarted))
	for _, node := range restarted {
		node.SendSignal(syscall.SIGTERM)
	}
	for _, node := range restarted {
		require.NoError(h.t, node.WaitForExit())
	}
	h.startNodes(restarted...)
	h.checkLiveness(lost)
	h.waitForThreeCopies(lost)
	h.startNodes(lost)
}

// killAfterLoss kills other nodes as soon as a killed node has been demoted everywhere.
func (h *harness) killAfterLoss() {
	lost := h.pickLostNode()
	restarted := h.pickRestartedNodes(lost)
	lost.Kill()
	h.waitForStatusWithout(lost, func(status *api.Cluster) bool {
		return status.LeaderlessShards == 0 &&
			!slices.ContainsFunc(status.UnhealthyShards, func(shard api.UnhealthyShard) bool { return slices.Contains(shard.Voters, lost.ID) })
	})
	h.logf("  kill %d nodes", len(restarted))
	killNodes(restarted...)
	h.startNodes(restarted...)
	h.checkLiveness(lost)
	h.waitForThreeCopies(lost)
	h.startNodes(lost)
}

func killNodes(nodes ...*testcluster.Node) {
	for _, node := range nodes {
		node.SendSignal(syscall.SIGKILL)
	}
	for _, node := range nodes {
		node.Kill()
	}
}
