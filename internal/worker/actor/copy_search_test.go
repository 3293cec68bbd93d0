package actor

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/object"
	"gitfleet/internal/model"
	"gitfleet/internal/support/quota"
	"gitfleet/internal/worker/actorapi"
)

// The work budget of a shared worker suffices for the commits between two checkpoints of merge.CopyFilter, but not for commitCount.
func TestHost_Prepare_resumesAnInterruptedSearchForCopies(t *testing.T) {
	const commitCount, maxAttemptCount = 30_000, 6
	r := newTestNode(t).createRepository()
	landCommit := func(source object.ID, data []byte) model.Landing {
		return r.push(newLanding(model.StrategyRebase, source, data)).Results[0].Landings[0]
	}
	base, baseData := newCommitOfFiles(object.ID{}, "a")
	r.pushAccepted(newMutation(baseData, model.RefUpdate{Name: mainBranch, New: base}))
	landCommit(newCommitOfFiles(base, "a", "b"))
	landed := landCommit(newCommitOfFiles(base, "a", "reverted")).New
	var builder gittest.PackBuilder
	tip, revertedTree := landed, addTreeOfFiles(&builder, "a", "b")
	for range commitCount {
		tip = builder.AddUncompressedObject(object.TypeCommit, fmt.Appendf(nil, "tree %s\nparent %s\nauthor %s\ncommitter %[3]s\n\n%s\n",
			revertedTree, tip, "Test <test@example.com> 1800000000 +0000", strings.Repeat("x", 1400)))
	}
	r.pushAccepted(newMutation(builder.Encode(), model.RefUpdate{Name: mainBranch, Old: landed, New: tip}))
	r.node.restartHosts()
	r.node.host.resident.maxBytes = quota.MaxLayerBytes // The object cache borrows the rest, and a cached commit costs no work.

	var unrelated gittest.PackBuilder
	source := unrelated.AddObject(object.TypeCommit, fmt.Appendf(nil, "tree %s\nparent %s\nauthor %s\ncommitter %[3]s\n\nUnrelated\n",
		addTreeOfFiles(&unrelated, "a", "b", "c"), tip, "Test <test@example.com> 1700000000 +0000"))
	request := &actorapi.PrepareRequest{
		Repo: r.state, Mutations: []actorapi.Mutation{newLanding(model.StrategyRebase, source, unrelated.Encode())}, ClusterVersion: r.node.clusterVersion,
	}
	r.openView()
	response, err := runCall(t.Context(), r.node.host, (*Host).Prepare, request)
	require.ErrorIs(t, err, quota.ErrOverLimit)
	for count := 1; count < maxAttemptCount && err != nil; count++ {
		response, err = runCall(t.Context(), r.node.host, (*Host).Prepare, request)
	}
	require.NoError(t, err, "the search has not resumed")
	require.Equal(t, source, response.Results[0].Landings[0].New)

	// The filter that those attempts have built must contain the copy behind the first checkpoint.
	reapplied, data := newCommitOfFiles(tip, "a", "b", "reverted")
	request.Mutations = []actorapi.Mutation{newLanding(model.StrategyRebase, reapplied, data)}
	require.True(t, callHost(r.node, (*Host).Prepare, request).Results[0].Landings[0].IsUnmergeable)
}
