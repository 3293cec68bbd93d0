package placement

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/placement/plan"
	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/cluster/transport/transporttest"
	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

// Of attemptCount attempts in a cluster of 1,000 nodes, about 6 are sampled.
const attemptCount, maxSampledCount = 200, 50

// startEmptyNode returns a node without replicas in a cluster of 1,000. It is no delegate, and runs no loop.
func startEmptyNode(t *testing.T, cluster *transporttest.Cluster) *Service {
	m := createMap(1000)
	self, replicaCounts := m.Nodes[900], m.CountReplicas()
	require.Zero(t, replicaCounts[self.ID])
	s := &Service{self: self.ID, Config: Config{
		Identity: self.Identity, Directory: openTestDirectory(t, t.TempDir(), self.ID), Network: cluster.StartNetwork(t, self.ID),
	}}
	s.Directory.applyUpdate(m.GetChanges(0))
	return s
}

// startSlowNodes makes every call of method on nodes end as a timeout does. After stopNodes they refuse connections.
func startSlowNodes[Q, R any](t *testing.T, cluster *transporttest.Cluster, nodes []model.NodeID, method transport.Method[Q, R]) (stopNodes func()) {
	var networks []*transport.Network
	for _, node := range nodes {
		network := cluster.StartNetwork(t, node)
		method.Handle(network.Mux(), func(context.Context, *Q) (*R, error) { return nil, status.Errorf(status.OutcomeUnknown, "timeout") })
		networks = append(networks, network)
	}
	return func() {
		for _, network := range networks {
			network.Close()
		}
	}
}

// requireFallbackOnlyAfterStop checks that attempt rarely calls method on fallback before stopNodes, and then always.
func requireFallbackOnlyAfterStop[Q, R any](t *testing.T, fallback *transport.Network, method transport.Method[Q, R], attempt, stopNodes func()) {
	var callCount atomic.Int64
	method.Handle(fallback.Mux(), func(context.Context, *Q) (*R, error) {
		callCount.Add(1)
		return nil, nil
	})
	countCalls := func() int64 {
		for range attemptCount {
			attempt()
		}
		return callCount.Swap(0)
	}
	require.LessOrEqual(t, countCalls(), int64(maxSampledCount))
	stopNodes()
	require.Eventually(t, func() bool { return countCalls() == attemptCount }, time.Minute, time.Millisecond)
}

func TestService_DeliverReport_bypassesStoppedDelegatesButRarelySlowOnes(t *testing.T) {
	var cluster transporttest.Cluster
	s := startEmptyNode(t, &cluster)
	stopDelegates := startSlowNodes(t, &cluster, s.listDelegates(s.getMap(), s.self), forwardReportMethod)
	leader := cluster.StartNetwork(t, s.Directory.GetReplicas(model.SystemShard)[0])
	requireFallbackOnlyAfterStop(t, leader, reportMethod, func() { _, _ = s.deliverReport(t.Context(), &report{}) }, stopDelegates)
}

func TestService_QuerySection_bypassesStoppedDelegatesButNotSlowOnes(t *testing.T) {
	var cluster transporttest.Cluster
	s := startEmptyNode(t, &cluster)
	queried := s.getMap().Nodes[800].ID
	stopDelegates := startSlowNodes(t, &cluster, s.listDelegates(s.getMap(), queried), queryNodesMethod)
	query := func() { s.querySection(t.Context(), s.getMap(), []model.NodeID{queried}) }
	requireFallbackOnlyAfterStop(t, cluster.StartNetwork(t, queried), describeMethod, query, stopDelegates)
}

func TestService_DiscoverMap_asksSeedsForStoppedPeersButRarelyForSlowOnes(t *testing.T) {
	var cluster transporttest.Cluster
	s := startEmptyNode(t, &cluster)
	stopPeers := startSlowNodes(t, &cluster, s.Directory.ListPeers(), discoverMethod)
	seed := cluster.StartNetwork(t, s.getMap().Nodes[0].ID)
	s.Seeds = []string{seed.Address()}
	requireFallbackOnlyAfterStop(t, seed, discoverMethod, func() { s.discoverMap(t.Context()) }, stopPeers)
}

func TestService_HandleQueryNodes_omitsNodesThatItsMapLacks(t *testing.T) {
	var cluster transporttest.Cluster
	s := startEmptyNode(t, &cluster)
	known := s.getMap().Nodes[0].ID
	response, err := s.handleQueryNodes(t.Context(), &queryRequest{Nodes: []model.NodeID{model.NewNodeID("later"), known}})
	require.NoError(t, err)
	require.Len(t, response.Answers, 1)
	require.Equal(t, known, response.Answers[0].Node)
}

func TestFailureDetector_waitsLongerForManySilentNodesWithoutPeers(t *testing.T) {
	m, detector := createMap(100), newFailureDetector(1, time.Now(), testGracePeriod)
	reports := createReports(m.Nodes[:50])
	reports[m.Nodes[0].ID].Unreachable = []model.NodeID{m.Nodes[99].ID}
	countLiveNodes := func(elapsed time.Duration) int {
		m = runDetector(detector, m, reports, elapsed)
		return len(slices.DeleteFunc(slices.Clone(m.Nodes), func(node plan.Node) bool { return node.Liveness != plan.Live }))
	}
	require.Equal(t, 99, countLiveNodes(0))
	require.Equal(t, 99, countLiveNodes(massSilenceTimeoutFactor*testReportTimeout-time.Second))
	require.Equal(t, 50, countLiveNodes(massSilenceTimeoutFactor*testReportTimeout))
}
