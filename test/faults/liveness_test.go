package faults

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/test/testcluster"
)

const (
	// livenessTimeout separates a slow machine from a cluster that waits for the end of a fault.
	livenessTimeout  = time.Minute
	readinessTimeout = 2 * time.Second
)

// checkLiveness requires every repository to accept pushes through every ready node. It is called
// while a fault is in force, and every member except the faulty ones must be among those nodes.
func (h *harness) checkLiveness(faulty ...*testcluster.Node) {
	h.t.Helper()
	start := time.Now()
	ctx, cancel := context.WithTimeout(h.t.Context(), livenessTimeout)
	defer cancel()
	var urls []string
	for _, node := range h.listMembersExcept(faulty...) {
		node.WaitUntilReady()
		urls = append(urls, node.URL)
	}
	require.NoError(h.t, h.load.CheckLiveness(ctx, urls))
	// By now a faulty node has had time to become unready.
	for _, node := range faulty {
		if isReady(node) {
			if err := h.load.CheckLiveness(ctx, []string{node.URL}); err != nil {
				require.False(h.t, isReady(node), "node %s is ready, but %v", node.ID, err)
			}
		}
	}
	h.logf("  every repository accepted pushes through every ready node after %.2f s", time.Since(start).Seconds())
}

// isWithdrawal reports whether a response from /readyz is that of a node whose only reason to be unready is its slowness.
// Under load, any node sends it when other processes take its cores.
func isWithdrawal(statusCode int, body []byte) bool {
	return statusCode == http.StatusServiceUnavailable && bytes.Contains(body, []byte("much slower than its peers"))
}

// isReady also accepts a withdrawn node, which has detected no fault and must serve.
func isReady(node *testcluster.Node) bool {
	response, err := (&http.Client{Timeout: readinessTimeout}).Get(node.URL + "/readyz")
	if err != nil {
		return false
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return response.StatusCode == http.StatusOK || err == nil && isWithdrawal(response.StatusCode, body)
}

// waitForThreeCopies requires the cluster to replace the replicas of faulty, whose fault is in force.
func (h *harness) waitForThreeCopies(faulty *testcluster.Node) {
	h.t.Helper()
	if len(h.members) <= 3 {
		return // No node can take the replicas.
	}
	start := time.Now()
	h.waitForStatusWithout(faulty, func(status *api.Cluster) bool {
		return status.UnderReplicatedShards == 0 && !slices.ContainsFunc(status.Nodes, func(node api.Node) bool {
			return node.ID == faulty.ID && node.ReplicaCount > 0
		})
	})
	h.logf("  three copies without %s after %.2f s", faulty.ID, time.Since(start).Seconds())
}

// waitForStatusWithout waits until isExpected accepts the status of a running member other than faulty.
func (h *harness) waitForStatusWithout(faulty *testcluster.Node, isExpected func(*api.Cluster) bool) {
	h.t.Helper()
	others := h.listMembersExcept(faulty)
	node := others[slices.IndexFunc(others, (*testcluster.Node).IsRunning)]
	testcluster.WaitUntil(h.t, func() error {
		var status api.Cluster
		if err := node.TryCall(http.MethodGet, "/v1/cluster", nil, &status); err != nil || isExpected(&status) {
			return err
		}
		return fmt.Errorf("cluster status is %+v", status)
	})
}
