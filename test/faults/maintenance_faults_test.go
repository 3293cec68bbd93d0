package faults

import (
	"net/http"
	"time"
)

// killDuringMaintenance stops a node for longer than the grace period. A second failure then ends the deferral of the shards that they share.
func (h *harness) killDuringMaintenance() {
	node := h.pickNode()
	path := "/v1/cluster/nodes/" + node.ID + "/maintenance?duration_seconds="
	h.logf("  maintenance of %s", node.ID)
	h.callUntilAccepted(http.MethodPost, path+"3600")
	h.runLoadFor(0, time.Second)
	node.Kill()
	h.runLoadFor(gracePeriod+2*time.Second, gracePeriod+4*time.Second)
	h.checkLiveness(node)
	if other := h.pickNode(node); h.random.IntN(2) == 0 {
		h.logf("  kill %s", other.ID)
		other.Kill()
		h.holdFault()
		h.startNodes(other)
	}
	h.startNodes(node)
	h.callUntilAccepted(http.MethodPost, path+"0")
}
