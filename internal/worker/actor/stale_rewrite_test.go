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

func (r *testRepository) stageImmediateCollection() actorapi.Mutation {
	return r.stageCollection(actorapi.CollectionRequest{IsImmediate: true})
}

func (r *testRepository) deleteRef(name string, old object.ID) {
	r.pushAccepted(newMutation(nil, model.RefUpdate{Name: name, Old: old}))
}

func TestHost_Prepare_ignoresARewriteWhoseInputWasReplaced(t *testing.T) {
	node := newTestNode(t)
	for name, stageTwice := range map[string]func(*testRepository) (_ *testRepository, first, second actorapi.Mutation){
		"collection of own packs": func(r *testRepository) (_ *testRepository, first, second actorapi.Mutation) {
			garbage := r.pushCommit("refs/heads/topic")
			r.pushCommit(mainBranch)
			r.deleteRef("refs/heads/topic", garbage)
			return r, r.stageImmediateCollection(), r.stageImmediateCollection()
		},
		"collection of a lineage": func(parent *testRepository) (_ *testRepository, first, second actorapi.Mutation) {
			tag := parent.pushTaggedCommit()
			r := parent.fork()
			r.deleteRef(releaseTag, tag)
			return r, r.stageImmediateCollection(), r.stageImmediateCollection()
		},
		"flattening": func(r *testRepository) (_ *testRepository, first, second actorapi.Mutation) {
			for range actorapi.MaxAncestors + 1 {
				r.pushCommit(mainBranch)
				r = r.fork()
			}
			return r, r.stageCompaction(), r.stageCompaction()
		},
	} {
		r, first, second := stageTwice(node.createRepository())
		var effect layer.Effect
		require.NoError(t, layer.Decode(r.push(first, second).Effect, &effect), name)
		require.LessOrEqual(t, len(effect.AddedPacks), 1, name)
		require.Empty(t, r.push(second).Effect, name)
	}
}

func (r *testRepository) landNewParentCommit(parent *testRepository) (rejections []string) {
	landing := newLanding(model.StrategyFastForward, parent.pushCommit(mainBranch), nil)
	landing.Landing.ParentRef, landing.Parent = mainBranch, &actorapi.ParentVersion{Lineage: parent.fork().state.Lineage}
	return r.push(landing).Results[0].Rejections
}

func TestHost_Prepare_refusesLayersOfTheParentThatLackAKeptTag(t *testing.T) {
	node := newTestNode(t)
	parent := node.createRepository()
	tag := parent.pushTaggedCommit()
	fork := parent.forkWith(actorapi.ForkPointRequest{Ref: "main", KeepsTags: true})
	parent.deleteRef(releaseTag, tag)
	require.Empty(t, fork.landNewParentCommit(parent))
	parent.push(parent.stageImmediateCollection())
	require.Equal(t, []string{protocol.CannotShareReason}, fork.landNewParentCommit(parent))
}

func TestHost_Prepare_refusesLayersOfTheParentThatLackADeltaBase(t *testing.T) {
	const topicBranch = "refs/heads/topic"
	node := newTestNode(t)
	parent := node.createRepository()
	parent.pushCommit(mainBranch)
	topic, data := newCommitOfFiles(object.ID{}, "base")
	parent.pushAccepted(newMutation(data, model.RefUpdate{Name: topicBranch, New: topic}))
	fork := parent.forkAt(mainBranch, "")

	// A push cannot name a hidden delta base, so this one runs without the restriction.
	var builder gittest.PackBuilder
	builder.AddRefDelta(gittest.ComputeID(object.TypeBlob, []byte("base")), gittest.EncodeDelta(len("base"), 1, " suffix"))
	restricted := fork.state.Lineage
	fork.state.Lineage = model.Lineage{Ancestors: restricted.Ancestors}
	node.restartHosts()
	fork.pushAccepted(newMutation(builder.Encode(), model.RefUpdate{Name: "refs/tags/blob", New: gittest.ComputeID(object.TypeBlob, []byte("base suffix"))}))
	fork.state.Lineage = restricted
	node.restartHosts()

	parent.deleteRef(topicBranch, topic)
	require.Empty(t, fork.landNewParentCommit(parent))
	parent.push(parent.stageImmediateCollection())
	require.Equal(t, []string{protocol.CannotShareReason}, fork.landNewParentCommit(parent))
}
