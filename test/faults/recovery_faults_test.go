package faults

import (
	"fmt"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/model"
	"gitfleet/test/testcluster"
)

// forceRecovery destroys the two replicas that alone acknowledged the writes of a busy shard, and
// recovers from the third. The shards with these three replicas lose exactly the writes of that period.
func (h *harness) forceRecovery() {
	if h.damaged != nil {
		h.emptyDisk()
	}
	// A member that is ready but not yet live would receive replicas after selectNamesOn.
	h.waitForStatus(func(status *api.Cluster) bool {
		return status.UnderReplicatedShards == 0 && status.Recovery.Balanced && !slices.ContainsFunc(status.Nodes, func(node api.Node) bool {
			return node.State != api.NodeLive && slices.Contains(h.members, h.cluster.GetNode(node.ID))
		})
	})
	replicas := h.getReplicas(pickElement(h, h.load.ListPermanentNames()))
	h.random.Shuffle(len(replicas), func(i, j int) { replicas[i], replicas[j] = replicas[j], replicas[i] })
	survivor, lost := replicas[0], replicas[1:]
	rollback, err := h.load.BeginRollback(h.t.Context(), h.selectNamesOn(replicas), func() {
		h.runLoadFor(time.Second, time.Second) // The status counts entries that are one heartbeat old.
		h.waitUntilHealthy()
		survivor.Kill()
	})
	require.NoError(h.t, err)
	rollback.CreateForks()
	h.runLoadFor(500*time.Millisecond, 1500*time.Millisecond)

	// In the interval, the third replica of every other shard of both nodes catches up.
	h.logf("  lose %s and %s, keep the old disk of %s", lost[0].ID, lost[1].ID, survivor.ID)
	lost[0].Kill()
	h.runLoadFor(3*time.Second, 3*time.Second)
	lost[1].Kill()
	rollback.EndPeriod()
	h.startNodes(survivor)
	h.logf("  force-recover: %+v", survivor.ForceRecover(lost...))
	h.replaceBannedDisks(lost...)
	rollback.DeleteParents()
	h.runLoadFor(2*time.Second, 2*time.Second)
	h.waitUntilHealthy()
	h.killAllNodes() // Caches would hide a broken fork.
}

// selectNamesOn returns the test for a name whose shard has exactly the given replicas.
func (h *harness) selectNamesOn(replicas []*testcluster.Node) func(name string) bool {
	node := replicas[0]
	shardCount, isSelected := node.GetStatus().ShardCount, map[model.ShardID]bool{}
	for suffix := 0; len(isSelected) < shardCount; suffix++ {
		name := fmt.Sprint("placement/probe-", suffix)
		shard := model.FindShard(name, shardCount)
		if _, isKnown := isSelected[shard]; !isKnown {
			holders := node.GetPlacement(node.CreateRepository(name).Name).Replicas
			isSelected[shard] = !slices.ContainsFunc(replicas, func(replica *testcluster.Node) bool { return !slices.Contains(holders, replica.ID) })
			node.DeleteRepository(name)
		}
	}
	return func(name string) bool { return isSelected[model.FindShard(name, shardCount)] }
}

// replaceBannedDisks starts nodes on their banned disks, beside the load, and then on empty ones.
func (h *harness) replaceBannedDisks(nodes ...*testcluster.Node) {
	for _, node := range nodes {
		if !node.IsRunning() {
			node.Start()
		}
	}
	for _, node := range nodes {
		node.WaitUntilBanned()
		node.Kill()
		node.RemoveData()
	}
	h.startNodes(nodes...)
}
