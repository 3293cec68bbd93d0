package actor

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/object"
	"gitfleet/internal/model"
	"gitfleet/internal/support/prerequisite"
	"gitfleet/internal/worker/actorapi"
	"gitfleet/internal/worker/repodb"
)

// pushRandomCommit sets the ref name, by force if necessary, to a new commit with a file of size incompressible bytes.
func (r *testRepository) pushRandomCommit(name string, size int, parents ...object.ID) object.ID {
	content := make([]byte, size)
	r.node.commitCount++
	_, _ = rand.NewChaCha8([32]byte{byte(r.node.commitCount), byte(r.node.commitCount >> 8)}).Read(content)
	var builder gittest.PackBuilder
	id := builder.AddCommit(content, parents...)
	current, _ := r.openView().Refs.Find(name)
	require.Zero(r.node.t, r.pushLarge(builder.Encode(), model.RefUpdate{Name: name, Old: current.ID, New: id}).Results[0])
	return id
}

// newRequestWithTargets returns a stage request with the former targets of all ancestors but the first and the expired ones.
func (r *testRepository) newRequestWithTargets(expiredLayerCount int) *actorapi.StageRequest {
	stage, ancestors := r.newStageRequest(), r.state.Lineage.Ancestors
	stage.FormerTargets = append(make([]*model.TargetList, len(ancestors)), r.copiedTargets)
	for index := max(expiredLayerCount, 1); index < len(ancestors); index++ {
		found, _ := r.node.repositories.Load(ancestors[index].Repo)
		ancestor := found.(*testRepository)
		dropped := callHost(r.node, (*Host).ListFormerTargets, &actorapi.EventsRequest{Repo: ancestor.state})
		stage.FormerTargets[index] = model.MergeTargetLists(actorapi.MaxFormerTargets, dropped, ancestor.copiedTargets)
	}
	return stage
}

// absorbAncestors runs the collection that follows the purge of all ancestors.
func (r *testRepository) absorbAncestors(expiredLayerCount int) {
	stage := r.newRequestWithTargets(expiredLayerCount)
	stage.ExpiredLayerCount = expiredLayerCount
	stage.Collection = &actorapi.CollectionRequest{DependentCounts: slices.Repeat([]int{1}, len(r.state.Lineage.Ancestors))}
	r.push(r.stageRequest(stage))
}

func TestHost_Compact_keepsInheritedGarbageForTheRetention(t *testing.T) {
	const garbageBytes = 400 << 10
	root := newTestNode(t).createRepository()
	older := root.pushRandomCommit(mainBranch, garbageBytes)
	replacedByChild := root.pushRandomCommit(mainBranch, garbageBytes)
	child := root.fork()
	newer := child.pushRandomCommit(mainBranch, garbageBytes)
	child.pushRandomCommit(mainBranch, 10)
	for expiredLayerCount, expected := range [][]bool{{true, true, true}, {false, true, true}, {false, false, false}} {
		fork := child.fork()
		fork.absorbAncestors(expiredLayerCount)
		view := fork.openView()
		require.Equal(t, expected, []bool{hasObject(view, older), hasObject(view, replacedByChild), hasObject(view, newer)}, "%d expired layers", expiredLayerCount)
	}
}

func TestHost_Compact_keepsTheRootAndTagsOfARecentRestriction(t *testing.T) {
	root := newTestNode(t).createRepository()
	root.pushRandomCommit("refs/heads/hidden", 400<<10)
	tag := root.pushTaggedCommit()
	child := root.forkWith(actorapi.ForkPointRequest{Ref: "main", KeepsTags: true})
	child.deleteRef(releaseTag, tag)
	child.pushRandomCommit(mainBranch, 10)
	fork := child.fork()
	fork.absorbAncestors(0)
	require.Empty(t, fork.state.Lineage.Ancestors, "hidden objects have no retention")
	require.True(t, hasObject(fork.openView(), tag))
}

func TestHost_Compact_keepsOrMovesTheForkPoint(t *testing.T) {
	parent := newTestNode(t).createRepository()
	parent.deleteRef("refs/heads/topic", parent.pushRandomCommit("refs/heads/topic", 400<<10))
	base, forkPoint := parent.pushCommit(mainBranch), parent.pushCommit(mainBranch)
	fork := parent.fork()
	fork.pushRandomCommit(mainBranch, 10, base)
	fork.push(fork.stageCollection(actorapi.CollectionRequest{MarkSeq: fork.state.Seq, DependentCounts: []int{1}}))
	require.Empty(t, fork.state.Lineage.Ancestors)
	require.True(t, hasObject(fork.openView(), forkPoint))
	require.Equal(t, &forkPoint, fork.state.ForkPoint)

	fork.push(fork.stageImmediateCollection())
	require.False(t, hasObject(fork.openView(), forkPoint))
	require.Equal(t, &base, fork.state.ForkPoint)
}

