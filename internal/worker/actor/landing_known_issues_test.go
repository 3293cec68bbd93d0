package actor

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/merge"
	"gitfleet/internal/git/object"
	"gitfleet/internal/model"
	"gitfleet/internal/support/knownbug"
	"gitfleet/internal/support/quota"
	"gitfleet/internal/worker/actorapi"
)

// revertedLanding describes what lies between the revert of a landing and its reapplication.
type revertedLanding struct {
	laterCommitCount, laterCopyCount int
	// recentCommitCount further commits have a commit time in 2027 instead of 2023.
	recentCommitCount int
	// isFastForward lands the original instead of a copy.
	isThirdCopy, isFastForward bool
}

func TestHost_Prepare_refusesAReappliedCommitFarBehindTheTip(t *testing.T) {
	require.False(t, landRevertedChange(t, revertedLanding{laterCommitCount: 64, laterCopyCount: 3}))
}

func TestHost_Prepare_refusesAReappliedCommitAfterManyRecentCommits(t *testing.T) {
	require.False(t, landRevertedChange(t, revertedLanding{recentCommitCount: 10_000}))
}

func TestHost_Prepare_refusesAThirdCopyOfARevertedCopy(t *testing.T) {
	require.False(t, landRevertedChange(t, revertedLanding{isThirdCopy: true}))
}

func TestHost_Prepare_keepsARevertOfAnOldLanding(t *testing.T) {
	for issue, test := range map[string]revertedLanding{
		"a reapplied commit lands again after four copies with its author header and message":  {laterCopyCount: 4},
		"a reapplied commit lands again after 10,000 backdated commits that were not replayed": {laterCommitCount: 10_000},
		"a third copy made by 5c1499f is not recognized on the branch of its original":         {isThirdCopy: true, isFastForward: true},
	} {
		hasLanded := landRevertedChange(t, test)
		knownbug.ExpectFailure(t, issue, func(t require.TestingT) { require.False(t, hasLanded) })
	}
}

// landRevertedChange reports whether the reapplication moved the branch.
func landRevertedChange(t *testing.T, test revertedLanding) bool {
	r := newTestNode(t).createRepository()
	landCommit := func(source object.ID, data []byte) object.ID {
		return r.push(newLanding(model.StrategyRebase, source, data)).Results[0].Landings[0].New
	}
	base, baseData := newCommitOfFiles(object.ID{}, "a")
	r.pushAccepted(newMutation(baseData, model.RefUpdate{Name: mainBranch, New: base}))
	if !test.isFastForward {
		landCommit(newCommitOfFiles(base, "a", "b"))
	}
	tip := landCommit(newCommitOfFiles(base, "a", "reverted"))
	var later gittest.PackBuilder
	landed, revertedTree := tip, addTreeOfFiles(&later, "a", "b")
	for range 1 + test.laterCommitCount {
		tip = later.AddCommitOfTree(revertedTree, tip)
	}
	for range test.recentCommitCount {
		tip = later.AddObject(object.TypeCommit, fmt.Appendf(nil,
			"tree %s\nparent %s\nauthor %s\ncommitter %[3]s\n\nRecent\n", revertedTree, tip, "Test <test@example.com> 1800000000 +0000"))
	}
	r.pushAccepted(newMutation(later.Encode(), model.RefUpdate{Name: mainBranch, Old: landed, New: tip}))
	names := []string{"a", "b"}
	for index := range test.laterCopyCount {
		names = append(names, fmt.Sprint("c", index))
		tip = landCommit(newCommitOfFiles(base, "a", names[len(names)-1]))
	}
	source, data := newCommitOfFiles(tip, append(names, "reverted")...)
	if test.isThirdCopy {
		// Its headers name the second and the first copy, which are on other branches.
		var builder gittest.PackBuilder
		first, _ := r.node.newCommit()
		second, _ := r.node.newCommit()
		source = builder.AddObject(object.TypeCommit, fmt.Appendf(nil,
			"tree %s\nparent %s\nauthor %s\ncommitter %[3]s\nlanded-from %s\nlanded-from %s\nlanded-tree %[1]s\n\nChange file\n",
			addTreeOfFiles(&builder, "a", "reverted"), base, "Test <test@example.com> 1700000000 +0000", second, first))
		data = builder.Encode()
	}
	landCommit(source, data)
	return collectRefs(r.openView())[mainBranch] != tip
}

