package faults

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/test/faults/history"
	"gitfleet/test/testcluster"
)

// The faults in this file leave every process running. No request through a healthy node may fail.

// volumeBytes exceeds every free-space watermark. The image is sparse.
const volumeBytes = 4 << 30

// unrelatedFailurePattern matches the overload of a slow machine, and a probe that loses its compare-and-swap.
var unrelatedFailurePattern = regexp.MustCompile(`HTTP 429|refs/probes/last:fetch first`)

// requireNoFailures runs inject, and checks the requests that started meanwhile through the other nodes than faulty.
func (h *harness) requireNoFailures(inject func(), faulty ...*testcluster.Node) {
	h.t.Helper()
	start := h.load.GetElapsedTime()
	inject()
	var longest time.Duration
	for _, operation := range h.load.ListOperations() {
		if operation.Start < start || slices.ContainsFunc(faulty, func(node *testcluster.Node) bool { return node.URL == operation.URL }) {
			continue
		}
		isUnknownByDesign := operation.Outcome == history.Unknown && operation.IsReportWithheld || operation.IsRepeatedProbe()
		if operation.IsTransient() && !isUnknownByDesign && !unrelatedFailurePattern.MatchString(operation.Error) {
			h.t.Errorf("a request through a healthy node failed: %s", operation)
		}
		if operation.Kind != history.Feed { // A subscription stays open on purpose.
			longest = max(longest, operation.End-operation.Start)
		}
	}
	h.logf("  the slowest request through a healthy node took %.2f s", longest.Seconds())
}

// drawBrokenLink returns the link between an owner and any other node, in one or both directions.
func (h *harness) drawBrokenLink() (isCut partition, isReset bool) {
	owner := h.getReplicas(pickElement(h, h.load.ListPermanentNames()))[0]
	ends := []int{owner.Index, h.pickNode(owner).Index}
	h.random.Shuffle(2, func(i, j int) { ends[i], ends[j] = ends[j], ends[i] })
	isOneWay, isReset := h.random.IntN(2) == 0, h.random.IntN(3) == 0
	h.logf("  link from n%d to n%d, one way %t, reset %t", ends[0], ends[1], isOneWay, isReset)
	return func(from, to int) bool {
		return from == ends[0] && to == ends[1] || !isOneWay && from == ends[1] && to == ends[0]
	}, isReset
}

// flapLink cuts and repairs one link for periods around the transport's timeouts.
func (h *harness) flapLink() {
	isCut, isReset := h.drawBrokenLink()
	h.requireNoFailures(func() {
		for range 8 {
			h.network.setFault(isCut, isReset)
			h.runLoadFor(100*time.Millisecond, 2500*time.Millisecond)
			h.network.setPartition(nil)
			h.runLoadFor(100*time.Millisecond, 2500*time.Millisecond)
		}
	})
}

func (h *harness) breakLink() {
	isCut, isReset := h.drawBrokenLink()
	h.holdBrokenLink(func() { h.network.setFault(isCut, isReset) })
}

func (h *harness) holdBrokenLink(inject func()) {
	h.requireNoFailures(func() {
		inject()
		defer h.network.setPartition(nil)
		h.runLoadFor(gracePeriod, gracePeriod+time.Second)
		h.checkLiveness()
		h.waitUntilHealthy()
	})
}

// blockDials cuts the connections that one end of a link dials. Those of the other end work.
func (h *harness) blockDials() {
	isCut, isReset := h.drawBrokenLink()
	h.holdBrokenLink(func() { h.network.replaceFault(isCut, isReset, true) })
}

// blockPort cuts every connection that a node dials, or every one that it accepts. Calls and Raft
// messages then use the connections of the other direction, but streams cannot.
func (h *harness) blockPort() {
	node := h.pickLostNode()
	isInbound, isReset := h.random.IntN(2) == 0, h.random.IntN(2) == 0
	h.logf("  inbound %t, reset %t", isInbound, isReset)
	defer h.network.setPartition(nil)
	h.requireRemovalFromService(node, "connections", func() {
		h.network.replaceFault(func(from, to int) bool { return isInbound && to == node.Index || !isInbound && from == node.Index }, isReset, true)
	})
}

func signalWorkers(pids []int, signal syscall.Signal) {
	for _, pid := range pids {
		_ = syscall.Kill(pid, signal) // It fails only if the worker has just exited.
	}
}