func TestHost_Compact_keepsDroppedTargetsWhoseEventsHaveExpired(t *testing.T) {
	prerequisite.SkipIfShort(t)
	const topicBranch = "refs/heads/topic"
	r := newTestNode(t).createRepository()
	pushUpdates := func(updates ...model.RefUpdate) {
		r.pushAccepted(actorapi.Mutation{Updates: updates, Pusher: new(model.Pusher)})
	}
	tip := r.pushCommit(mainBranch)
	var garbage [3]object.ID
	for index := range garbage {
		garbage[index] = r.pushCommit(topicBranch)
		pushUpdates(model.RefUpdate{Name: topicBranch, Old: garbage[index]})
	}
	r.garbageMark, r.pinnedSeqs = &model.GarbageMark{Seq: r.state.Seq}, []uint64{r.state.Seq}
	pushUpdates(model.RefUpdate{Name: topicBranch, New: garbage[0]})
	pushUpdates(model.RefUpdate{Name: topicBranch, Old: garbage[0], New: garbage[1]})
	pushUpdates(model.RefUpdate{Name: topicBranch, Old: garbage[1]})
	for range 25 {
		var creations, deletions []model.RefUpdate
		for index := range 1000 {
			name := fmt.Sprint("refs/tags/", strings.Repeat("x", 180), index)
			creations, deletions = append(creations, model.RefUpdate{Name: name, New: tip}), append(deletions, model.RefUpdate{Name: name, Old: tip})
		}
		pushUpdates(creations...)
		pushUpdates(deletions...)
	}
	r.checkpoint()
	_, err := tryCallHost(r.node, (*Host).ReadEvents, &actorapi.EventsRequest{Repo: r.state, AfterSeq: r.garbageMark.Seq + 3})
	require.ErrorContains(t, err, "has expired")
	callHost(r.node, (*Host).VerifyDatabase, new(r.state.GetLayerID()))

	r.push(r.stageCollection(actorapi.CollectionRequest{MarkSeq: r.garbageMark.Seq}))
	for index, expected := range []bool{true, true, false} {
		require.Equal(t, expected, hasObject(r.openView(), garbage[index]), "commit %d", index)
	}

	r.garbageMark = nil
	r.checkpoint()
	dropped, _, err := repodb.ReadDroppedTargets(nil, r.node.directory, r.state.ID, 0)
	require.NoError(t, err)
	require.Empty(t, dropped)
}

func TestHost_Compact_countsOnlyTheRemainingCopiesAsCopied(t *testing.T) {
	const fileBytes = 100 << 10
	parent := newTestNode(t).createRepository()
	parent.deleteRef("refs/heads/topic", parent.pushRandomCommit("refs/heads/topic", 4*fileBytes))
	parent.pushRandomCommit(mainBranch, fileBytes)
	inherited := parent.pushRandomCommit("refs/heads/inherited", fileBytes)
	fork := parent.fork()
	own := fork.pushRandomCommit("refs/heads/own", fileBytes)
	fork.push(fork.stageCollection(actorapi.CollectionRequest{IsImmediate: true, DependentCounts: []int{1}}))
	require.InDelta(t, 2*fileBytes, fork.copiedBytes, 2000)

	fork.deleteRef("refs/heads/inherited", inherited)
	fork.push(fork.stageImmediateCollection())
	require.InDelta(t, fileBytes, fork.copiedBytes, 1000)
	fork.deleteRef("refs/heads/own", own)
	fork.push(fork.stageImmediateCollection())
	require.InDelta(t, fileBytes, fork.copiedBytes, 1000)
}

