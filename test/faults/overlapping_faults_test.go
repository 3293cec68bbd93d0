package faults

import (
	"fmt"
	"net/http"
	"os"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/test/testcluster"
)

// The faults in this file overlap two failures, or follow one with an operator's mistake.

// breakTwoLinks cuts two links at different times, so the second may be a part of a relayed route.
func (h *harness) breakTwoLinks() {
	isFirstCut, isReset := h.drawBrokenLink()
	isSecondCut, _ := h.drawBrokenLink()
	h.network.setFault(isFirstCut, isReset)
	defer h.network.setPartition(nil)
	h.runLoadFor(0, 3*time.Second)
	h.network.setFault(func(from, to int) bool { return isFirstCut(from, to) || isSecondCut(from, to) }, isReset)
	h.runLoadFor(gracePeriod, gracePeriod+time.Second)
	h.checkLiveness()
	h.waitUntilHealthy()
}

// restartWithBrokenLink restarts an end of a broken link, its relay or another node.
func (h *harness) restartWithBrokenLink() {
	h.network.setFault(h.drawBrokenLink())
	defer h.network.setPartition(nil)
	for range 2 {
		h.runLoadFor(0, 3*time.Second)
		if h.random.IntN(2) == 0 {
			h.restartGracefully()
		} else {
			h.restartAbruptly(h.pickNode(h.damaged))
		}
		h.checkLiveness()
		h.waitUntilHealthy()
	}
}

// restartAfterDemotion kills a node and starts it once it is a learner everywhere.
func (h *harness) restartAfterDemotion() *testcluster.Node {
	node := h.pickLostNode()
	node.Kill()
	h.waitForDemotion(node)
	h.runLoadFor(0, gracePeriod)
	h.startNodes(node)
	return node
}

// killAfterReturn loses a second node as soon as the cluster reports that the first one is back.
func (h *harness) killAfterReturn() {
	returned := h.restartAfterDemotion()
	lost := h.pickNode(returned)
	h.waitUntilHealthy()
	h.logf("  kill %s", lost.ID)
	lost.Kill()
	h.checkLiveness(lost)
	h.startNodes(lost)
}

// killAfterDiskHang loses a second node shortly after the disk of the first, demoted one has recovered.
func (h *harness) killAfterDiskHang() {
	stalled := h.pickLostNode()
	endStall := h.stallDisks(stalled)
	h.runLoadFor(5*time.Second, 5*time.Second)
	endStall()
	h.runLoadFor(3*time.Second, 3*time.Second)
	lost := h.pickNode(stalled)
	h.logf("  kill %s", lost.ID)
	lost.Kill()
	h.checkLiveness(lost)
	h.startNodes(lost)
}

// removeAfterReturn loses a second node while the first one is being promoted, and removes it.
func (h *harness) removeAfterReturn() {
	returned := h.restartAfterDemotion()
	lost := h.pickNode(returned)
	h.runLoadFor(0, time.Second)
	h.logf("  kill and remove %s", lost.ID)
	lost.Kill()
	h.removeNode(lost, h.pickNode(lost), true)
	h.checkLiveness(lost)
	h.waitForThreeCopies(lost)
	h.replaceBannedDisks(lost)
}

// removeNode repeats the request until gateway accepts it.
func (h *harness) removeNode(node, gateway *testcluster.Node, acceptsDataLoss bool) {
	start, path := time.Now(), fmt.Sprintf("/v1/cluster/nodes/%s?accept_data_loss=%t", node.ID, acceptsDataLoss)
	testcluster.WaitUntil(h.t, func() error { return gateway.TryCall(http.MethodDelete, path, nil, nil) })
	h.logf("  the removal took %.2f s", time.Since(start).Seconds())
}

// rollBackRemainingVoter gives one of two voters an empty disk, or one from before the demotion of
// the third. It then leaves the two replicas that lack the latest writes together.
func (h *harness) rollBackRemainingVoter() {
	h.emptyDamagedDisk()
	replicas := h.getReplicas(pickElement(h, h.load.ListPermanentNames()))
	h.random.Shuffle(len(replicas), func(i, j int) { replicas[i], replicas[j] = replicas[j], replicas[i] })
	current, restored, demoted := replicas[0], replicas[1], replicas[2]
	restored.Kill()
	backup := restored.CopyData()
	h.startNodes(restored)
	h.waitUntilHealthy()

	demoted.Kill()
	h.waitForDemotion(demoted)
	h.runLoadFor(0, time.Second)
	restored.Kill()
	isEmpty := h.random.IntN(2) == 0
	h.logf("  %s is demoted, and %s has a stale disk, empty %t", demoted.ID, restored.ID, isEmpty)
	if isEmpty {
		restored.RemoveData()
	} else {
		restored.RestoreData(backup)
	}
	require.NoError(h.t, os.RemoveAll(backup))
	h.network.setPartition(isolateNode(current.Index))
	h.startNodes(restored, demoted)
	h.runLoadFor(3*time.Second, gracePeriod)
	h.network.setPartition(nil)
}

// removeRunningNode removes a node that is only cut off, while another one may restart. The node
// then reaches its peers again, and later restarts as a new member.
func (h *harness) removeRunningNode() {
	removed := h.pickLostNode()
	h.network.setPartition(isolateNode(removed.Index))
	hasSecondFailure := h.random.IntN(2) == 0
	if hasSecondFailure {
		h.restartAbruptly(h.pickNode(removed))
	}
	h.removeNode(removed, h.pickNode(removed), hasSecondFailure)
	h.runLoadFor(0, 3*time.Second)
	h.network.setPartition(nil)
	h.checkLiveness(removed)
	h.waitForThreeCopies(removed)
	if hasSecondFailure {
		h.replaceBannedDisks(removed)
	} else {
		h.restartAbruptly(removed)
	}
}
