package faults

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/support/failpoint"
	"gitfleet/test/faults/checker"
	"gitfleet/test/faults/history"
	"gitfleet/test/faults/workload"
	"gitfleet/test/testcluster"
)

// gracePeriod is the default of -grace-period. The durations of faults derive from it.
const gracePeriod = 4 * time.Second

const restoreWindow = 3 * time.Second

// harness is a cluster under load. Its methods run on the test's goroutine.
type harness struct {
	t       *testing.T
	random  *rand.Rand
	cluster *testcluster.Cluster
	network *network
	// members are the nodes that have not been removed.
	members []*testcluster.Node
	// proxies is indexed like cluster.Nodes.
	proxies []net.Listener
	// hostProxies are processes of `gitfleet proxy`. If there are any, they carry the load.
	hostProxies []*testcluster.Proxy
	tunnels     tunnelRelay
	load        *workload.Workload
	stopLoad    func()
	startedAt   time.Time
	// damaged is the node that may hold corrupt files which nothing has read yet, or nil. Until
	// it is emptied, no other disk is damaged.
	damaged       *testcluster.Node
	failoverTimes map[string][]time.Duration
}

func startHarness(t *testing.T, seed uint64) *harness {
	return startHarnessWithProxies(t, seed, *hostProxyCount)
}

func startHarnessWithProxies(t *testing.T, seed uint64, proxyCount int) *harness {
	h := &harness{t: t, random: rand.New(rand.NewPCG(seed, seed)), network: newNetwork(t), failoverTimes: map[string][]time.Duration{}}
	for range *nodeCount {
		h.proxies = append(h.proxies, listenOnLoopback(t))
	}
	h.cluster = testcluster.Start(t, testcluster.Options{
		NodeCount: *nodeCount, ConfigureNode: h.configureNode,
		NodeFlags: []string{"--checkpoint-bytes=2MiB", "--restore-window=" + restoreWindow.String(), "--grace-period=" + nodeGracePeriod.String(), fmt.Sprint("--cache-bytes=", cacheBytes)},
	})
	h.members = slices.Clone(h.cluster.Nodes)
	h.registerProcesses()
	h.startHostProxies(proxyCount)
	h.startedAt = time.Now()
	h.startLoad(seed)
	t.Cleanup(h.saveArtifacts(t.ArtifactDir()))
	return h
}

// startLoad starts a new workload, with a history of its own.
func (h *harness) startLoad(seed uint64) {
	load, err := workload.New(h.t.Context(), workload.Config{
		URLs: h.listURLs(), AdminToken: h.cluster.AdminToken, Seed: seed, ActionsPerSecond: *actionRate, RetainedCount: *retainedCount,
	})
	require.NoError(h.t, err)
	load.SetRestoreWindow(restoreWindow)
	ctx, cancel := context.WithCancel(h.t.Context())
	var running sync.WaitGroup
	running.Go(func() { load.Run(ctx) })
	h.load, h.stopLoad = load, func() { cancel(); running.Wait() }
}

func (h *harness) configureNode(node *testcluster.Node) {
	h.routeThroughProxy(node)
	require.NoError(h.t, os.MkdirAll(getFailpointDirectory(node), 0o700))
	if node.Index%2 == 0 { // A loaded node has several threads, and would never sync asynchronously.
		h.setFailpoint(node, failpoint.ForcedAsyncSync)
	}
	node.Command = slices.Insert(node.Command, 0, "env", failpoint.DirectoryVariable+"="+getFailpointDirectory(node))
}

func getFailpointDirectory(node *testcluster.Node) string { return node.DataDirectory + ".failpoints" }

// setFailpoint activates name on node until the returned function is called.
func (h *harness) setFailpoint(node *testcluster.Node, name failpoint.Name) (unset func()) {
	path := filepath.Join(getFailpointDirectory(node), string(name))
	require.NoError(h.t, os.WriteFile(path, nil, 0o600))
	return func() { require.NoError(h.t, os.Remove(path)) }
}

func (h *harness) routeThroughProxy(node *testcluster.Node) {
	if node.Index == len(h.proxies) {
		h.proxies = append(h.proxies, listenOnLoopback(h.t))
	}
	var seeds []string
	for _, proxy := range h.proxies {
		seeds = append(seeds, proxy.Addr().String())
	}
	node.Command = slices.DeleteFunc(node.Command, func(argument string) bool { return strings.HasPrefix(argument, "--seeds=") })
	node.Command = append(node.Command, "--seeds="+strings.Join(seeds, ","), "--advertise="+seeds[node.Index])
	go h.network.serveProxy(h.proxies[node.Index], node.Index, node.PeerAddress)
}

// saveArtifacts returns a function that stores the history and the logs. `go test -artifacts` keeps them.
func (h *harness) saveArtifacts(directory string) func() {
	return func() {
		require.NoError(h.t, history.WriteFile(filepath.Join(directory, "history.jsonl"), h.load.ListOperations()))
		for _, node := range h.cluster.Nodes {
			log, err := os.ReadFile(node.LogPath)
			require.NoError(h.t, errors.Join(err, os.WriteFile(filepath.Join(directory, node.ID+".log"), log, 0o644)))
		}
	}
}

func (h *harness) logf(format string, arguments ...any) {
	h.t.Helper()
	h.t.Logf("%s %6.1fs %s", time.Now().UTC().Format("15:04:05.000"), time.Since(h.startedAt).Seconds(), fmt.Sprintf(format, arguments...))
}

