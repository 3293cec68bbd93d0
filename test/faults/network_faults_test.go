package faults

import (
	"sync"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/test/testcluster"
)

func (h *harness) isolateOwner() {
	h.measureFailover("cut-off", func(owner *testcluster.Node) { h.network.setPartition(isolateNode(owner.Index)) })
	h.holdFault()
	h.network.setPartition(nil)
}

// cutOffNode requires a node that reaches no other to become unready, and to blame no other node.
func (h *harness) cutOffNode() {
	node := h.pickNode()
	h.network.setPartition(isolateNode(node.Index))
	defer h.network.setPartition(nil)
	h.waitUntilUnready(node)
	status := node.GetStatus()
	require.Zero(h.t, status.LeaderlessShards)
	require.Equal(h.t, status.ShardCount+1, status.UnknownShards)
	for _, listed := range status.Nodes {
		require.Equal(h.t, listed.ID != node.ID, listed.State == api.NodeUnknown, "node %+v", listed)
	}
}

// resumeDeposedOwner resumes a paused owner that cannot learn of its successor, and that has
// requests waiting which started after the successor's first writes.
func (h *harness) resumeDeposedOwner() {
	owner := h.measureFailover("pause", func(owner *testcluster.Node) {
		owner.Pause()
		h.network.setPartition(isolateNode(owner.Index))
	})
	h.runLoadFor(time.Second, 3*time.Second)
	owner.Resume()
	h.runLoadFor(time.Second, 2*time.Second)
	h.network.setPartition(nil)
}

func (h *harness) holdPartition(isCut partition) {
	h.network.setPartition(isCut)
	h.holdFault()
	h.network.setPartition(nil)
}

func (h *harness) splitCluster() {
	first := h.pickNode()
	second := h.pickNode(first)
	h.logf("  the minority is %s and %s", first.ID, second.ID)
	isMinority := func(index int) bool { return index == first.Index || index == second.Index }
	h.holdPartition(func(from, to int) bool { return isMinority(from) != isMinority(to) })
}

func (h *harness) cutOneDirection() {
	node, isOutbound := h.pickNode(), h.random.IntN(2) == 0
	h.logf("  node %s, outbound %t", node.ID, isOutbound)
	h.holdPartition(func(from, to int) bool { return isOutbound && from == node.Index || !isOutbound && to == node.Index })
}

// cutOneLink separates an owner from one follower. Both reach every other node.
func (h *harness) cutOneLink() {
	replicas := h.getReplicas(pickElement(h, h.load.ListPermanentNames()))
	h.holdPartition(func(from, to int) bool {
		return isolateNode(replicas[0].Index)(from, to) && isolateNode(replicas[1].Index)(from, to)
	})
}

// dropResponses lets an owner commit a push whose response does not reach the gateway. The
// link stays cut for longer than the transport's timeout, so the gateway must resolve the attempt.
func (h *harness) dropResponses() {
	name := pickElement(h, h.load.ListPermanentNames())
	replicas := h.getReplicas(name)
	gateway := h.pickNode(replicas...)
	var healing sync.WaitGroup
	defer healing.Wait()
	require.NoError(h.t, h.load.SendPush(h.t.Context(), name, gateway.URL, func() {
		h.network.setPartition(func(from, to int) bool { return from == replicas[0].Index && to == gateway.Index })
		healing.Go(func() {
			h.runLoadFor(2*time.Second, 4*time.Second)
			h.network.setPartition(nil)
		})
	}))
}

// cutRandomLinks cuts a changing third of the directed links.
func (h *harness) cutRandomLinks() {
	for range 4 {
		h.network.setPartition(h.drawPartition())
		h.runLoadFor(300*time.Millisecond, 2*time.Second)
	}
	h.network.setPartition(nil)
}

func (h *harness) drawPartition() partition {
	cut := map[[2]int]bool{}
	for _, from := range h.members {
		for _, to := range h.members {
			cut[[2]int{from.Index, to.Index}] = h.random.IntN(3) == 0
		}
	}
	return func(from, to int) bool { return cut[[2]int{from, to}] }
}

// combineFaults kills and pauses nodes across changing partitions while an empty one catches up.
// It outlasts the time for which a gateway holds a request, so clients receive 503 and 504.
func (h *harness) combineFaults() {
	h.emptyDisk()
	paused := h.pickNode()
	h.runLoadFor(0, 500*time.Millisecond)
	paused.Pause()
	for range 6 {
		h.network.setPartition(h.drawPartition())
		h.restartAbruptly(h.pickNode(paused))
		h.runLoadFor(time.Second, 3*time.Second)
	}
	paused.Resume()
	h.network.setPartition(nil)
}
