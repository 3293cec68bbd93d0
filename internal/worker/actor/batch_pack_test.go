package actor

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/object"
	"gitfleet/internal/model"
	"gitfleet/internal/worker/actorapi"
)

func (r *testRepository) ingestBatch(mutations ...actorapi.Mutation) *actorapi.StageResponse {
	request := r.newStageRequest()
	request.Batch = mutations
	return callHost(r.node, (*Host).Ingest, request)
}

// commitBatchPack decides those of mutations that staged includes, and commits the effect.
func (r *testRepository) commitBatchPack(staged *actorapi.StageResponse, mutations ...actorapi.Mutation) *actorapi.PrepareResponse {
	request := &actorapi.PrepareRequest{Repo: r.state, BatchPack: staged.PendingPack, ClusterVersion: r.node.clusterVersion}
	for _, index := range staged.IncludedPushes {
		request.Mutations = append(request.Mutations, newMutation(nil, mutations[index].Updates...))
	}
	response := callHost(r.node, (*Host).Prepare, request)
	if response.Effect != nil {
		r.commitEffect(response.Effect, response.Change)
	}
	return response
}

// newBranchPushes returns pushes that each create a branch at a new child of parent.
func (n *testNode) newBranchPushes(count int, parent object.ID) (mutations []actorapi.Mutation) {
	for index := range count {
		id, data := n.newCommit(parent)
		mutations = append(mutations, newMutation(data, model.RefUpdate{Name: fmt.Sprint("refs/heads/", index), New: id}))
	}
	return mutations
}

func TestIngest_omitsFromABatchPackEachPushThatIsNotAcceptedAlone(t *testing.T) {
	t.Parallel()
	n := newTestNode(t)
	r := n.createRepository()
	base := r.pushCommit(mainBranch)
	mutations := n.newBranchPushes(7, base)
	mutations[1].Updates[0].Old = base                                                                // Stale
	mutations[2].Pack = mutations[2].Pack[:40]                                                        // Invalid
	mutations[3].Updates[0].New, mutations[3].Pack = n.newCommit(mutations[0].Updates[0].New)         // Needs another push
	mutations[4].Updates = append(mutations[4].Updates, model.RefUpdate{Name: mainBranch, New: base}) // Partly stale
	unneeded := mutations[5].Updates[0].New
	mutations[5].Updates[0].New = base
	staged := r.ingestBatch(mutations...)
	require.Equal(t, []int{0, 6}, staged.IncludedPushes)
	require.Equal(t, make([]model.PushResult, 2), r.commitBatchPack(staged, mutations...).Results)

	r.checkpoint()
	n.restartHosts()
	view := r.openView()
	require.Len(t, view.Store.ListPacks(), 2)
	require.Equal(t, map[string]object.ID{mainBranch: base, "refs/heads/0": mutations[0].Updates[0].New, "refs/heads/6": mutations[6].Updates[0].New}, collectRefs(view))
	require.EqualValues(t, 2*3, view.Store.GetNewestIndex().Len())
	require.False(t, hasObject(view, unneeded))
}

func TestPrepare_refusesABatchPackIfOnePushHasLostARace(t *testing.T) {
	t.Parallel()
	n := newTestNode(t)
	r := n.createRepository()
	mutations := n.newBranchPushes(3, r.pushCommit(mainBranch))
	staged := r.ingestBatch(mutations...)
	r.pushCommit("refs/heads/2")
	require.Equal(t, &actorapi.PrepareResponse{RefusesBatchPack: true}, r.commitBatchPack(staged, mutations...))
	require.False(t, hasObject(r.openView(), mutations[2].Updates[0].New))
}

func TestPrepare_refusesABatchPackWithoutOneOfItsPushes(t *testing.T) {
	t.Parallel()
	n := newTestNode(t)
	r := n.createRepository()
	mutations := n.newBranchPushes(3, r.pushCommit(mainBranch))
	staged := r.ingestBatch(mutations...)
	staged.IncludedPushes = staged.IncludedPushes[1:]
	require.True(t, r.commitBatchPack(staged, mutations...).RefusesBatchPack)
}

func TestPrepare_refusesABatchPackThatPrecedesACollection(t *testing.T) {
	t.Parallel()
	n := newTestNode(t)
	r := n.createRepository()
	r.pushCommit(mainBranch)
	garbage := r.pushCommit("refs/heads/deleted")
	r.push(newMutation(nil, model.RefUpdate{Name: "refs/heads/deleted", Old: garbage}))
	mutations := n.newBranchPushes(2, garbage)
	staged := r.ingestBatch(mutations...)
	require.NotNil(t, r.push(r.stageCollection(actorapi.CollectionRequest{IsImmediate: true})).Change.Collection)
	require.True(t, r.commitBatchPack(staged, mutations...).RefusesBatchPack)
}

func TestIngest_keepsTheDeltaChainsOfBatchPacksShort(t *testing.T) {
	t.Parallel()
	n := newTestNode(t)
	r := n.createRepository()
	r.pushCommit(mainBranch)
	var tips, blobs [2]object.ID
	contents := [2]string{"first\n", "second\n"}
	for range 3 * maxBatchDepth {
		var mutations []actorapi.Mutation
		for index := range tips {
			var builder gittest.PackBuilder
			if blobs[index].IsZero() {
				builder.AddObject(object.TypeBlob, []byte(contents[index]))
			} else {
				builder.AddRefDelta(blobs[index], gittest.EncodeDelta(len(contents[index]), 1, "line\n"))
				contents[index] += "line\n"
			}
			blobs[index] = gittest.ComputeID(object.TypeBlob, []byte(contents[index]))
			commit := builder.AddCommitOfTree(builder.AddObject(object.TypeTree, append([]byte("100644 file\x00"), blobs[index].Bytes()...)), tips[index])
			mutations = append(mutations, newMutation(builder.Encode(), model.RefUpdate{Name: fmt.Sprint("refs/heads/", index), Old: tips[index], New: commit}))
			tips[index] = commit
		}
		require.NotNil(t, r.commitBatchPack(r.ingestBatch(mutations...), mutations...).Effect)
		store := r.openView().Store
		location, err := store.Locate(blobs[0])
		require.NoError(t, err)
		require.LessOrEqual(t, store.GetEntry(location).Depth, maxBatchDepth)
	}
}
