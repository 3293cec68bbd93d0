package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/cluster/placement/plan"
	"gitfleet/internal/model"
)

var rotatedKeys = nodeKeys{Lists: map[string]keyList{api.KeyKindSecret: {IDs: []string{"a", "b"}, OverlapSeconds: []int64{0, 0}}}}

func TestSummarizeCluster_reportsChangeOnlyOnceEveryNodeHasIt(t *testing.T) {
	m := createMap(3)
	m.ClusterVersion, m.Retirements = model.ClusterVersion4, map[string]int64{"a": 0}
	described := &description{CallerInfo: callerInfo{ClusterID: m.ClusterID, ClusterVersion: 3, SupportedVersion: 4, Keys: rotatedKeys}}
	getSummary := func() []any {
		cluster := summarizeCluster(m, nil, newObservation(m, []nodeAnswer{{Node: m.Nodes[0].ID, Description: described}}))
		return []any{cluster.ClusterVersion, cluster.Keys[0].State, cluster.Keys[1].State}
	}
	require.Equal(t, []any{3, api.KeyActive, api.KeyPending}, getSummary())
	described.CallerInfo.ClusterVersion, described.Retirements = m.ClusterVersion, m.Retirements
	require.Equal(t, []any{4, api.KeyExpired, api.KeyActive}, getSummary())
}

func TestFindReplacedKeys_doesNotAwaitDeadNodeThatReportsFault(t *testing.T) {
	m := &plan.Map{Nodes: []plan.Node{{ID: 1}, {ID: 2, Liveness: plan.Dead}}}
	reports := map[model.NodeID]*report{1: {CallerInfo: callerInfo{Keys: rotatedKeys}}, 2: {IsFaulty: true}}
	require.Equal(t, map[string]int64{"a": 0}, findReplacedKeys(m, reports, api.KeyKindSecret))
}

func TestService_HandleActivateMap_activatesOneOfSeveralPreparedMaps(t *testing.T) {
	s := startService(t, "n0")
	for _, clusterID := range []string{"first", "second"} {
		_, err := s.handlePrepareMap(t.Context(), plan.NewMap(clusterID, []plan.Node{plan.NewNode(s.Identity)}, 1))
		require.NoError(t, err)
	}
	_, err := s.handleActivateMap(t.Context(), &activateRequest{"first"})
	require.NoError(t, err)
	_, err = s.handleActivateMap(t.Context(), &activateRequest{"second"})
	require.ErrorContains(t, err, "belongs to cluster first")
}

func TestService_StopIfDuplicate_findsProcessAtItsAdvertisedAddress(t *testing.T) {
	t.Parallel()
	original := startSystemShard(t)[0]
	var rejection error
	duplicate := &Service{Config: original.Config, self: original.self}
	duplicate.OnRejected = func(err error) { rejection = err }
	require.False(t, duplicate.stopIfDuplicate(t.Context()))
	duplicate.Identity.StartedAt++
	// A dial can time out on a busy machine. The round then uses the established connection.
	require.Eventually(t, func() bool { return duplicate.stopIfDuplicate(t.Context()) }, time.Minute, time.Millisecond)
	rejection = nil
	duplicate.runNodeRound(t.Context())
	require.ErrorContains(t, rejection, "node name n0 is in use by the running node")
}

func TestSummarizeCluster_failedNodeDoesNotHideTheRiseOfTheVersion(t *testing.T) {
	m := createMap(3)
	m.ClusterVersion, m.Nodes[0].Liveness = model.ClusterVersion4, plan.Down
	described := &description{CallerInfo: callerInfo{ClusterID: m.ClusterID, ClusterVersion: 3, SupportedVersion: 4}}
	require.Equal(t, 4, summarizeCluster(m, nil, newObservation(m, []nodeAnswer{{Node: m.Nodes[0].ID, Description: described}})).ClusterVersion)
}
