package actor

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/model"
	"gitfleet/internal/worker/actorapi"
)

var strategies = []model.Strategy{model.StrategyRebase, model.StrategyFastForward, model.StrategyMerge, model.StrategySquash}

// newLanding returns a landing of source on mainBranch.
func newLanding(strategy model.Strategy, source object.ID, data []byte) actorapi.Mutation {
	mutation := newMutation(data, model.RefUpdate{Name: protocol.LandingPrefix + "main", New: source})
	mutation.Landing = &model.LandingOptions{Strategy: strategy, Signature: "A <a@example.com> 1 +0000", Message: "Merge\n", RequiresBranch: true}
	return mutation
}

func TestHost_Prepare_landsOnlyOnTheExpectedTip(t *testing.T) {
	node := newTestNode(t)
	for _, strategy := range strategies {
		r := node.createRepository()
		formerTip, tip := r.pushCommit(mainBranch), r.pushCommit(mainBranch)
		source, data := node.newCommit(tip)
		landing := newLanding(strategy, source, data)
		landing.Landing.ExpectedTip = formerTip
		require.Equal(t, []string{reasonStale}, r.push(landing).Results[0].Rejections)
		landing.Landing.ExpectedTip = tip
		results := r.push(landing, landing).Results
		require.Empty(t, results[0].Rejections)
		require.Equal(t, []string{reasonStale}, results[1].Rejections)
		require.Equal(t, results[0].Landings[0].New, collectRefs(r.openView())[mainBranch])
	}
}

func TestHost_Prepare_storesNothingOfAConflictingOrHiddenLanding(t *testing.T) {
	parent := newTestNode(t).createRepository()
	base, tip, hidden := parent.pushCommit(mainBranch), parent.pushCommit(mainBranch), parent.pushCommit(mainBranch)
	fork := parent.forkAt(mainBranch, tip.String())
	conflicting, data := parent.node.newCommit(base)
	for _, strategy := range strategies {
		for _, landing := range []actorapi.Mutation{newLanding(strategy, conflicting, data), newLanding(strategy, hidden, nil)} {
			response := fork.push(landing)
			require.NotEmpty(t, response.Results[0].Rejections)
			require.Nil(t, response.Effect)
		}
		rejections := fork.push(newLanding(strategy, hidden, nil)).Results[0].Rejections
		require.Equal(t, []string{reasonMissingObject}, rejections, "another reason reveals that the commit is stored")
	}
}

func TestHost_Prepare_updateFromTheParentRevealsOnlyItsSourceAndHidesNothing(t *testing.T) {
	const otherBranch = "refs/heads/other"
	parent := newTestNode(t).createRepository()
	base := parent.pushCommit(mainBranch)
	parent.pushCommit(mainBranch)
	fork := parent.forkAt(mainBranch, "")
	source, later, unrelated := parent.pushCommit(mainBranch), parent.pushCommit(mainBranch), parent.pushCommit(otherBranch)
	updateFork := func(parentRef, branch string, source object.ID) (rejections []string) {
		landing := newMutation(nil, model.RefUpdate{Name: protocol.LandingPrefix + branch, New: source})
		landing.Landing = &model.LandingOptions{Strategy: model.StrategyFastForward, ParentRef: parentRef}
		landing.Parent = &actorapi.ParentVersion{Lineage: parent.fork().state.Lineage}
		return fork.push(landing).Results[0].Rejections
	}
	require.Equal(t, []string{protocol.CannotShareReason}, updateFork(otherBranch, "main", source), "the parent's ref does not reach the source")
	require.Equal(t, []string{protocol.CannotShareReason}, updateFork(mainBranch, "old", base), "the source does not reach the fork's root")
	require.Empty(t, updateFork(mainBranch, "main", source))
	view := fork.openView()
	for id, expected := range map[object.ID]bool{base: true, source: true, later: false, unrelated: false} {
		_, isVisible, err := view.Visibility.Find(id)
		require.NoError(t, err)
		require.Equal(t, expected, isVisible)
	}
}

// addTreeOfFiles gives each file its name as its content.
func addTreeOfFiles(builder *gittest.PackBuilder, names ...string) object.ID {
	var tree []byte
	for _, name := range names {
		blob := builder.AddObject(object.TypeBlob, []byte(name))
		tree = slices.Concat(tree, []byte("100644 "+name+"\x00"), blob.Bytes())
	}
	return builder.AddObject(object.TypeTree, tree)
}

func newCommitOfFiles(parent object.ID, names ...string) (object.ID, []byte) {
	var builder gittest.PackBuilder
	id := builder.AddCommitOfTree(addTreeOfFiles(&builder, names...), parent)
	return id, builder.Encode()
}

func TestHost_Prepare_landingsOfOneBatchKeepEachOthersFiles(t *testing.T) {
	node := newTestNode(t)
	base, baseData := newCommitOfFiles(object.ID{}, "a")
	first, firstData := newCommitOfFiles(base, "a", "b")
	second, secondData := newCommitOfFiles(base, "a", "c")
	for _, strategy := range []model.Strategy{model.StrategyRebase, model.StrategyMerge, model.StrategySquash} {
		r := node.createRepository()
		r.pushAccepted(newMutation(baseData, model.RefUpdate{Name: mainBranch, New: base}))
		r.push(newLanding(strategy, first, firstData), newLanding(strategy, second, secondData))
		r.checkpoint()
		node.restartHosts()
		view := r.openView()
		_, tip, err := view.Store.ReadObject(collectRefs(view)[mainBranch])
		require.NoError(t, err)
		expectedTree := addTreeOfFiles(new(gittest.PackBuilder), "a", "b", "c")
		require.Contains(t, string(tip), "tree "+expectedTree.String())
		for _, id := range []object.ID{expectedTree, gittest.ComputeID(object.TypeBlob, []byte("b")), gittest.ComputeID(object.TypeBlob, []byte("c"))} {
			require.True(t, hasObject(view, id))
		}
	}
}

