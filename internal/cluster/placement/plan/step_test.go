package plan

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"gitfleet/internal/model"
	"gitfleet/internal/support/propertytest"
)

func drawNodes(t *rapid.T, minCount, maxCount int, label string) []model.NodeID {
	node := rapid.SampledFrom([]model.NodeID{1, 2, 3, 4, 5, 6, 7})
	return rapid.SliceOfNDistinct(node, minCount, maxCount, rapid.ID).Draw(t, label)
}

func applyStep(t *rapid.T, group Group, step Step) Group {
	switch step.Action {
	case AddLearner:
		require.False(t, group.HasMember(step.Node))
		group.Learners = append(slices.Clone(group.Learners), step.Node)
		return group
	case TransferLeadership:
		require.Contains(t, group.Voters, step.Node)
		require.Contains(t, group.CaughtUp, step.Node)
		group.Leader = step.Node
	case Promote:
		require.Contains(t, group.Learners, step.Node)
		require.Contains(t, group.CaughtUp, step.Node)
	case RemoveReplica:
		require.NotEqual(t, group.Leader, step.Node)
	}
	group.Voters, group.Learners = group.GetVotersAfter(step), subtractNodes(group.Learners, step.Node)
	return group
}

func countFullCopies(group Group) int {
	return len(group.Voters) - len(subtractNodes(group.Voters, group.CaughtUp...))
}

func TestFindNextStep_reachesTargetWithoutLosingCopies(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		target, voters := drawNodes(t, 1, 3, "target"), drawNodes(t, 1, 5, "voters")
		group := Group{Leader: voters[0], Voters: voters, Learners: subtractNodes(drawNodes(t, 0, 2, "learners"), voters...)}
		// At first arbitrary nodes are caught up, and then the target nodes are too.
		for _, caughtUp := range [][]model.NodeID{append(drawNodes(t, 0, 7, "caughtUp"), group.Leader), target} {
			group.CaughtUp = append(group.CaughtUp, caughtUp...)
			for stepCount := 0; FindNextStep(target, group).Action != Wait; stepCount++ {
				require.Less(t, stepCount, 20, "the steps do not terminate")
				next := applyStep(t, group, FindNextStep(target, group))
				require.GreaterOrEqual(t, countFullCopies(next), min(countFullCopies(group), len(target)))
				group = next
			}
		}
		require.True(t, group.MatchesTarget(target), "group %+v", group)
		require.Equal(t, target[0], group.Leader)
	})
}

func TestFindNextStep_keepsADemotedVoterUntilItsReplacementVotes(t *testing.T) {
	target := []model.NodeID{1, 2, 4}
	group := Group{Leader: 1, Voters: []model.NodeID{1, 2}, Learners: []model.NodeID{3, 4}, CaughtUp: []model.NodeID{2}}
	require.Equal(t, Step{}, FindNextStep(target, group))
	group.CaughtUp = []model.NodeID{2, 3}
	require.Equal(t, Step{Promote, 3}, FindNextStep(target, group))
	group.Voters, group.Learners = target, []model.NodeID{3}
	require.Equal(t, Step{RemoveReplica, 3}, FindNextStep(target, group))
}
