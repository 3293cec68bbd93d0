package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
)

func TestObservation_RecheckCopyingVoters_requiresTheExtentsOfTheFirstObservation(t *testing.T) {
	for name, testCase := range map[string]struct {
		later      replicaState
		isFullCopy bool
	}{
		"finished":                {replicaState{Node: 2, AppliedIndex: 12, HasAllExtents: true}, true},
		"copying a later extent":  {replicaState{Node: 2, AppliedIndex: 12, CompleteIndex: 11}, true},
		"copying the same extent": {replicaState{Node: 2, AppliedIndex: 12, CompleteIndex: 9}, false},
		"stalled":                 {replicaState{Node: 2, AppliedIndex: 12}, false},
		"restarted":               {replicaState{Node: 2, AppliedIndex: 12, HasAllExtents: true, IsRecovering: true}, false},
		"behind the leader":       {replicaState{Node: 2, AppliedIndex: 9, HasAllExtents: true}, false},
		"silent":                  {replicaState{Node: 3, AppliedIndex: 12, HasAllExtents: true}, false},
	} {
		replicas := []replicaState{
			{Node: 1, IsLeader: true, HasAllExtents: true, Voters: nodeIDs{1, 2, 3}, CaughtUp: nodeIDs{2, 3}, AppliedIndex: 10, ExtentChangeIndex: 10},
			{Node: 2, HasData: true, AppliedIndex: 9, CompleteIndex: 8},
		}
		(&observation{replicas: [][]replicaState{replicas}}).recheckCopyingVoters(func(nodes []model.NodeID) *observation {
			require.Equal(t, []model.NodeID{2}, nodes)
			return &observation{replicas: [][]replicaState{{testCase.later}}}
		})
		require.Equal(t, testCase.isFullCopy, replicas[1].isFullCopy(&replicas[0]), name)
	}
}