func TestHost_Compact_countsAVersionThatInheritsTheCopiedGarbage(t *testing.T) {
	r := newTestNode(t).createRepository()
	for range actorapi.MaxAncestors {
		r.pushCommit(mainBranch)
		r = r.fork()
	}
	secret := r.pushCommit("refs/heads/secret")
	r = r.fork()
	r.pushCommit(mainBranch)
	pinnedSeq := r.state.Seq
	require.NotNil(t, r.compact().Change.Lineage)
	r.deleteRef("refs/heads/secret", secret)
	r.push(r.stageCollection(actorapi.CollectionRequest{MarkSeq: r.state.Seq, PinnedSeqs: []uint64{pinnedSeq}}))
	require.False(t, hasObject(r.openView(), secret))
	require.True(t, r.state.Collected.Contains(pinnedSeq))
}

func TestHost_Compact_keepsWhatARecentAncestorMergedFromItsParent(t *testing.T) {
	root := newTestNode(t).createRepository()
	base := root.pushCommit(mainBranch)
	child := root.fork()
	merged := root.pushRandomCommit(mainBranch, 400<<10, base)
	landing := newLanding(model.StrategyFastForward, merged, nil)
	landing.Landing.ParentRef, landing.Parent = mainBranch, &actorapi.ParentVersion{Lineage: root.fork().state.Lineage}
	require.NotNil(t, child.push(landing).Change.Lineage)
	child.pushRandomCommit(mainBranch, 10, base)
	fork := child.fork()
	fork.absorbAncestors(len(child.state.Lineage.Ancestors))
	require.True(t, hasObject(fork.openView(), merged))
}

func TestHost_Compact_keepsTheCreditOfRefsThatClusterVersion3Copied(t *testing.T) {
	node := newTestNode(t)
	node.creditsRefsAsBytes = true
	parent := node.createRepository()
	tip, updates := parent.pushCommit(mainBranch), make([]model.RefUpdate, 1000)
	for index := range updates {
		updates[index] = model.RefUpdate{Name: fmt.Sprint("refs/tags/", index), New: tip}
	}
	parent.pushAccepted(newMutation(nil, updates...))
	parent.deleteRef("refs/heads/topic", parent.pushCommit("refs/heads/topic"))
	fork := parent.fork()
	fork.push(fork.stageImmediateCollection())
	expected := fork.copiedBytes
	require.Greater(t, expected, int64(64_000))
	fork.deleteRef("refs/heads/own", fork.pushRandomCommit("refs/heads/own", 50_000))
	fork.push(fork.stageImmediateCollection())
	require.InDelta(t, expected, fork.copiedBytes, 500)
}

func TestHost_Compact_expandsInheritedDeltasBeyondTheQuota(t *testing.T) {
	content := make([]byte, 100<<10)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	var builder gittest.PackBuilder
	hidden, tip := builder.AddCommit(content), addDeltaCommits(&builder, content)
	parent := newTestNode(t).createRepository()
	parent.pushLarge(builder.Encode(), model.RefUpdate{Name: "refs/heads/hidden", New: hidden}, model.RefUpdate{Name: mainBranch, New: tip})
	fork := parent.forkAt("main", "")
	stage := fork.newStageRequest()
	stage.MaxBytes, stage.Collection = 10_000, &actorapi.CollectionRequest{IsImmediate: true, DependentCounts: []int{1}}
	fork.push(fork.stageRequest(stage))
	require.Empty(t, fork.state.Lineage.Ancestors)
}

const deltaBaseBytes = 100 << 10

// addDeltaCommits adds a history of ten commits, whose files are deltas on content.
func addDeltaCommits(builder *gittest.PackBuilder, content []byte) (tip object.ID) {
	for index := range 10 {
		suffix := fmt.Sprint(index)
		builder.AddRefDelta(gittest.ComputeID(object.TypeBlob, content), gittest.EncodeDelta(len(content), 1, suffix))
		blob := gittest.ComputeID(object.TypeBlob, slices.Concat(content, []byte(suffix)))
		tip = builder.AddCommitOfTree(builder.AddObject(object.TypeTree, append([]byte("100644 file\x00"), blob.Bytes()...)), tip)
	}
	return tip
}

