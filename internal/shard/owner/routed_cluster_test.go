package owner

import (
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/router"
	"gitfleet/internal/layercache"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
)

// routedCluster has shard 1 on nodes 1 and 2, and shard 2 on node 2. Its requests pass through a router on node 2.
type routedCluster struct {
	faultInjector
	t         *testing.T
	nodes     []*testNode
	router    *router.Router
	nameCount int
}

func startRoutedCluster(t *testing.T) *routedCluster {
	c := &routedCluster{t: t}
	cluster := newTestCluster(t, []model.NodeID{1, 2}, []model.NodeID{2})
	cluster.stepHook, cluster.retention = c.interceptStep, time.Hour
	c.nodes = []*testNode{cluster.startNode(1), cluster.startNode(2)}
	for _, n := range c.nodes {
		t.Cleanup(layercache.Serve(layercache.Config{
			Network: n.network, Directory: cluster, Workers: n.Config.Workers, WorkerMux: n.workerMux, Chunks: n.Config.Chunks, ExportLayer: n.ExportRetainedLayer,
		}))
		n.network.Mux().InterceptHandlers(c.interceptCall)
		n.workerMux.InterceptHandlers(c.interceptCall)
	}
	c.nodes[0].takeLeadership(c.nodes[1])
	c.nodes[1].waitForLeader(2)
	c.resetRouter()
	return c
}

// resetRouter discards the routes and base indexes that earlier requests have cached.
func (c *routedCluster) resetRouter() {
	c.router = router.New(c.nodes[1].network, c.nodes[1].Config.Directory)
}

func (c *routedCluster) waitForLeader(shard model.ShardID) (l leader) {
	waitUntil(c.t, func() bool {
		return slices.ContainsFunc(c.nodes, func(n *testNode) bool {
			var err error
			l, err = n.findLeader(shard)
			return err == nil
		})
	})
	return l
}

// newTarget returns an unused name in shard.
func (c *routedCluster) newTarget(shard model.ShardID) shardapi.Target {
	for {
		c.nameCount++
		target := shardapi.Target{Name: fmt.Sprint("a/", c.nameCount)}
		if target.FindShard(2) == shard {
			return target
		}
	}
}

func (c *routedCluster) createRepository(request shardapi.CreateRequest) shardapi.Target {
	request.DefaultBranch = "main"
	_, err := c.router.Create(c.t.Context(), &request)
	require.NoError(c.t, err)
	return request.Target
}

// readOrZero returns the result of read, or the zero value for NotFound. It repeats a read that
// is Overloaded, because that may have joined a background call with an injected fault.
func readOrZero[R any](t *testing.T, read func() (R, error)) (result R) {
	t.Helper()
	var err error
	waitUntil(t, func() bool {
		result, err = read()
		return status.GetCode(err) != status.Overloaded
	})
	if status.GetCode(err) != status.NotFound {
		require.NoError(t, err)
	}
	return result
}

func (c *routedCluster) findRepository(target shardapi.Target) *model.Repository {
	return readOrZero(c.t, func() (*model.Repository, error) { return c.router.Get(c.t.Context(), target) })
}

// readContent returns "" for NotFound.
func (c *routedCluster) readContent(target shardapi.Target, requestURI string) string {
	return string(readOrZero(c.t, func() ([]byte, error) {
		response, err := c.router.RequestContent(c.t.Context(), target, requestURI, nil)
		if err != nil {
			return nil, err
		}
		defer response.Body.Close()
		return io.ReadAll(response.Body)
	}))
}

func (c *routedCluster) listRefs(target shardapi.Target) []model.Ref {
	advertisement := readOrZero(c.t, func() (*shardapi.Advertisement, error) { return c.router.Advertise(c.t.Context(), target, nil, 0) })
	return append([]model.Ref(nil), advertisement.Refs.Refs...)
}

// listEvents merges the ref events of target into one, without Seq and Time.
func (c *routedCluster) listEvents(target shardapi.Target) (merged model.RefEvent) {
	if c.findRepository(target).State.Seq == 0 {
		return merged // ReadEvents would wait for an event.
	}
	response, err := c.router.ReadEvents(c.t.Context(), shardapi.EventsCall{Target: target})
	require.NoError(c.t, err)
	for _, event := range response.Events {
		merged.Updates = append(merged.Updates, event.Updates...)
		merged.Attributions = append(merged.Attributions, event.Attributions...)
	}
	return merged
}
