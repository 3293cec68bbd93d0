package faults

import (
	"time"

	"gitfleet/test/testcluster"
)

func (h *harness) isolateOwner() {
	h.measureFailover("cut-off", func(owner *testcluster.Node) { h.network.setPartition(isolateNode(owner.Index)) })
	h.holdFault()
	h.network.setPartition(nil)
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

// cutRandomLinks cuts a changing third of the directed links.
func (h *harness) cutRandomLinks() {
	for range 4 {
		cut := map[[2]int]bool{}
		for _, from := range h.members {
			for _, to := range h.members {
				cut[[2]int{from.Index, to.Index}] = h.random.IntN(3) == 0
			}
		}
		h.network.setPartition(func(from, to int) bool { return cut[[2]int{from, to}] })
		h.runLoadFor(300*time.Millisecond, 2*time.Second)
	}
	h.network.setPartition(nil)
}
