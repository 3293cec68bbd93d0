package plan

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
)

func TestFindNextStep_removesNoMemberBeforeItsReplacementVotes(t *testing.T) {
	type nodes = []model.NodeID
	for name, group := range map[string]Group{
		"unreachable voter":     {Leader: 1, Voters: nodes{1, 2, 3}, Learners: nodes{4}, CaughtUp: nodes{2}},
		"demoted voter":         {Leader: 1, Voters: nodes{1, 2}, Learners: nodes{3, 4}, CaughtUp: nodes{2}},
		"replacement is behind": {Leader: 1, Voters: nodes{1, 2, 3, 4}, CaughtUp: nodes{2, 3}},
	} {
		require.Equal(t, Step{}, FindNextStep(nodes{1, 2, 4}, group), name)
	}
}
