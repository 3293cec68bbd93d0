package actor

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/model"
	"gitfleet/internal/worker/actorapi"
	"gitfleet/internal/worker/layer"
)

// stageReducedSquash returns a squash of source from another repository, with data as its large pack.
func (r *testRepository) stageReducedSquash(source object.ID, data []byte) actorapi.Mutation {
	landing := newLanding(model.StrategySquash, source, nil)
	landing.Landing.HidesReplacedCommits = true
	landing.PendingPack = r.ingestForMerge(data, &landing).PendingPack
	var work pendingPack
	require.NoError(r.node.t, layer.Decode(landing.PendingPack, &work))
	require.NotNil(r.node.t, work.ReducedPack)
	return landing
}

func TestHost_Prepare_storesEachPackOfABatchUnderItsOwnOrdinal(t *testing.T) {
	node := newTestNode(t)
	r := node.createRepository()
	base, baseData := newCommitOfFiles(object.ID{}, "a")
	r.pushAccepted(newMutation(baseData, model.RefUpdate{Name: mainBranch, New: base}))
	first, firstData := node.newCommit()
	last, lastData := node.newCommit()
	source, sourceData := newCommitOfFiles(base, "a", "b")
	r.push(
		newMutation(firstData, model.RefUpdate{Name: "refs/heads/first", New: first}),
		r.stageReducedSquash(source, sourceData),
		newMutation(lastData, model.RefUpdate{Name: "refs/heads/last", New: last}),
	)
	r.checkpoint()
	node.restartHosts()
	view := r.openView()
	for _, id := range []object.ID{first, last, collectRefs(view)[mainBranch], gittest.ComputeID(object.TypeBlob, []byte("b"))} {
		require.True(t, hasObject(view, id))
	}
	require.False(t, hasObject(view, source))

	var effect layer.Effect
	require.NoError(t, layer.Decode(r.effects[1], &effect))
	var ordinals []int64
	for _, added := range effect.AddedPacks {
		ordinals = append(ordinals, added.Ordinal)
	}
	require.Equal(t, []int64{1, 2, 3, 4}, ordinals)
}

// The source pack has the blob "garbage". The reduced pack omits it, because the repository stores it.
func TestHost_Prepare_refusesAReducedPackThatNeedsACollectedObject(t *testing.T) {
	node := newTestNode(t)
	for _, sharesBatch := range []bool{false, true} {
		r := node.createRepository()
		base, baseData := newCommitOfFiles(object.ID{}, "a")
		garbage, garbageData := newCommitOfFiles(object.ID{}, "garbage")
		r.pushAccepted(newMutation(baseData, model.RefUpdate{Name: mainBranch, New: base}))
		r.pushAccepted(newMutation(garbageData, model.RefUpdate{Name: "refs/heads/topic", New: garbage}))
		r.deleteRef("refs/heads/topic", garbage)
		batch := []actorapi.Mutation{r.stageReducedSquash(newCommitOfFiles(base, "a", "garbage")), r.stageImmediateCollection()}
		if !sharesBatch {
			r.push(batch[1])
			batch = batch[:1]
		}
		require.Equal(t, reasonCollected, r.push(batch...).Results[0].UnpackError, "sharesBatch %v", sharesBatch)
		require.Equal(t, base, collectRefs(r.openView())[mainBranch])
	}
}

func TestHost_Prepare_publishesNoSourceObjectThatARacingPushMadeUnnecessary(t *testing.T) {
	r := newTestNode(t).createRepository()
	base, baseData := newCommitOfFiles(object.ID{}, "a")
	tip, tipData := newCommitOfFiles(base, "a", "c")
	source, sourceData := newCommitOfFiles(base, "a", "b")
	r.pushAccepted(newMutation(baseData, model.RefUpdate{Name: mainBranch, New: base}))
	squash := r.stageReducedSquash(source, sourceData)
	r.pushAccepted(newMutation(tipData, model.RefUpdate{Name: mainBranch, Old: base, New: tip}))
	require.Equal(t, []string{protocol.UnreducedPackReason}, r.push(squash).Results[0].Rejections)
	require.Empty(t, r.push(r.stageReducedSquash(source, sourceData)).Results[0].Rejections)
	require.True(t, hasObject(r.openView(), addTreeOfFiles(new(gittest.PackBuilder), "a", "b", "c")))
	require.False(t, hasObject(r.openView(), addTreeOfFiles(new(gittest.PackBuilder), "a", "b")))
}
