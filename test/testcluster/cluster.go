// Package testcluster runs real node processes for end-to-end tests, and drives them with REST
// calls and the git binary.
//
// Methods fail the test on an error and must run on the test's goroutine. Those whose names
// start with Try return the error instead and may run on any goroutine.
package testcluster

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/node/localcluster"
	"gitfleet/internal/support/panics"
	"gitfleet/internal/worker/actorapi"
)

const (
	// Timeout bounds every wait, request and git command.
	Timeout      = 2 * time.Minute
	pollInterval = 25 * time.Millisecond
)

// crashPattern matches the start of a Go panic, recovered or not, a fatal error or a race report in a log.
var crashPattern = regexp.MustCompile(`(?m)(^panic: |^fatal error: |^WARNING: DATA RACE|` + panics.LogMessage + `)(.*\n){1,60}`)

// Options describes a cluster.
type Options struct {
	// NodeCount defaults to 3 and ShardCount to 8.
	NodeCount, ShardCount int
	// NodeFlags are passed to every `gitfleet node`, for example "--grace-period=1s".
	NodeFlags []string
	// ConfigureNode, if not nil, may change a node's Command before its first start.
	ConfigureNode func(node *Node)
	// SkipsBalancing makes Start return while leaderships still move.
	SkipsBalancing bool
}

// Cluster is a running cluster. When the test ends its processes are killed, a crash in any
// node's log fails the test, and a failed test prints the end of each log.
type Cluster struct {
	Nodes      []*Node
	AdminToken string
	SecretPath string

	t       testing.TB
	options Options
	local   *localcluster.Cluster
}

func isCertificateFlag(argument string) bool { return strings.HasPrefix(argument, "--tls-certificate") }

// Start starts a new cluster and returns once it accepts writes. A replicated cluster without TLS
// is also balanced by then, so that no owner changes unless the test causes it.
func Start(t testing.TB, options Options) *Cluster {
	t.Helper()
	config := localcluster.Config{
		Executable: GetExecutable(t), Directory: t.TempDir(), ShardCount: cmp.Or(options.ShardCount, 8),
		NodeFlags: append([]string{"--cpus=2", "--checkpoint-bytes=16MiB", "--shutdown-delay=0s", "--log-format=text"}, options.NodeFlags...),
	}
	if HasRaceDetector() { // Its shadow memory would count against the workers' limit.
		config.NodeFlags = append(config.NodeFlags, "--cgroup=off")
	}
	for range cmp.Or(options.NodeCount, 3) {
		config.Ports = append(config.Ports, ReserveNodePorts(t))
	}
	local, err := localcluster.Open(config)
	require.NoError(t, err)
	c := &Cluster{AdminToken: local.AdminToken, SecretPath: local.GetSecretPath(), t: t, options: options, local: local}
	t.Cleanup(c.cleanUp)
	for _, process := range local.Nodes {
		c.registerNode(process)
	}
	c.StartAll()
	if !options.SkipsBalancing && len(c.Nodes) >= 3 && !slices.ContainsFunc(c.Nodes[0].Command, isCertificateFlag) {
		c.WaitUntilBalanced()
	}
	return c
}

func (c *Cluster) registerNode(process *localcluster.Node) *Node {
	node := &Node{Node: process, Client: NewClient(c.t, process.URL, c.AdminToken), Index: len(c.Nodes)}
	if c.options.ConfigureNode != nil {
		c.options.ConfigureNode(node)
	}
	c.Nodes = append(c.Nodes, node)
	return node
}

