package actor

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/model"
	"gitfleet/internal/support/budget"
	"gitfleet/internal/support/prerequisite"
	"gitfleet/internal/worker/actorapi"
)

// busyBranch has landings of agents that never pull. All of their commits are children of root and have its tree.
type busyBranch struct {
	name      string
	root, tip object.ID
	// middleTip is the tip after half of the landings.
	middleTip object.ID
}

func (r *testRepository) createBusyBranch(name string, landingCount int) busyBranch {
	var builder gittest.PackBuilder
	tree := addTreeOfFiles(&builder, "a")
	branch := busyBranch{name: name, root: builder.AddCommitOfTree(tree)}
	addCommit := func(number int, parentLines string) object.ID {
		return builder.AddUncompressedObject(object.TypeCommit, fmt.Appendf(nil, "tree %s\n%s%s\n\n%s %d\n", tree, parentLines, modelSignatures, name, number))
	}
	branch.tip = branch.root
	for number := range landingCount {
		source := addCommit(number, fmt.Sprintf("parent %s\n", branch.root))
		branch.tip = addCommit(number, fmt.Sprintf("parent %s\nparent %s\n", branch.tip, source))
		if number == landingCount/2 {
			branch.middleTip = branch.tip
		}
	}
	r.pushLarge(builder.Encode(), model.RefUpdate{Name: protocol.BranchPrefix + name, New: branch.tip})
	return branch
}

// measureLanding returns the cost of a Git client's landing in a shared worker, and commits it if it fits there.
func (r *testRepository) measureLanding(branch string, source object.ID, data []byte) (cost time.Duration, err error) {
	mutation := newMutation(data, model.RefUpdate{Name: protocol.LandingPrefix + branch, New: source})
	request := &actorapi.PrepareRequest{Repo: r.state, Mutations: []actorapi.Mutation{mutation}, ClusterVersion: r.node.clusterVersion}
	r.openView() // Loading the layers is not part of the landing.
	err = r.node.host.RunCall(r.node.t.Context(), func(ctx context.Context) error {
		_, err := r.node.host.Prepare(ctx, request)
		cost = budget.FromContext(ctx).EstimateMaxCost()
		return err
	})
	if err == nil {
		result := r.push(mutation).Results[0]
		require.Empty(r.node.t, result.Rejections)
		require.Len(r.node.t, result.Landings, 1)
	}
	return cost, err
}

// newBusyLandings returns a landing for each shape of history that an agent can have on branch.
func newBusyLandings(branch busyBranch, round int) (sources []object.ID, packs [][]byte) {
	for shape, parents := range [][]object.ID{{branch.root}, {branch.middleTip}, {branch.tip}, {branch.root, branch.tip}, {branch.middleTip, branch.tip}} {
		var builder gittest.PackBuilder
		tree := addTreeOfFiles(&builder, "a", fmt.Sprint("file-", round, "-", shape))
		source := builder.AddCommitOfTree(tree, parents[0])
		if len(parents) == 2 {
			source = builder.AddCommitOfTree(tree, source, parents[1])
		}
		sources, packs = append(sources, source), append(packs, builder.Encode())
	}
	return sources, packs
}

// Reading the long history exceeds the budget of a shared worker, so the first attempts must also keep their progress.
func TestHost_Prepare_costOfALandingDoesNotGrowWithTheBranch(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	const maxFailedCount = 10
	measureMaxCost := func(landingCounts ...int) (maxCost time.Duration, failedCount int) {
		r := newTestNode(t).createRepository()
		r.node.host.resident.maxBytes = budget.ResidentBytes
		var branches []busyBranch
		for index, count := range landingCounts {
			branches = append(branches, r.createBusyBranch(fmt.Sprint("branch-", index), count))
		}
		for round := range 2 {
			for _, branch := range branches {
				sources, packs := newBusyLandings(branch, round)
				for index, source := range sources {
					cost, err := r.measureLanding(branch.name, source, packs[index])
					for ; round == 0 && err != nil && failedCount < maxFailedCount; failedCount++ {
						require.ErrorIs(t, err, budget.ErrOverLimit)
						cost, err = r.measureLanding(branch.name, source, packs[index])
					}
					require.NoError(t, err)
					if round > 0 {
						maxCost = max(maxCost, cost)
					}
				}
			}
		}
		return maxCost, failedCount
	}
	shortCost, _ := measureMaxCost(10)
	longCost, failedCount := measureMaxCost(100_000, 5000, 5000, 10, 10, 10, 10, 10, 10, 10)
	require.Positive(t, failedCount)
	require.Less(t, longCost, 2*shortCost)
}

// The commits of these landings have the author time of the oldest commit.
func TestHost_Prepare_firstLandingInAForkReadsOnlyTheCommitsSinceItsBase(t *testing.T) {
	t.Parallel()
	for _, mode := range []model.LandingMode{model.LandingMerge, model.LandingRebase} {
		measureLandings := func(copyCount int) (totalCost time.Duration) {
			parent := newTestNode(t).createRepository()
			var builder gittest.PackBuilder
			tree := addTreeOfFiles(&builder, "a")
			tip := builder.AddCommitOfTree(tree)
			for range copyCount {
				tip = builder.AddObject(object.TypeCommit, fmt.Appendf(nil,
					"tree %s\nparent %s\nauthor %s\ncommitter %[3]s\nlanded-from %[2]s\nlanded-tree %[1]s\n\nCopy\n", tree, tip, "Test <test@example.com> 1800000000 +0000"))
			}
			parent.pushAccepted(newMutation(builder.Encode(), model.RefUpdate{Name: mainBranch, New: tip}))
			fork := parent.fork()
			fork.state.Landing = mode
			for _, name := range []string{"b", "c"} {
				source, data := newCommitOfFiles(tip, "a", name)
				cost, err := fork.measureLanding("main", source, data)
				require.NoError(t, err)
				totalCost += cost
			}
			return totalCost
		}
		require.Less(t, measureLandings(4000), 2*measureLandings(100))
	}
}

func TestHost_Prepare_doesNotStoreTheLandedCommitsOfAnAgentAgain(t *testing.T) {
	t.Parallel()
	r := newTestNode(t).createRepository()
	base, baseData := newCommitOfFiles(object.ID{}, "a")
	tip, tipData := newCommitOfFiles(base, "a", "b")
	r.pushAccepted(newMutation(baseData, model.RefUpdate{Name: mainBranch, New: base}))
	r.pushAccepted(newMutation(tipData, model.RefUpdate{Name: mainBranch, Old: base, New: tip}))
	var builder gittest.PackBuilder
	source, tree := base, object.AppendTreeEntry(nil, object.ModeFile, []byte("a"), gittest.ComputeID(object.TypeBlob, []byte("a")))
	for _, name := range []string{"c", "d", "e", "f"} {
		tree = object.AppendTreeEntry(tree, object.ModeFile, []byte(name), builder.AddObject(object.TypeBlob, []byte(name)))
		source = builder.AddCommitOfTree(builder.AddObject(object.TypeTree, tree), source)
		response := r.push(newMutation(builder.Encode(), model.RefUpdate{Name: protocol.LandingPrefix + "main", New: source}))
		require.NotEmpty(t, response.Effect)
		require.False(t, response.Change.MayLeaveGarbage)
		store := r.openView().Store
		require.EqualValues(t, 5, store.GetNewestIndex().Len(), "expected two commits, their trees and one blob")
		require.True(t, hasObject(r.openView(), source))
	}
}
