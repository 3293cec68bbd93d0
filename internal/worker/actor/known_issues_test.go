package actor

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/pktline"
	"gitfleet/internal/model"
	"gitfleet/internal/support/knownbug"
	"gitfleet/internal/worker/actorapi"
)

func TestHost_Compact_knownIssueCountsAnOlderForkAfterALineageChange(t *testing.T) {
	parent := newTestNode(t).createRepository()
	parent.pushTaggedCommit()
	r := parent.forkWith(actorapi.ForkPointRequest{Ref: "main", KeepsTags: true})
	pinnedSeq := r.state.Seq
	r.deleteRef("refs/heads/secret", r.pushCommit("refs/heads/secret"))
	r.push(r.stageCollection(actorapi.CollectionRequest{IsImmediate: true, PinnedSeqs: []uint64{pinnedSeq}}))
	knownbug.ExpectFailure(t, "a prune of a fork can name forks without a removed object", func(t require.TestingT) {
		require.False(t, r.state.Collected.Contains(pinnedSeq))
	})
}

func TestHost_Compact_knownIssueIgnoresWhatARecentAncestorNamedAgain(t *testing.T) {
	const topicBranch = "refs/heads/topic"
	root := newTestNode(t).createRepository()
	garbage := root.pushRandomCommit(topicBranch, 400<<10)
	root.deleteRef(topicBranch, garbage)
	child := root.fork()
	child.pushAccepted(newMutation(nil, model.RefUpdate{Name: topicBranch, New: garbage}))
	child.deleteRef(topicBranch, garbage)
	fork := child.fork()
	fork.absorbAncestors(1)
	isKept := hasObject(fork.openView(), garbage)
	knownbug.ExpectFailure(t, "a fork does not inherit the renewed retention of an old commit", func(t require.TestingT) { require.True(t, isKept) })
}

// The gateway continues a response only if the repeated request yields the same pack.
func TestHost_Fetch_knownIssueRepeatedPlanChangesWithATag(t *testing.T) {
	r := newTestNode(t).createRepository()
	tip := r.pushCommit(mainBranch)
	body := pktline.AppendLine(pktline.AppendFlush(pktline.AppendLine(nil, "want ", tip.String(), " include-tag")), "done")
	planClone := func() *actorapi.FetchResponse {
		return callHost(r.node, (*Host).Fetch, &actorapi.FetchRequest{Repo: r.state, Body: body})
	}
	first := planClone()
	tag, data := newTagPack(tip, object.TypeCommit)
	r.pushAccepted(newMutation(data, model.RefUpdate{Name: releaseTag, New: tag}))
	repeated := planClone()
	knownbug.ExpectFailure(t, "a clone that loses a node cannot continue after a compaction or tag update", func(t require.TestingT) {
		require.Equal(t, first.Plan.ObjectCount, repeated.Plan.ObjectCount)
	})
}

func TestHost_Compact_knownIssueKeepsTheCreditOfRemovedCopiesForOwnRefs(t *testing.T) {
	const largeBranch = "refs/heads/large"
	parent := newTestNode(t).createRepository()
	tip, large := parent.pushCommit(mainBranch), parent.pushRandomCommit(largeBranch, 50_000)
	parent.deleteRef("refs/heads/topic", parent.pushCommit("refs/heads/topic"))
	fork := parent.fork()
	fork.push(fork.stageRequest(fork.newPruneRequest(0)))
	updates := []model.RefUpdate{{Name: largeBranch, Old: large}}
	for index := range 1000 {
		updates = append(updates, model.RefUpdate{Name: fmt.Sprint("refs/tags/", index), New: tip})
	}
	fork.pushAccepted(newMutation(nil, updates...))
	fork.push(fork.stageImmediateCollection())
	require.False(t, hasObject(fork.openView(), large))
	knownbug.ExpectFailure(t, "a fork with many own refs keeps the quota credit of removed copies", func(t require.TestingT) {
		require.LessOrEqual(t, fork.copiedBytes, fork.sizeBytes)
	})
}
