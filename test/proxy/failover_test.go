package proxy

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gitfleet/test/testcluster"
)

// The fault harness also cuts nodes off, and checks a history of every kind of request.
func TestProxy_failsNoCommandWhenANodeIsLost(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	proxy := cluster.StartProxy(t, cluster.ListURLs()[:1])
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	roundCounts := make([]atomic.Int64, 6)
	for index := range roundCounts {
		a := startAgent(t, proxy, fmt.Sprint("agents/", index))
		running.Go(func() {
			for ; ctx.Err() == nil; roundCounts[index].Add(1) {
				tip, err := a.TryCommitFile("file", fmt.Append(nil, roundCounts[index].Load()))
				assert.NoError(t, err)
				_, err = a.TryGit("push")
				assert.NoError(t, err)
				refs, err := a.TryGit("ls-remote", "origin", "main")
				assert.NoError(t, err)
				assert.Contains(t, refs, tip)
			}
		})
	}
	waitForRounds := func() {
		for index := range roundCounts {
			expectedCount := roundCounts[index].Load() + 2
			testcluster.WaitUntil(t, func() error {
				if roundCounts[index].Load() < expectedCount {
					return fmt.Errorf("agent %d makes no progress", index)
				}
				return nil
			})
		}
		require.False(t, t.Failed())
	}
	for index, fault := range []struct{ begin, end func(*testcluster.Node) }{
		{(*testcluster.Node).Kill, (*testcluster.Node).Start}, // The only seed.
		{(*testcluster.Node).Pause, (*testcluster.Node).Resume},
		{(*testcluster.Node).Stop, (*testcluster.Node).Start},
	} {
		waitForRounds()
		node := cluster.Nodes[index]
		fault.begin(node)
		waitForRounds()
		fault.end(node)
		node.WaitUntilReady()
		cluster.WaitUntilHealthy()
	}
}

func TestProxy_worksThroughLoadBalancers(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	for _, program := range []string{"haproxy", "nginx"} {
		t.Run(program, func(t *testing.T) {
			balancer := testcluster.StartShippedProxy(t, program, "", getAddress(cluster.Nodes[0]), getAddress(cluster.Nodes[1]), getAddress(cluster.Nodes[2]))
			a := startAgent(t, cluster.StartProxy(t, []string{"http://" + balancer.Address}, "--direct=false"), program+"/session")
			require.Equal(t, a.firstCommit, a.readTip("origin"))
		})
	}
}
