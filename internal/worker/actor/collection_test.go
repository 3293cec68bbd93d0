package actor

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/object"
	"gitfleet/internal/model"
	"gitfleet/internal/worker/actorapi"
)

// A large push is validated, and a collection is planned, while the parent of the pushed commit is garbage.
func TestHost_Prepare_commitsOnlyOneOfACollectionAndAPushThatNeedsItsGarbage(t *testing.T) {
	const topicBranch, push, collection = "refs/heads/topic", 0, 1
	node := newTestNode(t)
	for _, batches := range [][][]int{{{push}, {collection}}, {{collection}, {push}}, {{push, collection}}, {{collection, push}}} {
		r := node.createRepository()
		r.pushCommit(mainBranch)
		garbage := r.pushCommit(topicBranch)
		r.pushAccepted(newMutation(nil, model.RefUpdate{Name: topicBranch, Old: garbage}))
		child, data := node.newCommit(garbage)
		mutations := []actorapi.Mutation{
			push:       {PendingPack: r.ingest(data).PendingPack, Updates: []model.RefUpdate{{Name: topicBranch, New: child}}},
			collection: r.stageCollection(actorapi.CollectionRequest{IsImmediate: true}),
		}
		for _, indexes := range batches {
			var batch []actorapi.Mutation
			for _, index := range indexes {
				batch = append(batch, mutations[index])
			}
			r.push(batch...)
		}
		view := r.openView()
		isPushed := collectRefs(view)[topicBranch] == child
		require.Equal(t, len(batches) == 2 && batches[0][0] == push, isPushed, "batches %v", batches)
		require.Equal(t, isPushed, hasObject(view, garbage), "batches %v", batches)
	}
}

func TestHost_Compact_collectsOnlyWhatHasBeenGarbageSinceTheMark(t *testing.T) {
	const topicBranch = "refs/heads/topic"
	r := newTestNode(t).createRepository()
	deleteTopic := func(tip object.ID) object.ID {
		r.pushAccepted(newMutation(nil, model.RefUpdate{Name: topicBranch, Old: tip}))
		return tip
	}
	expired, reused, marked := deleteTopic(r.pushCommit(topicBranch)), deleteTopic(r.pushCommit(topicBranch)), r.pushCommit(topicBranch)
	request := actorapi.CollectionRequest{MarkSeq: r.state.Seq}
	deleteTopic(marked)
	var builder gittest.PackBuilder
	unreferenced, tip := builder.AddObject(object.TypeBlob, []byte("unreferenced")), builder.AddCommit(nil)
	r.pushAccepted(newMutation(builder.Encode(), model.RefUpdate{Name: mainBranch, New: tip}))

	outdated := r.stageCollection(request)
	r.pushAccepted(newMutation(nil, model.RefUpdate{Name: topicBranch, New: reused}))
	deleteTopic(reused)
	require.Nil(t, r.push(outdated).Effect, "a ref has named garbage during the collection")
	r.push(r.stageCollection(request))
	for id, expected := range map[object.ID]bool{expired: false, reused: true, marked: true, unreferenced: true} {
		require.Equal(t, expected, hasObject(r.openView(), id))
	}
}
