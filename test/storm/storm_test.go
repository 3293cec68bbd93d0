// Package storm checks that a cluster of 1,000 nodes forms, restarts and replaces its placement
// leader without a reconnection storm.
//
// The seeds, which are also the preferred leaders of the system shard, are real node processes with a fifth
// of a core. The nodes without replicas are real transports and placement services in this process.
package storm

import (
	"context"
	"flag"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/cluster/placement"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/wait"
	"gitfleet/test/testcluster"
)

var nodeCount = flag.Int("nodes", 1000, "number of nodes; each takes up to 15 file descriptors")

func TestMain(m *testing.M) { testcluster.RunTests(m) }

func TestSlowSeedsServeBoundedHandshakes(t *testing.T) {
	c := newCluster(t)
	// A node that waits for init dials each seed at most once.
	c.runPhase("formation", 1.4, func() {
		c.startAll()
		c.initialize()
	})
	c.runPhase("loss of the idle leader", 0.3, c.replaceLeader)
	c.runPhase("restart of all nodes", 0.8, func() {
		c.stopAll()
		c.startAll()
	})

	ctx, stopLoad := context.WithCancel(t.Context())
	var callers sync.WaitGroup
	defer callers.Wait()
	defer stopLoad()
	c.runPhase("first calls of all nodes", 1.4, func() { c.startLoad(ctx, &callers) })
	c.runPhase("loss of the loaded leader", 0.3, c.replaceLeader)
}

// runPhase runs change with every seed running, and waits until the cluster serves. It bounds the
// handshakes that one seed computes meanwhile, for each node of the cluster.
func (c *cluster) runPhase(name string, maxHandshakesPerNode float64, change func()) {
	start := time.Now()
	for _, seed := range c.seeds {
		if c.isRunning && !seed.IsRunning() {
			seed.start()
			c.waitUntilServing()
		}
	}
	for _, seed := range c.seeds {
		seed.countNewHandshakes()
	}
	changeStart := time.Now()
	change()
	c.waitUntilServing()
	var counts []float64
	for _, seed := range c.seeds {
		counts = append(counts, seed.countNewHandshakes())
	}
	c.t.Logf("%s: %.1f s after %.1f s of preparation, handshakes of the seeds %v", name, time.Since(changeStart).Seconds(), changeStart.Sub(start).Seconds(), counts)
	assert.LessOrEqual(c.t, slices.Max(counts), maxHandshakesPerNode*float64(*nodeCount), name)
}

func (c *cluster) initialize() {
	client, err := placement.NewClient(c.secret, c.listAddresses())
	require.NoError(c.t, err)
	defer client.Close()
	ctx, cancel := context.WithTimeout(c.t.Context(), testcluster.Timeout)
	defer cancel()
	_, err = client.Initialize(ctx, dataShardCount)
	require.NoError(c.t, err)
	require.NoError(c.t, client.WaitUntilServing(ctx))
}

// waitUntilServing returns the placement leader once it lists exactly the running nodes as live.
func (c *cluster) waitUntilServing() (leader *process) {
	gateway := c.processes[len(c.processes)-1]
	testcluster.WaitUntil(c.t, func() error {
		var status api.Cluster
		if err := gateway.TryCall(http.MethodGet, "/v1/cluster", nil, &status); err != nil {
			return err
		}
		for _, node := range status.Nodes {
			if found := c.findProcess(node.ID); (found == nil || found.IsRunning()) != (node.State == api.NodeLive) {
				return fmt.Errorf("node %s is %s", node.ID, node.State)
			}
		}
		leader = c.findProcess(status.PlacementLeader)
		if leader == nil || status.LeaderlessShards > 0 {
			return fmt.Errorf("the placement leader is %q, and %d shards are leaderless", status.PlacementLeader, status.LeaderlessShards)
		}
		if count := leader.ReadMetric("gitfleet_placement_reports_total"); count < float64(*nodeCount) {
			return fmt.Errorf("the placement leader has received %v reports", count)
		}
		return nil
	})
	return leader
}

func (c *cluster) replaceLeader() { c.waitUntilServing().kill() }

// startLoad makes every local node call every seed once a second, as a gateway would. It returns
// when each has had an answer from each.
func (c *cluster) startLoad(ctx context.Context, callers *sync.WaitGroup) {
	var unansweredCount atomic.Int64
	for _, node := range c.localNodes {
		for _, seed := range c.seeds {
			unansweredCount.Add(1)
			callers.Go(func() {
				recordAnswer := sync.OnceFunc(func() { unansweredCount.Add(-1) })
				for isRunning := true; isRunning; isRunning = wait.Sleep(ctx, time.Second) {
					_, err := shardapi.GetTermReport.Call(ctx, node.network.Peer(model.NewNodeID(seed.ID)), &shardapi.TermReportCall{})
					if err == nil {
						recordAnswer()
					}
				}
			})
		}
	}
	testcluster.WaitUntil(c.t, func() error {
		if count := unansweredCount.Load(); count > 0 {
			return fmt.Errorf("%d callers have had no answer", count)
		}
		return nil
	})
}
