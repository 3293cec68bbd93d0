package actor

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/object"
	"gitfleet/internal/housekeeping"
	"gitfleet/internal/model"
	"gitfleet/internal/support/budget"
	"gitfleet/internal/support/knownbug"
)

// The gateway continues a response only if the repeated request yields the same pack.
func TestHost_Fetch_knownIssueCannotRepeatThePlanOfAPrunedVersion(t *testing.T) {
	r, request, _ := planCloneAndPushTag(t)
	for range housekeeping.RecentVersionCount {
		r.pushCommit(mainBranch)
	}
	r.checkpoint()
	request.Repo = r.state
	_, err := tryCallHost(r.node, (*Host).Fetch, request)
	knownbug.ExpectFailure(t, "a clone that loses a node cannot continue once its version is pruned", func(t require.TestingT) { require.NoError(t, err) })
	require.ErrorIs(t, err, errVersionReplaced)
}

func TestHost_Compact_knownIssueKeepsTheCreditOfRemovedCopiesForOwnRefs(t *testing.T) {
	const largeBranch = "refs/heads/large"
	parent := newTestNode(t).createRepository()
	parent.node.creditsRefsAsBytes = true
	tip, large := parent.pushCommit(mainBranch), parent.pushRandomCommit(largeBranch, 50_000)
	parent.deleteRef("refs/heads/topic", parent.pushCommit("refs/heads/topic"))
	fork := parent.fork()
	fork.push(fork.stageRequest(fork.newPruneRequest(0)))
	fork.node.creditsRefsAsBytes = false
	updates := []model.RefUpdate{{Name: largeBranch, Old: large}}
	for index := range 1000 {
		updates = append(updates, model.RefUpdate{Name: fmt.Sprint("refs/tags/", index), New: tip})
	}
	fork.pushAccepted(newMutation(nil, updates...))
	fork.push(fork.stageImmediateCollection())
	require.False(t, hasObject(fork.openView(), large))
	knownbug.ExpectFailure(t, "a fork with many own refs keeps the quota credit of removed copies that 5c1499f made", func(t require.TestingT) {
		require.LessOrEqual(t, fork.copiedBytes, fork.sizeBytes)
	})
}

// The time of a refusal follows from the bytes that its call inflates, which the account sums.
func TestView_knownIssueRefusesAHiddenObjectWithMoreWorkThanAnUnknownOne(t *testing.T) {
	parent := newTestNode(t).createRepository()
	var builder gittest.PackBuilder
	// A process caches the search from each root, so this one is unique.
	tip, solution := builder.AddCommit([]byte(parent.state.ID.String())), []byte("solution")
	hiddenTip := builder.AddCommit(solution, tip)
	parent.pushAccepted(newMutation(builder.Encode(), model.RefUpdate{Name: mainBranch, New: tip}, model.RefUpdate{Name: "refs/heads/hidden", New: hiddenTip}))
	fork := parent.forkAt("main", "")
	fork.node.restartHosts()
	measureRefusal := func(content []byte) (cost time.Duration) {
		require.NoError(t, fork.node.host.RunCall(t.Context(), func(ctx context.Context) error {
			view, err := fork.node.host.OpenView(ctx, &fork.state)
			require.NoError(t, err)
			initialCost := budget.FromContext(ctx).EstimateMaxCost()
			_, found, err := view.Visibility.Find(gittest.ComputeID(object.TypeBlob, content))
			require.False(t, found)
			cost = budget.FromContext(ctx).EstimateMaxCost() - initialCost
			return err
		}))
		return cost
	}
	unknownCost, hiddenCost := measureRefusal([]byte("unknown")), measureRefusal(solution)
	knownbug.ExpectFailure(t, "the refusal of a hidden object takes longer than that of an unknown one", func(t require.TestingT) {
		require.LessOrEqual(t, hiddenCost, unknownCost)
	})
}
