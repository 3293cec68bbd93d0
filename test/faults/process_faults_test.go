package faults

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/test/testcluster"
)

func (h *harness) killOwner() {
	owner := h.measureFailover("kill", (*testcluster.Node).Kill)
	h.holdFault()
	h.startNodes(owner)
}

func (h *harness) pauseOwner() {
	owner := h.measureFailover("pause", (*testcluster.Node).Pause)
	h.holdFault()
	owner.Resume()
}

func (h *harness) killAllNodes() {
	h.cluster.KillAll()
	for _, index := range h.random.Perm(len(h.members)) {
		h.runLoadFor(0, 300*time.Millisecond)
		h.startNodes(h.members[index])
	}
}

// killRepeatedly kills nodes while others are still recovering.
func (h *harness) killRepeatedly() {
	for range 5 {
		h.restartAbruptly(h.pickNode())
		h.runLoadFor(0, time.Second)
	}
}

func (h *harness) restartAbruptly(node *testcluster.Node) {
	h.logf("  kill %s", node.ID)
	node.Kill()
	h.runLoadFor(0, time.Second)
	h.startNodes(node)
}

// killDuringRepair kills a second node while the replicas of a dead one are being replaced.
func (h *harness) killDuringRepair() {
	dead := h.measureFailover("kill", (*testcluster.Node).Kill)
	h.runLoadFor(gracePeriod, gracePeriod+time.Second)
	h.restartAbruptly(h.pickNode(dead))
	h.runLoadFor(0, 2*time.Second)
	h.startNodes(dead)
}

func (h *harness) overloadGateway() {
	refusedCount, err := h.load.SendBursts(h.t.Context(), h.pickNode(h.damaged).URL)
	require.NoError(h.t, err)
	h.logf("  %d pushes were refused", refusedCount)
}

func (h *harness) restartGracefully() {
	node := h.pickNode(h.damaged)
	h.logf("  stop %s", node.ID)
	node.Stop()
	h.startNodes(node)
}

// interruptHugePush kills the gateway, a replica or the owner's workers at a random step of a push.
func (h *harness) interruptHugePush() {
	gateway := h.pickNode()
	name, push, err := h.load.PrepareHugePush(h.t.Context(), gateway.URL)
	require.NoError(h.t, err)
	replicas := h.getReplicas(name)
	started, finished := make(chan struct{}), make(chan struct{})
	go func() {
		signalStart := sync.OnceFunc(func() { close(started) })
		push(signalStart)
		signalStart()
		close(finished)
	}()
	<-started
	h.runLoadFor(0, 400*time.Millisecond)
	if target := pickElement(h, []*testcluster.Node{gateway, replicas[0], replicas[0], replicas[1], nil}); target != nil {
		h.restartAbruptly(target)
	} else {
		killWorkersOf(replicas[0])
	}
	<-finished
}

func (h *harness) killWorkers() {
	for range 6 {
		killWorkersOf(h.pickNode())
		h.runLoadFor(0, 500*time.Millisecond)
	}
}

func killWorkersOf(node *testcluster.Node) { signalWorkers(listWorkers(node), syscall.SIGKILL) }

// listWorkers returns the ids of the node's child processes.
func listWorkers(node *testcluster.Node) (pids []int) {
	if !node.IsRunning() {
		return nil
	}
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", node.PID)) // The pattern is valid.
	for _, path := range paths {
		children, _ := os.ReadFile(path) // A thread that has exited has no children.
		for field := range strings.FieldsSeq(string(children)) {
			if pid, err := strconv.Atoi(field); err == nil {
				pids = append(pids, pid)
			}
		}
	}
	return pids
}

// replaceNode joins a new node and drains an old one, while a third restarts. The first two
// members stay, because they are the seeds that every node has.
func (h *harness) replaceNode() {
	drained := h.pickNode(h.members[0], h.members[1])
	h.members = append(h.members, h.cluster.AddNode())
	h.logf("  drain %s", drained.ID)
	h.callUntilAccepted(http.MethodPost, "/v1/cluster/nodes/"+drained.ID+"/drain")
	h.runLoadFor(0, time.Second)
	h.restartAbruptly(h.pickNode())
	h.waitForStatus(func(status *api.Cluster) bool {
		return slices.ContainsFunc(status.Nodes, func(node api.Node) bool { return node.ID == drained.ID && node.State == api.NodeDrained })
	})
	h.members = slices.DeleteFunc(h.members, func(node *testcluster.Node) bool { return node == drained })
	require.NoError(h.t, h.load.SetURLs(h.listURLs()))
	h.callUntilAccepted(http.MethodDelete, "/v1/cluster/nodes/"+drained.ID)
	drained.Kill()
	if drained.RemoveData(); h.damaged == drained {
		h.damaged = nil
	}
}

func (h *harness) callUntilAccepted(method, path string) {
	testcluster.WaitUntil(h.t, func() error { return h.cluster.GetRunningNode().TryCall(method, path, nil, nil) })
}