func TestHost_Prepare_landingKeepsTheObjectsOfTheOtherUpdatesOfItsPush(t *testing.T) {
	node := newTestNode(t)
	base, baseData := newCommitOfFiles(object.ID{}, "a")
	tip, tipData := newCommitOfFiles(base, "a", "b")
	source, sourceData := newCommitOfFiles(base, "a", "c")
	rebase := model.RefUpdate{Name: protocol.LandingPrefix + "main", New: source}
	// Each of these updates stores source itself, which the rebase replaces.
	for pushedName, storedName := range map[string]string{
		"refs/heads/topic": "refs/heads/topic", "refs/tags/topic": "refs/tags/topic", protocol.LandingPrefix + "behind": "refs/heads/behind",
	} {
		other := model.RefUpdate{Name: pushedName, New: source}
		for _, updates := range [][]model.RefUpdate{{rebase, other}, {other, rebase}} {
			r := node.createRepository()
			r.state.Landing = model.LandingRebase
			r.pushAccepted(newMutation(baseData, model.RefUpdate{Name: "refs/heads/behind", New: base}))
			r.pushAccepted(newMutation(tipData, model.RefUpdate{Name: mainBranch, New: tip}))
			require.Empty(t, r.push(newMutation(sourceData, updates...)).Results[0].Rejections)
			r.checkpoint()
			node.restartHosts()
			view := r.openView()
			refs := collectRefs(view)
			require.Equal(t, source, refs[storedName])
			var builder gittest.PackBuilder
			for _, id := range []object.ID{source, addTreeOfFiles(&builder, "a", "c"), refs[mainBranch], addTreeOfFiles(&builder, "a", "b", "c")} {
				require.True(t, hasObject(view, id), "%v", updates)
			}
		}
	}
}

func TestHost_Prepare_requiresTheBranchNameOfAGitLanding(t *testing.T) {
	r := newTestNode(t).createRepository()
	source, data := newCommitOfFiles(object.ID{}, "a")
	response := r.push(newMutation(data, model.RefUpdate{Name: protocol.LandingPrefix + "HEAD", New: source}))
	require.Contains(t, response.Results[0].Rejections[0], "name the branch instead of HEAD")
	require.Empty(t, collectRefs(r.openView()))
}

func TestHost_Prepare_copiedPathWithoutModeKeepsTheModeOfTheTip(t *testing.T) {
	node := newTestNode(t)
	newCommit := func(parent object.ID, mode object.Mode, content string) (commit, tree object.ID, data []byte) {
		var builder gittest.PackBuilder
		tree = builder.AddObject(object.TypeTree, object.AppendTreeEntry(nil, mode, []byte("script"), builder.AddObject(object.TypeBlob, []byte(content))))
		commit = builder.AddCommitOfTree(tree, parent)
		return commit, tree, builder.Encode()
	}
	base, _, baseData := newCommit(object.ID{}, object.ModeFile, "base")
	source, _, sourceData := newCommit(base, object.ModeFile, "source")
	for _, tipMode := range []object.Mode{object.ModeExecutable, object.ModeSymlink} {
		r := node.createRepository()
		tip, _, tipData := newCommit(base, tipMode, "tip")
		r.pushAccepted(newMutation(baseData, model.RefUpdate{Name: mainBranch, New: base}))
		r.pushAccepted(newMutation(tipData, model.RefUpdate{Name: mainBranch, Old: base, New: tip}))
		landing := newLanding(model.StrategyRebase, source, sourceData)
		landing.Landing.CopiedPaths, landing.Landing.KeptModePaths, landing.Landing.OverwritesPaths = []string{"script"}, []string{"script"}, true
		outcome := r.push(landing).Results[0].Landings[0]
		if tipMode == object.ModeSymlink {
			require.Len(t, outcome.Conflicts, 1)
			continue
		}
		_, expectedTree, _ := newCommit(tip, tipMode, "source")
		_, landed, err := r.openView().Store.ReadObject(outcome.New)
		require.NoError(t, err)
		require.Contains(t, string(landed), "tree "+expectedTree.String())
	}
}

func TestHost_Prepare_describesALandedRESTCommit(t *testing.T) {
	node := newTestNode(t)
	r := node.createRepository()
	base, baseData := newCommitOfFiles(object.ID{}, "a")
	r.pushAccepted(newMutation(baseData, model.RefUpdate{Name: mainBranch, New: base}))
	landFile := func(name string) *model.LandedCommit {
		source, data := newCommitOfFiles(base, "a", name)
		landing := newLanding(model.StrategyRebase, source, data)
		landing.Landing.CopiedPaths = []string{name}
		return r.push(landing).Results[0].Landings[0].Commit
	}
	for _, names := range [][]string{{"a", "b"}, {"a", "b", "c"}} {
		commit := landFile(names[len(names)-1])
		require.NotNil(t, commit)
		require.Equal(t, addTreeOfFiles(new(gittest.PackBuilder), names...), commit.Tree)
	}
}
