package proxy

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/test/testcluster"
)

// waitForRefusal waits until the proxy refuses a request because of reason. No request may succeed before.
func waitForRefusal(t *testing.T, proxy *testcluster.Proxy, reason string) {
	testcluster.WaitUntil(t, func() error {
		response := proxy.Send(http.MethodGet, "/v1/repos/"+repositoryName, nil)
		require.Equal(t, http.StatusServiceUnavailable, response.StatusCode, "%s", response.Body)
		if !strings.Contains(string(response.Body), reason) {
			return response
		}
		return nil
	})
}

func TestProxy_refusesAnotherCluster(t *testing.T) {
	t.Parallel()
	first, second := testcluster.Start(t, testcluster.Options{NodeCount: 1}), testcluster.Start(t, testcluster.Options{NodeCount: 1})
	relay := startRelay(t, getAddress(first.Nodes[0]))
	proxy := first.StartProxy(t, []string{relay.url}, "--direct=false", "--retry-timeout=0s")
	proxy.WaitUntilReady()
	relay.target.Store(new(getAddress(second.Nodes[0])))
	first.KillAll()
	waitForRefusal(t, proxy, "the proxy is pinned to")
	proxy.Stop()
	proxy.Start()
	waitForRefusal(t, proxy, "the proxy is pinned to")
}

func TestProxy_refusesBannedNodesThatFormAQuorum(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ShardCount: 2})
	survivor, lost := cluster.Nodes[0], cluster.Nodes[1:]
	survivor.CreateRepository(repositoryName)
	survivor.Restart() // It has then stored every write.
	cluster.WaitUntilHealthy()
	proxy := cluster.StartProxy(t, cluster.ListURLs(), "--retry-timeout=0s")
	proxy.WaitUntilReady()
	// After a restart, the lost nodes would wait for the report of a survivor that still votes.
	survivor.Stop()
	cluster.WaitForStatus(func(status *api.Cluster) bool {
		isVoter := func(shard api.UnhealthyShard) bool { return slices.Contains(shard.Voters, survivor.ID) }
		return status.LeaderlessShards+status.UnknownShards == 0 && len(status.UnhealthyShards) > 0 && !slices.ContainsFunc(status.UnhealthyShards, isVoter)
	})
	// A node that is killed before it has written the commit of the demotion waits for the demoted voter. This write follows that record in both logs.
	lost[0].CreateRepository("other/after-demotion")
	cluster.KillAll()
	survivor.Start()
	recoveryID := survivor.ForceRecover(lost...).RecoveryID
	testcluster.WaitUntil(t, func() error { // The proxy gets no request meanwhile.
		if pin, err := os.ReadFile(filepath.Join(proxy.DataDirectory, "cluster-pin.json")); !strings.Contains(string(pin), recoveryID) {
			return errors.Join(errors.New("the proxy has not learned of the recovery"), err)
		}
		return nil
	})
	testcluster.WaitUntil(t, func() error { // The manual's check of a proxy.
		var status api.Cluster
		if err := proxy.TryCall(http.MethodGet, "/v1/cluster", nil, &status); err != nil || status.RecoveryID != recoveryID {
			return errors.Join(errors.New("the status lacks the recovery id"), err)
		}
		return nil
	})
	survivor.Kill()
	for _, node := range lost {
		node.Start()
	}
	testcluster.WaitUntil(t, func() error { return lost[0].TryCall(http.MethodGet, "/v1/repos/"+repositoryName, nil, nil) })
	waitForRefusal(t, proxy, "banned")
	proxy.Kill()
	proxy.Start()
	waitForRefusal(t, proxy, "banned")
}
