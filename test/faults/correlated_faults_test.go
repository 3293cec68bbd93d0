package faults

import (
	"net/http"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/support/failpoint"
	"gitfleet/test/testcluster"
)

// The faults in this file affect all nodes, or half of them, at once. The reaction to them must not
// take further nodes out of service, and the cluster must recover without an operator.

// requireRecovery follows the end of a fault. It waits for three copies of every shard, and for a
// push to each permanent repository.
func (h *harness) requireRecovery() {
	h.t.Helper()
	start := time.Now()
	h.waitUntilHealthy()
	for _, name := range h.load.ListPermanentNames() {
		require.NoError(h.t, h.load.WaitForPush(h.t.Context(), name, h.pickNode().URL))
	}
	h.logf("  recovered after %.2f s", time.Since(start).Seconds())
	require.Less(h.t, time.Since(start), *recoveryTimeout)
}

// requireReadinessDuringFault leaves the present fault in force, and polls every member meanwhile.
// Each must be ready, except that a third may be withdrawn.
func (h *harness) requireReadinessDuringFault() {
	h.t.Helper()
	for start := time.Now(); time.Since(start) < *correlatedDuration; time.Sleep(250 * time.Millisecond) {
		var withdrawnIDs []string
		for _, node := range h.members {
			if response := node.Send(http.MethodGet, "/readyz", nil); isWithdrawal(response.StatusCode, response.Body) {
				withdrawnIDs = append(withdrawnIDs, node.ID)
			} else {
				require.Equal(h.t, http.StatusOK, response.StatusCode, "node %s: %s", node.ID, response.Body)
			}
		}
		require.LessOrEqual(h.t, 3*len(withdrawnIDs), len(h.members), "withdrawn nodes: %v", withdrawnIDs)
	}
}

// failAllDials resets every new connection between nodes. Established ones keep working.
func (h *harness) failAllDials() { h.holdDialFault(func() bool { return false }) }

// delayAllDials delays every new connection, by less or more than the timeout of a handshake.
func (h *harness) delayAllDials() {
	delay := pickElement(h, []time.Duration{time.Second, 3 * time.Second, 7 * time.Second})
	h.logf("  delay %s", delay)
	h.holdDialFault(func() bool {
		time.Sleep(delay)
		return true
	})
}

func (h *harness) holdDialFault(admitConnection func() bool) {
	h.network.admitConnection.Store(&admitConnection)
	h.requireReadinessDuringFault()
	for _, name := range h.load.ListPermanentNames() {
		for _, node := range h.members {
			node.Call(http.MethodGet, "/v1/repos/"+name, nil, nil)
		}
	}
	h.network.admitConnection.Store(nil)
	h.requireRecovery()
}

// stallDisks blocks the syncs and the disk probes of nodes until the returned function is called.
func (h *harness) stallDisks(nodes ...*testcluster.Node) (endStall func()) {
	undoSteps := []func(){h.startSyncDelay("600s", nodes...)}
	for _, node := range nodes {
		undoSteps = append(undoSteps, h.setFailpoint(node, failpoint.DiskProbe))
	}
	return func() {
		for _, undo := range undoSteps {
			undo()
		}
	}
}

func (h *harness) stallAllDisks() {
	endStall := h.stallDisks(h.members...)
	h.requireReadinessDuringFault()
	endStall()
	h.requireRecovery()
}

func (h *harness) pauseAllNodes() {
	for _, node := range h.members {
		node.Pause()
	}
	h.runLoadFor(time.Second, *correlatedDuration)
	for _, index := range h.random.Perm(len(h.members)) {
		h.runLoadFor(0, 500*time.Millisecond)
		h.members[index].Resume()
	}
	h.requireRecovery()
}

func (h *harness) restartHalf() {
	nodes := slices.Clone(h.members)
	h.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	nodes = nodes[:(len(nodes)+h.random.IntN(2))/2]
	for _, node := range nodes {
		h.logf("  kill %s", node.ID)
		node.Kill()
	}
	h.runLoadFor(0, *correlatedDuration)
	h.startNodes(nodes...)
	h.requireRecovery()
}