func (c *Cluster) cleanUp() {
	c.KillAll()
	require.NoError(c.t, c.local.Close())
	for _, node := range c.Nodes {
		log, _ := os.ReadFile(node.LogPath) // A node that never started has no log.
		// Unlike gitfleet_shard_integrity_failures_total, the log outlasts a restart.
		if strings.Contains(string(log), actorapi.IntegrityLogMessage) {
			c.t.Errorf("node %s logged %q", node.ID, actorapi.IntegrityLogMessage)
		}
		if crash := crashPattern.Find(log); crash != nil {
			c.t.Errorf("node %s or one of its workers crashed:\n%s", node.ID, crash)
		}
	}
	for _, node := range c.Nodes {
		if c.t.Failed() {
			c.t.Logf("end of the log of node %s:\n%s", node.ID, node.ReadLogTail())
		}
	}
}

// StartAll starts every node, none of which may be running, and waits until writes are accepted.
func (c *Cluster) StartAll() {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), Timeout)
	defer cancel()
	require.NoError(c.t, c.local.Start(ctx))
}

// KillAll sends SIGKILL to all nodes at once and waits for them to exit.
func (c *Cluster) KillAll() {
	c.local.SendSignal(syscall.SIGKILL)
	for _, node := range c.Nodes {
		node.Kill()
	}
}

// AddNode appends a new node to Nodes, starts it with extra flags and waits until it is ready.
func (c *Cluster) AddNode(flags ...string) *Node {
	c.t.Helper()
	node := c.registerNode(c.local.DefineNode(ReserveNodePorts(c.t)))
	// Cleanups run in reverse order, and no node may outlive the reservation of these ports.
	c.t.Cleanup(c.KillAll)
	node.Command = append(node.Command, flags...)
	node.Start()
	node.WaitUntilReady()
	return node
}

// GetNode returns the node named id.
func (c *Cluster) GetNode(id string) *Node {
	c.t.Helper()
	index := slices.IndexFunc(c.Nodes, func(node *Node) bool { return node.ID == id })
	require.GreaterOrEqual(c.t, index, 0, "no node is named %q", id)
	return c.Nodes[index]
}

// GetRunningNode returns the first node that is running and not paused.
func (c *Cluster) GetRunningNode() *Node {
	c.t.Helper()
	index := slices.IndexFunc(c.Nodes, func(node *Node) bool { return node.IsRunning() && !node.isPaused })
	require.GreaterOrEqual(c.t, index, 0, "no node is running")
	return c.Nodes[index]
}

// GetOwner returns the node that leads the shard of the named repository.
func (c *Cluster) GetOwner(name string) *Node {
	c.t.Helper()
	return c.GetNode(c.GetRunningNode().GetPlacement(name).Owner)
}

// WaitForStatus returns the first answer of GET /v1/cluster that isExpected accepts.
func (c *Cluster) WaitForStatus(isExpected func(*api.Cluster) bool) (status *api.Cluster) {
	c.t.Helper()
	WaitUntil(c.t, func() error {
		status = &api.Cluster{}
		if err := c.GetRunningNode().TryCall(http.MethodGet, "/v1/cluster", nil, status); err != nil || isExpected(status) {
			return err
		}
		return fmt.Errorf("cluster status is %+v", *status)
	})
	return status
}

// WaitUntilHealthy waits until every shard has a leader and three full copies.
func (c *Cluster) WaitUntilHealthy() *api.Cluster {
	c.t.Helper()
	return c.WaitForStatus(func(status *api.Cluster) bool { return status.UnderReplicatedShards == 0 })
}

// WaitUntilBalanced waits until the cluster is healthy and no replica or leader is due to move.
func (c *Cluster) WaitUntilBalanced() *api.Cluster {
	c.t.Helper()
	return c.WaitForStatus(func(status *api.Cluster) bool { return status.UnderReplicatedShards == 0 && status.Recovery.Balanced })
}

// WaitUntil polls check until it returns nil, and fails t with its last error after Timeout.
func WaitUntil(t testing.TB, check func() error) {
	t.Helper()
	deadline := time.Now().Add(Timeout)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			t.Fatalf("condition not met within %s: %v", Timeout, err)
		}
		time.Sleep(pollInterval)
	}
}
