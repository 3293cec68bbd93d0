package router

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"gitfleet/internal/cluster/transport/transporttest"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/propertytest"
	"gitfleet/internal/support/status"
)

func requireConnections(t *testing.T, router *Router, nodes ...model.NodeID) {
	for _, node := range nodes {
		_, err := shardapi.GetTermReport.Call(t.Context(), router.network.Peer(node), &shardapi.TermReportCall{})
		require.NoError(t, err)
	}
}

// reportScript is what the nodes answer during one read.
type reportScript struct {
	condition model.ReadCondition
	behaviors map[model.NodeID]string
	// hasEnded is closed after the read. A stalled node then reports the term of the leader.
	hasEnded chan struct{}
}

const scriptedTerm = 5

func (s *reportScript) answerReport(node model.NodeID) (*model.TermReport, error) {
	report := &model.TermReport{Node: node, Term: scriptedTerm}
	switch s.behaviors[node] {
	case "earlier term":
		report.Term--
	case "later term":
		report.Term++
	case "recovering":
		report.Term = 0
	case "stalled":
		<-s.hasEnded
	case "faulty":
		return nil, status.Errorf(status.Unavailable, "the node makes no progress")
	}
	return report, nil
}

func (s *reportScript) hasFollowerWith(behavior string) bool {
	return s.behaviors[s.condition.Followers[0]] == behavior || s.behaviors[s.condition.Followers[1]] == behavior
}

// The leader may be deposed: it answers under a condition, and fails a ReadIndex round. The map lists two voters and a
// learner in any order, and the answers that stalled nodes owe to earlier reads arrive during later ones.
func TestAdvertise_usesResponseOnlyIfTermReportIsAsExpected(t *testing.T) {
	const leaderNode, gatewayNode = 1, 5
	followers := []model.NodeID{2, 3, 4}
	cluster := &transporttest.Cluster{Replicas: append([]model.NodeID{leaderNode}, followers...)}
	var mutex sync.Mutex
	script := new(reportScript)
	getScript := func() *reportScript {
		mutex.Lock()
		defer mutex.Unlock()
		return script
	}
	shardapi.Advertise.Handle(cluster.StartNetwork(t, leaderNode).Mux(), func(_ context.Context, call *shardapi.AdvertiseCall) (*shardapi.AdvertiseResponse, error) {
		if !call.Options.ChecksCondition {
			return nil, status.Errorf(status.Conflict, "no quorum")
		}
		return &shardapi.AdvertiseResponse{Metadata: model.ReadMetadata{Condition: getScript().condition}}, nil
	})
	for _, node := range followers {
		shardapi.GetTermReport.Handle(cluster.StartNetwork(t, node).Mux(), func(context.Context, *shardapi.TermReportCall) (*model.TermReport, error) {
			return getScript().answerReport(node)
		})
	}
	router := New(cluster.StartNetwork(t, gatewayNode), cluster)
	requireConnections(t, router, followers...)

	behaviors := rapid.SampledFrom([]string{"current", "stalled", "earlier term", "later term", "recovering", "faulty"})
	propertytest.Check(t, func(t *rapid.T) {
		for range 5 {
			next := &reportScript{condition: model.ReadCondition{Term: scriptedTerm}, behaviors: map[model.NodeID]string{}, hasEnded: make(chan struct{})}
			copy(next.condition.Followers[:rapid.IntRange(1, 2).Draw(t, "follower count")], rapid.Permutation(followers).Draw(t, "voters"))
			for _, node := range followers {
				next.behaviors[node] = behaviors.Draw(t, "behavior")
			}
			mutex.Lock()
			script = next
			mutex.Unlock()
			if router.reportTimeout = 5 * time.Millisecond; next.hasFollowerWith("current") {
				router.reportTimeout = time.Minute
			}
			_, err := router.Advertise(t.Context(), shardapi.Target{Name: "a/b"}, nil, 0)
			close(next.hasEnded)
			switch {
			case !next.hasFollowerWith("current"):
				require.Equal(t, status.Conflict, status.GetCode(err), "no voter is in the term of the leader")
			case !next.hasFollowerWith("later term"):
				require.NoError(t, err, "one voter is enough")
			}
		}
	})
}