// listExecutedWorkers omits a child between vfork and exec. Stopping that one would stop the node
// itself, which is the fault pause-owner.
func listExecutedWorkers(node *testcluster.Node) []int {
	return slices.DeleteFunc(listWorkers(node), func(pid int) bool {
		commandLine, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid)) // The worker may have exited.
		return !strings.HasSuffix(string(commandLine), "\x00worker\x00")
	})
}

// stopWorkers sends SIGSTOP to some or all workers of an owner, and never SIGCONT.
func (h *harness) stopWorkers() {
	owner := h.getReplicas(pickElement(h, h.load.ListPermanentNames()))[0]
	pids := listExecutedWorkers(owner)
	pids = pids[:pickElement(h, []int{min(1, len(pids)), len(pids), len(pids)})]
	h.logf("  stop %d workers of %s", len(pids), owner.ID)
	h.requireNoFailures(func() {
		signalWorkers(pids, syscall.SIGSTOP)
		h.checkLiveness()
	})
}

// stopEveryWorker also stops each replacement.
func (h *harness) stopEveryWorker() {
	node := h.pickLostNode()
	ctx, cancel := context.WithCancel(h.t.Context())
	var stopping sync.WaitGroup
	defer stopping.Wait()
	defer cancel()
	h.requireRemovalFromService(node, "workers", func() {
		stopping.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
				signalWorkers(listExecutedWorkers(node), syscall.SIGSTOP)
			}
		})
	})
}

// freezeDisk moves a node to a file system of its own, and blocks all writes to that. It needs root.
func (h *harness) freezeDisk() {
	node := h.pickLostNode()
	directory, image := node.DataDirectory, node.DataDirectory+".image"
	run := func(command ...string) {
		output, err := exec.Command(command[0], command[1:]...).CombinedOutput()
		require.NoError(h.t, err, "%s", output)
	}
	if _, err := os.Stat("/dev/loop-control"); err != nil || os.Geteuid() != 0 {
		h.reportMissingFault("a loop device needs root")
		return
	}
	// replaceDisk restarts the node with its data on whatever mount leaves at its data directory.
	replaceDisk := func(mount ...string) {
		node.Kill()
		data := node.CopyData()
		run("find", directory, "-mindepth", "1", "-delete")
		run(mount...)
		run("cp", "-a", data+"/.", directory)
		require.NoError(h.t, os.RemoveAll(data))
		h.startNodes(node)
	}
	run("mkfs.ext4", "-q", "-E", "lazy_itable_init", image, fmt.Sprint(volumeBytes>>10, "k"))
	defer os.Remove(image)
	replaceDisk("mount", "-o", "loop,noinit_itable", image, directory)
	defer replaceDisk("umount", "--lazy", directory)
	h.waitUntilHealthy()
	func() {
		defer run("fsfreeze", "--unfreeze", directory)
		h.requireRemovalFromService(node, "disk", func() { run("fsfreeze", "--freeze", directory) })
	}()
	h.checkLiveness() // The node comes back without a restart.
	h.waitUntilHealthy()
}

// requireRemovalFromService checks the reaction to a lasting fault of a resource of node.
func (h *harness) requireRemovalFromService(node *testcluster.Node, resource string, inject func()) {
	h.requireNoFailures(func() {
		inject()
		h.waitUntilUnready(node)
		require.ErrorContains(h.t, node.TryCall(http.MethodGet, "/v1/repos", nil, nil), "no progress on its "+resource)
		h.waitForStatusWithout(node, func(status *api.Cluster) bool {
			return slices.ContainsFunc(status.Nodes, func(listed api.Node) bool {
				return listed.ID == node.ID && listed.State != api.NodeLive && strings.Contains(listed.Fault, resource)
			})
		})
		h.checkLiveness(node)
		h.waitForThreeCopies(node)
	}, node)
}

func (h *harness) waitUntilUnready(node *testcluster.Node) {
	start := time.Now()
	testcluster.WaitUntil(h.t, func() error {
		if isReady(node) {
			return fmt.Errorf("node %s is ready", node.ID)
		}
		return nil
	})
	h.logf("  %s is unready after %.2f s", node.ID, time.Since(start).Seconds())
}