// pushDeltas sets main to a new history of ten files. Each is a delta on the file of the returned commit of baseBranch.
func (r *testRepository) pushDeltas(baseBranch string) (base object.ID) {
	content := make([]byte, deltaBaseBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	var builder gittest.PackBuilder
	base, tip := builder.AddCommit(content), addDeltaCommits(&builder, content)
	require.Zero(r.node.t, r.pushLarge(builder.Encode(), model.RefUpdate{Name: baseBranch, New: base}, model.RefUpdate{Name: mainBranch, New: tip}).Results[0])
	return base
}

// newPruneRequest returns the request of an immediate collection that may absorb all ancestors.
func (r *testRepository) newPruneRequest(maxBytes int64) *actorapi.StageRequest {
	stage := r.newStageRequest()
	stage.MaxBytes = maxBytes
	stage.Collection = &actorapi.CollectionRequest{IsImmediate: true, DependentCounts: slices.Repeat([]int{1}, len(r.state.Lineage.Ancestors))}
	return stage
}

func TestHost_Compact_expandsCopiedDeltasBeyondTheQuota(t *testing.T) {
	parent := newTestNode(t).createRepository()
	base := parent.pushDeltas("refs/heads/base")
	parent.deleteRef("refs/heads/topic", parent.pushCommit("refs/heads/topic"))
	fork := parent.fork()
	fork.push(fork.stageRequest(fork.newPruneRequest(10_000)))
	require.Empty(t, fork.state.Lineage.Ancestors)
	fork.deleteRef("refs/heads/base", base)
	fork.push(fork.stageRequest(fork.newPruneRequest(10_000)))
	require.False(t, hasObject(fork.openView(), base))
	require.InDelta(t, fork.sizeBytes, fork.copiedBytes, 1000)
}

func TestHost_Compact_countsTheExpansionOfOwnDeltasInAFork(t *testing.T) {
	parent := newTestNode(t).createRepository()
	parent.pushRandomCommit("refs/heads/inherited", 5000)
	parent.deleteRef("refs/heads/topic", parent.pushCommit("refs/heads/topic"))
	fork := parent.fork()
	fork.deleteRef("refs/heads/base", fork.pushDeltas("refs/heads/base"))
	_, err := tryCallHost(fork.node, (*Host).Compact, fork.newPruneRequest(5*deltaBaseBytes))
	require.ErrorContains(t, err, "quota exceeded")
	fork.push(fork.stageRequest(fork.newPruneRequest(11 * deltaBaseBytes)))
	require.InDelta(t, 5000, fork.copiedBytes, 1000)
}

func TestHost_Compact_flattensWithoutACollectionThatExceedsTheQuota(t *testing.T) {
	r := newTestNode(t).createRepository()
	for range actorapi.MaxAncestors {
		r.pushCommit("refs/heads/chain")
		r = r.fork()
	}
	content := make([]byte, 4*deltaBaseBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	var inherited, own gittest.PackBuilder
	base := inherited.AddCommit(content)
	r.pushLarge(inherited.Encode(), model.RefUpdate{Name: "refs/heads/base", New: base})
	r.deleteRef("refs/heads/base", base)
	r = r.fork()
	tip := addDeltaCommits(&own, content)
	require.Zero(t, r.pushLarge(own.Encode(), model.RefUpdate{Name: mainBranch, New: tip}).Results[0])
	stage := r.newStageRequest()
	stage.MaxBytes, stage.CollectsAncestors, stage.ExpiredLayerCount = 10_000, true, len(r.state.Lineage.Ancestors)
	require.NotNil(t, r.push(r.stageRequest(stage)).Change.Lineage)
	require.True(t, hasObject(r.openView(), tip))
}

func TestHost_Compact_givesNoQuotaCreditForRemovedInheritedObjects(t *testing.T) {
	const baseBranch = "refs/heads/base"
	content := make([]byte, deltaBaseBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	var inherited, own gittest.PackBuilder
	base := inherited.AddCommit(content)
	own.AddRefDelta(gittest.ComputeID(object.TypeBlob, content), gittest.EncodeDelta(len(content), 1, "x"))
	blob := gittest.ComputeID(object.TypeBlob, append(content, 'x'))
	tip := own.AddCommitOfTree(own.AddObject(object.TypeTree, append([]byte("100644 file\x00"), blob.Bytes()...)), object.ID{})
	parent := newTestNode(t).createRepository()
	parent.pushLarge(inherited.Encode(), model.RefUpdate{Name: baseBranch, New: base})
	parent.deleteRef("refs/heads/topic", parent.pushCommit("refs/heads/topic"))
	for _, isBaseCopied := range []bool{false, true} {
		fork := parent.fork()
		if isBaseCopied {
			fork.push(fork.stageRequest(fork.newPruneRequest(0)))
			require.Empty(t, fork.state.Lineage.Ancestors)
		}
		fork.pushAccepted(newMutation(own.Encode(), model.RefUpdate{Name: mainBranch, New: tip}, model.RefUpdate{Name: baseBranch, Old: base}))
		_, err := tryCallHost(fork.node, (*Host).Compact, fork.newPruneRequest(deltaBaseBytes/2))
		require.ErrorContains(t, err, "quota exceeded", "isBaseCopied is %t", isBaseCopied)

		const maxBytes = deltaBaseBytes + 1000
		fork.push(fork.stageRequest(fork.newPruneRequest(maxBytes)))
		require.False(t, hasObject(fork.openView(), base))
		require.LessOrEqual(t, fork.sizeBytes-fork.copiedBytes, int64(maxBytes))
	}
}

// forkAndRenewGarbage returns a fork that has named and dropped an unreachable commit of its parent.
func forkAndRenewGarbage(t *testing.T) (child *testRepository, garbage object.ID) {
	const topicBranch = "refs/heads/topic"
	root := newTestNode(t).createRepository()
	garbage = root.pushRandomCommit(topicBranch, 400<<10)
	root.deleteRef(topicBranch, garbage)
	child = root.fork()
	child.pushAccepted(newMutation(nil, model.RefUpdate{Name: topicBranch, New: garbage}))
	child.deleteRef(topicBranch, garbage)
	return child, garbage
}

func TestHost_Compact_keepsWhatARecentAncestorNamedAgain(t *testing.T) {
	child, garbage := forkAndRenewGarbage(t)
	fork := child.fork()
	fork.absorbAncestors(1)
	require.True(t, hasObject(fork.openView(), garbage))
}

func TestHost_Compact_keepsWhatACopiedAncestorNamedAgain(t *testing.T) {
	for name, configure := range map[string]func(*actorapi.StageRequest){
		"flattening":            func(*actorapi.StageRequest) {},
		"collecting flattening": func(stage *actorapi.StageRequest) { stage.CollectsAncestors, stage.ExpiredLayerCount = true, 2 },
	} {
		t.Run(name, func(t *testing.T) {
			const topicBranch = "refs/heads/topic"
			r := newTestNode(t).createRepository()
			expired, renewed := r.pushRandomCommit(topicBranch, 400<<10), r.pushRandomCommit(topicBranch, 10)
			r.deleteRef(topicBranch, renewed)
			r = r.fork()
			r.deleteRef(topicBranch, r.pushCommit(topicBranch))
			r = r.fork()
			r.pushAccepted(newMutation(nil, model.RefUpdate{Name: topicBranch, New: renewed}))
			r.deleteRef(topicBranch, renewed)
			for range 2 {
				for len(r.state.Lineage.Ancestors) <= actorapi.MaxAncestors {
					r.pushCommit(mainBranch)
					r = r.fork()
				}
				stage := r.newRequestWithTargets(0)
				configure(stage)
				require.Len(t, r.push(r.stageRequest(stage)).Change.Lineage.Ancestors, 1)
			}
			for _, collected := range []*testRepository{r.fork(), r} {
				collected.absorbAncestors(1)
				require.True(t, hasObject(collected.openView(), renewed))
				require.False(t, hasObject(collected.openView(), expired))
				collected.push(collected.stageImmediateCollection())
				require.False(t, hasObject(collected.openView(), renewed))
			}
		})
	}
}

func TestHost_Compact_keepsOldGarbageIfAnEventOfARecentAncestorHasExpired(t *testing.T) {
	child, garbage := forkAndRenewGarbage(t)
	tip := child.pushCommit(mainBranch)
	for _, update := range []model.RefUpdate{{New: tip}, {Old: tip}} {
		child.pushAccepted(newMutation(nil, newBranchUpdates(longBranchPrefix, 4500, update)...))
	}
	child.checkpoint()
	fork := child.fork()
	fork.absorbAncestors(1)
	require.True(t, hasObject(fork.openView(), garbage))
}

func TestHost_Compact_removesTheUnreachableRootOfAnExpiredRestriction(t *testing.T) {
	root := newTestNode(t).createRepository()
	start := root.pushRandomCommit(mainBranch, 400<<10)
	child := root.forkAt("main", "")
	child.pushRandomCommit(mainBranch, 10)
	fork := child.fork()
	stage := fork.newStageRequest()
	stage.ExpiredLayerCount, stage.IsRestrictionExpired, stage.Collection = 2, true, &actorapi.CollectionRequest{DependentCounts: []int{1, 1}}
	fork.push(fork.stageRequest(stage))
	require.False(t, hasObject(fork.openView(), start))
}