func TestHost_Prepare_boundsTheWorkOfTheFirstLandingInAFork(t *testing.T) {
	measureLandings := func(copyCount int) (costs [2]time.Duration) {
		parent := newTestNode(t).createRepository()
		var builder gittest.PackBuilder
		tree := addTreeOfFiles(&builder, "a")
		tip := builder.AddCommitOfTree(tree)
		for range copyCount {
			tip = builder.AddObject(object.TypeCommit, fmt.Appendf(nil,
				"tree %s\nparent %s\nauthor %s\ncommitter %[3]s\nlanded-from %[2]s\nlanded-tree %[1]s\n\nCopy\n", tree, tip, "Test <test@example.com> 1700000000 +0000"))
		}
		parent.pushAccepted(newMutation(builder.Encode(), model.RefUpdate{Name: mainBranch, New: tip}))
		var filters [2]*merge.CopyFilter
		for index := range costs {
			fork := parent.fork()
			source, data := newCommitOfFiles(tip, "a", "b")
			request := &actorapi.PrepareRequest{
				Repo: fork.state, Mutations: []actorapi.Mutation{newLanding(model.StrategyRebase, source, data)}, ClusterVersion: fork.node.clusterVersion,
			}
			fork.openView() // Loading the layers is not part of the landing.
			require.NoError(t, fork.node.host.RunCall(t.Context(), func(ctx context.Context) error {
				_, err := fork.node.host.Prepare(ctx, request)
				costs[index] = quota.FromContext(ctx).EstimateMaxCost()
				return err
			}))
			filters[index], _ = fork.node.host.copyFilters.GetIfPresent(parent.state.ID)
		}
		require.Equal(t, copyCount >= minSharedFilterReads, filters[0] != nil)
		require.Same(t, filters[0], filters[1], "the second fork has read the history again")
		return costs
	}
	shortHistoryCosts, longHistoryCosts := measureLandings(100), measureLandings(4000)
	knownbug.ExpectFailure(t, "a worker's first landing in a family of forks reads every replayed commit of the last day", func(t require.TestingT) {
		require.Less(t, longHistoryCosts[0], 2*shortHistoryCosts[0])
	})
}

func TestHost_Prepare_boundsTheWorkOfALandingWithAnOldAuthorTime(t *testing.T) {
	measureLanding := func(commitCount int) (cost time.Duration) {
		r := newTestNode(t).createRepository()
		var builder gittest.PackBuilder
		tree := addTreeOfFiles(&builder, "a")
		tip := builder.AddCommitOfTree(tree)
		for range commitCount {
			tip = builder.AddObject(object.TypeCommit, fmt.Appendf(nil,
				"tree %s\nparent %s\nauthor %s\ncommitter %[3]s\n\nLater\n", tree, tip, "Test <test@example.com> 1780000000 +0000"))
		}
		r.pushAccepted(newMutation(builder.Encode(), model.RefUpdate{Name: mainBranch, New: tip}))
		source, data := newCommitOfFiles(tip, "a", "b")
		request := &actorapi.PrepareRequest{
			Repo: r.state, Mutations: []actorapi.Mutation{newLanding(model.StrategyRebase, source, data)}, ClusterVersion: r.node.clusterVersion,
		}
		r.openView()
		require.NoError(t, r.node.host.RunCall(t.Context(), func(ctx context.Context) error {
			_, err := r.node.host.Prepare(ctx, request)
			cost = quota.FromContext(ctx).EstimateMaxCost()
			return err
		}))
		return cost
	}
	shortHistoryCost, longHistoryCost := measureLanding(100), measureLanding(4000)
	knownbug.ExpectFailure(t, "a landing with an old author time reads every later commit", func(t require.TestingT) {
		require.Less(t, longHistoryCost, 2*shortHistoryCost)
	})
}
