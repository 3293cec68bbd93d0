package faults

import (
	"fmt"
	"net/http"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"gitfleet/api"
	"gitfleet/test/faults/checker"
	"gitfleet/test/testcluster"
)

// pickLostNode returns a replica of a busy repository. It first empties a corrupt disk, which
// would be a second loss.
func (h *harness) pickLostNode() *testcluster.Node {
	h.emptyDamagedDisk()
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
	h.waitForDemotion(lost)
	h.logf("  kill %d nodes", len(restarted))
	killNodes(restarted...)
	h.startNodes(restarted...)
	h.checkLiveness(lost)
	h.waitForThreeCopies(lost)
	h.startNodes(lost)
}

func (h *harness) waitForDemotion(lost *testcluster.Node) {
	h.waitForStatusWithout(lost, func(status *api.Cluster) bool {
		return status.LeaderlessShards+status.UnknownShards == 0 &&
			!slices.ContainsFunc(status.UnhealthyShards, func(shard api.UnhealthyShard) bool { return slices.Contains(shard.Voters, lost.ID) })
	})
}

func killNodes(nodes ...*testcluster.Node) {
	for _, node := range nodes {
		node.SendSignal(syscall.SIGKILL)
	}
	for _, node := range nodes {
		node.Kill()
	}
}

// removeAfterLoss kills other nodes together with the lost one, which one request then removes.
// That request accepts data loss, but no other disk is stale, so none may occur. The node later returns as a new member.
func (h *harness) removeAfterLoss() {
	lost := h.pickLostNode()
	restarted := h.pickRestartedNodes(lost)
	h.logf("  kill %d more nodes", len(restarted))
	killNodes(append(restarted, lost)...)
	h.startNodes(restarted...)
	testcluster.WaitUntil(h.t, func() error { return restarted[0].TryCall(http.MethodGet, "/healthz", nil, nil) })
	start := time.Now()
	restarted[0].Call(http.MethodDelete, "/v1/cluster/nodes/"+lost.ID+"?accept_data_loss=true", nil, nil)
	h.logf("  the removal took %.2f s", time.Since(start).Seconds())
	h.checkLiveness(lost)
	h.waitForThreeCopies(lost)
	h.replaceBannedDisks(lost)
}

// TestLostShardIsRecreated is not among the faults, because it loses acknowledged writes. A new
// workload checks the promises after the recovery, while the three machines are still gone.
func TestLostShardIsRecreated(t *testing.T) {
	h := startHarness(t, *seed)
	h.runLoadFor(2*time.Second, 2*time.Second)
	survivor := h.cluster.GetNode(h.cluster.WaitUntilBalanced().PlacementLeader)
	var name string
	var lost []*testcluster.Node
	for index := 0; lost == nil || slices.Contains(lost, survivor); index++ {
		name = survivor.CreateRepository(fmt.Sprint("lost/probe-", index)).Name
		lost = h.getReplicas(name)
	}
	killNodes(lost...)
	h.members = h.listMembersExcept(lost...)
	require.NoError(t, h.load.SetURLs(h.listURLs()))

	lostShards := survivor.ForceRecover(lost...).LostShards
	testcluster.WaitUntil(t, func() error {
		var removals errgroup.Group // Each waits until no other lost node may have the lost shard.
		for _, node := range lost {
			removals.Go(func() error {
				return survivor.TryCall(http.MethodDelete, "/v1/cluster/nodes/"+node.ID+"?accept_data_loss=true", nil, nil)
			})
		}
		return removals.Wait()
	})
	for _, shard := range lostShards {
		testcluster.WaitUntil(t, func() error {
			return survivor.TryCall(http.MethodPost, fmt.Sprintf("/v1/cluster/shards/%d/recreate", shard), nil, nil)
		})
	}
	h.stopLoad()
	h.members = append(h.members, h.cluster.AddNode())
	h.registerProcesses()
	survivor.CreateRepository(name)

	h.startLoad(*seed + 1)
	h.runLoadFor(2*time.Second, 2*time.Second)
	h.checkLiveness()
	if violations := h.checkHistory(); len(violations) > 0 {
		t.Error(checker.SummarizeViolations(violations))
	}
}
