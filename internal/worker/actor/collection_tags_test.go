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

const releaseTag = "refs/tags/release"

func newTagPack(target object.ID, targetType object.Type) (object.ID, []byte) {
	var builder gittest.PackBuilder
	id := builder.AddObject(object.TypeTag, fmt.Appendf(nil, "object %s\ntype %s\ntag release\ntagger %s\n\nRelease\n", target, targetType, testSignature))
	return id, builder.Encode()
}

// pushTaggedCommit returns the annotated tag of a new commit on mainBranch.
func (r *testRepository) pushTaggedCommit() object.ID {
	tag, data := newTagPack(r.pushCommit(mainBranch), object.TypeCommit)
	r.pushAccepted(newMutation(data, model.RefUpdate{Name: releaseTag, New: tag}))
	return tag
}

func TestHost_Compact_keepsTheTagListOfARestrictedFork(t *testing.T) {
	parent := newTestNode(t).createRepository()
	tag := parent.pushTaggedCommit()
	for _, isImmediate := range []bool{false, true} {
		fork := parent.forkWith(actorapi.ForkPointRequest{Ref: "main", KeepsTags: true})
		garbage := fork.pushCommit("refs/heads/topic")
		fork.deleteRef("refs/heads/topic", garbage)
		fork.push(fork.stageCollection(actorapi.CollectionRequest{IsImmediate: isImmediate, MarkSeq: fork.state.Seq}))
		fork.node.restartHosts()
		view := fork.openView()
		require.False(t, hasObject(view, garbage), "isImmediate %t", isImmediate)
		require.True(t, hasObject(view, tag), "isImmediate %t", isImmediate)
	}
}

func TestHost_Compact_immediatelyHidesADeletedInheritedTag(t *testing.T) {
	parent := newTestNode(t).createRepository()
	tag := parent.pushTaggedCommit()
	for _, fork := range []*testRepository{parent.fork(), parent.forkWith(actorapi.ForkPointRequest{Ref: "main", KeepsTags: true})} {
		fork.deleteRef(releaseTag, tag)
		fork.push(fork.stageImmediateCollection())
		require.False(t, hasObject(fork.openView(), tag))
	}
}

func TestHost_Prepare_refusesAStagedTagOfACollectedTag(t *testing.T) {
	parent := newTestNode(t).createRepository()
	inner := parent.pushTaggedCommit()
	for _, r := range []*testRepository{parent.fork(), parent} { // The fork only hides the tag.
		r.deleteRef(releaseTag, inner)
		outer, data := newTagPack(inner, object.TypeTag)
		staged := actorapi.Mutation{PendingPack: r.ingest(data).PendingPack, Updates: []model.RefUpdate{{Name: releaseTag, New: outer}}}
		r.push(r.stageImmediateCollection())
		require.Equal(t, reasonCollected, r.push(staged).Results[0].UnpackError)
	}
}