// reportMissingFault fails the test in CI, which has every prerequisite of a fault.
func (h *harness) reportMissingFault(format string, arguments ...any) {
	h.t.Helper()
	h.logf("  NOT INJECTED: "+format, arguments...)
	if os.Getenv("CI") != "" {
		h.t.Fail()
	}
}

func (h *harness) listURLs() (urls []string) {
	for _, proxy := range h.hostProxies {
		urls = append(urls, proxy.URL)
	}
	if len(urls) > 0 {
		return urls
	}
	for _, node := range h.members {
		urls = append(urls, node.URL)
	}
	return urls
}

func (h *harness) registerProcesses() {
	for _, node := range h.members {
		h.network.nodeIndexes.Store(node.PID, node.Index)
	}
}

func (h *harness) startNodes(nodes ...*testcluster.Node) {
	for _, node := range nodes {
		node.Start()
	}
	h.registerProcesses()
}

// runLoadFor leaves the present fault in force for a random time between minimum and maximum.
func (h *harness) runLoadFor(minimum, maximum time.Duration) {
	time.Sleep(minimum + time.Duration(h.random.Float64()*float64(maximum-minimum)))
}

// holdFault lasts from less than an election timeout to more than the grace period.
func (h *harness) holdFault() { h.runLoadFor(200*time.Millisecond, gracePeriod+2*time.Second) }

func pickElement[T any](h *harness, elements []T) T { return elements[h.random.IntN(len(elements))] }

func (h *harness) pickNode(excluded ...*testcluster.Node) *testcluster.Node {
	return pickElement(h, h.listMembersExcept(excluded...))
}

func (h *harness) listMembersExcept(excluded ...*testcluster.Node) []*testcluster.Node {
	return slices.DeleteFunc(slices.Clone(h.members), func(node *testcluster.Node) bool { return slices.Contains(excluded, node) })
}

// getReplicas returns the replicas of the named repository, the owner first.
func (h *harness) getReplicas(name string) []*testcluster.Node {
	var placement api.Placement
	testcluster.WaitUntil(h.t, func() error {
		return h.cluster.GetRunningNode().TryCall(http.MethodGet, "/v1/repos/"+name+"/placement", nil, &placement)
	})
	replicas := []*testcluster.Node{h.cluster.GetNode(placement.Owner)}
	for _, id := range placement.Replicas {
		if id != placement.Owner {
			replicas = append(replicas, h.cluster.GetNode(id))
		}
	}
	h.logf("  %s has the placement %+v", name, placement)
	return replicas
}

// measureFailover calls disable on the owner of a busy repository, and records the time until
// another node acknowledges a push to that repository.
func (h *harness) measureFailover(label string, disable func(owner *testcluster.Node)) (owner *testcluster.Node) {
	name := pickElement(h, h.load.ListPermanentNames())
	owner = h.getReplicas(name)[0]
	start := time.Now()
	disable(owner)
	require.NoError(h.t, h.load.WaitForPush(h.t.Context(), name, h.pickNode(owner).URL))
	h.failoverTimes[label] = append(h.failoverTimes[label], time.Since(start))
	h.logf("  failover after %s took %.2f s", label, time.Since(start).Seconds())
	return owner
}

// waitForStatus waits until every member is ready and isExpected accepts the cluster's status.
// Like an operator, it replaces the disk of a node that has exited because of corruption.
func (h *harness) waitForStatus(isExpected func(*api.Cluster) bool) {
	testcluster.WaitUntil(h.t, func() error {
		if node := h.damaged; node != nil && !node.IsRunning() {
			h.logf("  %s has exited on its corrupt disk, which is now emptied", node.ID)
			h.emptyDisk()
		}
		for _, node := range h.members {
			require.True(h.t, node.IsRunning() || node == h.damaged, "node %s has exited", node.ID)
			if err := node.TryCall(http.MethodGet, "/readyz", nil, nil); err != nil {
				return fmt.Errorf("node %s is not ready: %w", node.ID, err)
			}
		}
		var status api.Cluster
		if err := h.members[0].TryCall(http.MethodGet, "/v1/cluster", nil, &status); err != nil || isExpected(&status) {
			return err
		}
		return fmt.Errorf("cluster status is %+v", status)
	})
}

func (h *harness) waitUntilHealthy() {
	h.waitForStatus(func(status *api.Cluster) bool {
		return status.UnderReplicatedShards == 0 && status.Recovery.MovingShards == 0
	})
}

func (h *harness) injectFault(name string) {
	h.logf("fault %s", name)
	faults[name](h)
	h.logf("  ended")
	h.waitUntilHealthy()
	h.checkMemoryLimits()
}

// checkHistory ends the load, audits the final state and returns the violations.
func (h *harness) checkHistory() []checker.Violation {
	h.stopLoad()
	h.waitUntilHealthy()
	h.logf("audit")
	if err := h.load.Audit(h.t.Context()); err != nil {
		h.t.Error(err)
	}
	operations := h.load.ListOperations()
	h.logf("%s", checker.SummarizeHistory(operations))
	for _, label := range slices.Sorted(maps.Keys(h.failoverTimes)) {
		times := slices.Sorted(slices.Values(h.failoverTimes[label]))
		h.logf("%d failovers after %s: median %.2f s, maximum %.2f s", len(times), label, times[len(times)/2].Seconds(), times[len(times)-1].Seconds())
	}
	return checker.CheckHistory(operations)
}
