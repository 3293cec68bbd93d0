package actor

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/object"
	"gitfleet/internal/model"
	"gitfleet/internal/support/prerequisite"
	"gitfleet/internal/worker/actorapi"
)

func newUpdate(name string, old, target object.ID) model.RefUpdate {
	return model.RefUpdate{Name: "refs/" + name, Old: old, New: target}
}

func TestHost_Prepare_appliesRefRules(t *testing.T) {
	parent := newTestNode(t).createRepository()
	first, second, other := parent.pushCommit(mainBranch), parent.pushCommit(mainBranch), parent.pushCommit("refs/heads/a/b")
	blob := gittest.ComputeID(object.TypeBlob, []byte("content 1"))
	absent, _ := parent.node.newCommit()
	padded := object.NewID(append(slices.Clone(first.Bytes()), "123456789012"...))
	var zero object.ID
	type updates = []model.RefUpdate
	create := func(name string) model.RefUpdate { return newUpdate(name, zero, first) }
	for name, test := range map[string]struct {
		updates               updates
		atomic, denyForcePush bool
		// expected has a part of each update's reason, or "" if that is accepted.
		expected []string
	}{
		"stale update":          {updates: updates{newUpdate("heads/main", first, other)}, expected: []string{reasonStale}},
		"stale deletion":        {updates: updates{newUpdate("heads/a/b", first, zero)}, expected: []string{reasonStale}},
		"creation of same id":   {updates: updates{newUpdate("heads/main", zero, second)}, expected: []string{reasonStale}},
		"forced update":         {updates: updates{newUpdate("heads/main", second, other)}, expected: []string{""}},
		"partial":               {updates: updates{create("heads/x"), create("heads/main")}, expected: []string{"", reasonStale}},
		"atomic":                {updates: updates{create("heads/x"), create("heads/main")}, atomic: true, expected: []string{reasonAtomic, reasonStale}},
		"invalid name":          {updates: updates{create("heads/a..b")}, expected: []string{`".."`}},
		"long component":        {updates: updates{create("heads/" + strings.Repeat("x", 250)), create("tags/" + strings.Repeat("x", 251) + "/y")}, expected: []string{"", "250 bytes"}},
		"duplicate name":        {updates: updates{create("heads/x"), create("heads/x")}, expected: []string{reasonDuplicate, reasonDuplicate}},
		"missing object":        {updates: updates{newUpdate("heads/x", zero, absent)}, expected: []string{reasonMissingObject}},
		"other object format":   {updates: updates{newUpdate("heads/x", zero, padded)}, expected: []string{reasonObjectFormat}},
		"blob":                  {updates: updates{newUpdate("heads/x", zero, blob), newUpdate("tags/x", zero, blob)}, expected: []string{reasonNotCommit, ""}},
		"default branch":        {updates: updates{newUpdate("heads/main", second, zero)}, expected: []string{reasonDefaultBranch}},
		"inherited conflict":    {updates: updates{create("heads/a"), create("heads/a/b/c"), create("heads/a/c")}, expected: []string{"exists", "exists", ""}},
		"conflict within push":  {updates: updates{create("heads/x"), create("heads/x/y"), create("heads/y/z"), create("heads/y")}, expected: []string{"", "exists", "", "exists"}},
		"replacement":           {updates: updates{create("heads/a"), newUpdate("heads/a/b", other, zero)}, expected: []string{"", ""}},
		"atomic replacement":    {updates: updates{create("heads/a"), newUpdate("heads/a/b", other, zero)}, atomic: true, expected: []string{"", ""}},
		"denied replacement":    {updates: updates{create("heads/a"), newUpdate("heads/a/b", other, zero)}, atomic: true, denyForcePush: true, expected: []string{reasonAtomic, reasonDeletion}},
		"denied rewind":         {updates: updates{newUpdate("heads/main", second, first)}, denyForcePush: true, expected: []string{reasonNonFastForward}},
		"denied unrelated":      {updates: updates{newUpdate("heads/a/b", other, second)}, denyForcePush: true, expected: []string{reasonNonFastForward}},
		"denied branch removal": {updates: updates{newUpdate("heads/a/b", other, zero)}, denyForcePush: true, expected: []string{reasonDeletion}},
	} {
		fork := parent.fork()
		fork.state.DenyForcePush = test.denyForcePush
		expectedRefs := collectRefs(fork.openView())
		reasons := make([]string, len(test.updates))
		copy(reasons, fork.push(actorapi.Mutation{Updates: test.updates, Atomic: test.atomic}).Results[0].Rejections)
		for index, update := range test.updates {
			require.Contains(t, reasons[index], test.expected[index], name)
			if test.expected[index] == "" {
				require.Empty(t, reasons[index], name)
				expectedRefs[update.Name] = update.New
			}
		}
		maps.DeleteFunc(expectedRefs, func(_ string, id object.ID) bool { return id.IsZero() })
		require.Equal(t, expectedRefs, collectRefs(fork.openView()), name)
		require.Equal(t, len(expectedRefs), fork.openView().Refs.Len(), name)
	}
}

func TestHost_Prepare_denyForcePushAcceptsMerge(t *testing.T) {
	r := newTestNode(t).createRepository()
	r.state.DenyForcePush = true
	old, other := r.pushCommit(mainBranch), r.pushCommit("refs/heads/other")
	merge, data := r.node.newCommit(other, old)
	require.Zero(t, r.push(newMutation(data, newUpdate("heads/main", old, merge))).Results[0])
}

func TestHost_Prepare_batchStoresOnlyAcceptedPushes(t *testing.T) {
	r := newTestNode(t).createRepository()
	base := r.pushCommit(mainBranch)
	winner, winnerPack := r.node.newCommit(base)
	loser, loserPack := r.node.newCommit(base)
	afterLoser, afterLoserPack := r.node.newCommit(loser)
	afterWinner, afterWinnerPack := r.node.newCommit(winner)
	shallow := newMutation(afterLoserPack, newUpdate("heads/x", object.ID{}, afterLoser))
	shallow.FromShallow = true
	response := r.push(
		newMutation(winnerPack[:len(winnerPack)-1], newUpdate("heads/main", base, winner)),
		newMutation(winnerPack, newUpdate("heads/main", base, winner)),
		newMutation(loserPack, newUpdate("heads/main", base, loser)),
		newMutation(loserPack, newUpdate("heads/main/x", object.ID{}, loser), newUpdate("tags/base", object.ID{}, base)),
		newMutation(afterLoserPack, shallow.Updates...),
		shallow,
		newMutation(afterWinnerPack, newUpdate("heads/main", winner, afterWinner)),
	)
	results := response.Results
	require.NotEmpty(t, results[0].UnpackError)
	require.Zero(t, results[1])
	require.Equal(t, []string{reasonStale}, results[2].Rejections)
	require.Empty(t, results[3].Rejections[1])
	require.Contains(t, results[4].UnpackError, loser.String())
	require.Equal(t, []string{reasonShallow}, results[5].Rejections)
	require.Zero(t, results[6])
	require.Equal(t, []model.Ref{{Name: mainBranch, ID: afterWinner}, {Name: "refs/tags/base", ID: base}}, response.Refs.Refs)
	require.False(t, hasObject(r.openView(), loser))
}

func TestHost_Prepare_peelsNestedTags(t *testing.T) {
	r := newTestNode(t).createRepository()
	commit := r.pushCommit(mainBranch)
	var builder gittest.PackBuilder
	inner := builder.AddObject(object.TypeTag, fmt.Appendf(nil, "object %s\ntype commit\ntag inner\n\n", commit))
	outer := builder.AddObject(object.TypeTag, fmt.Appendf(nil, "object %s\ntype tag\ntag outer\n\n", inner))
	expected := []model.Ref{{Name: mainBranch, ID: commit}, {Name: "refs/tags/outer", ID: outer, Peeled: commit}}
	require.Equal(t, expected, r.push(newMutation(builder.Encode(), newUpdate("tags/outer", object.ID{}, outer))).Refs.Refs)

	r.pushCommit(mainBranch)
	require.Equal(t, expected, r.forkAt("outer", "").prepare().Refs.Refs)
}

func TestHost_Prepare_enforcesRefLimit(t *testing.T) {
	prerequisite.SkipIfShort(t)
	parent := newTestNode(t).createRepository()
	commit := parent.pushCommit(mainBranch)
	updates := make([]model.RefUpdate, MaxRefCount-1)
	for index := range updates {
		updates[index] = newUpdate(fmt.Sprint("tags/", index), object.ID{}, commit)
	}
	response := parent.push(newMutation(nil, updates...))
	require.Zero(t, response.Results[0])
	require.Nil(t, response.Refs)

	fork, creation := parent.fork(), newUpdate("tags/new", object.ID{}, commit)
	require.Equal(t, []string{reasonRefLimit}, fork.push(newMutation(nil, creation)).Results[0].Rejections)
	require.Zero(t, fork.push(newMutation(nil, creation, newUpdate("tags/0", commit, object.ID{}))).Results[0])
	require.True(t, callHost(fork.node, (*Host).ListRefs, &actorapi.ListRefsRequest{Repo: fork.state, Limit: 10}).Omitted)
	require.Len(t, callHost(fork.node, (*Host).ListRefs, &actorapi.ListRefsRequest{Repo: fork.state}).Refs, MaxRefCount)
}

func TestHost_ListRefs_advertisesForkPointAndFormerTips(t *testing.T) {
	parent := newTestNode(t).createRepository()
	forkPoint, fork := parent.pushCommit(mainBranch), parent.fork()
	var tips []object.ID
	for range 50 {
		tips = append(tips, fork.pushCommit(mainBranch))
	}
	haves := callHost(fork.node, (*Host).ListRefs, &actorapi.ListRefsRequest{Repo: fork.state}).Haves
	require.Subset(t, haves, []object.ID{forkPoint, tips[48]})
	require.Less(t, len(haves), 8)
}

func TestHost_Ingest_isDecidedOnLaterState(t *testing.T) {
	r := newTestNode(t).createRepository()
	base := r.pushCommit(mainBranch)
	large, data := r.node.newCommit(base)
	require.NotEmpty(t, r.ingest(data[:len(data)-1]).UnpackError)
	response := r.ingest(data)
	r.pushCommit(mainBranch)

	rejected := r.push(actorapi.Mutation{PendingPack: response.PendingPack, Updates: []model.RefUpdate{newUpdate("heads/main", base, large)}})
	require.Equal(t, []string{reasonStale}, rejected.Results[0].Rejections)
	require.Nil(t, rejected.Effect)

	child, childData := r.node.newCommit(large)
	shallow := actorapi.Mutation{PendingPack: r.ingest(childData).PendingPack, FromShallow: true, Updates: []model.RefUpdate{newUpdate("heads/x", object.ID{}, child)}}
	require.Equal(t, []string{reasonShallow}, r.push(shallow).Results[0].Rejections)

	accepted := r.pushLarge(data, newUpdate("heads/x", object.ID{}, large))
	require.Equal(t, int64(len(data)), accepted.Change.AddedExtents[0].Size)
	r.node.restartHosts()
	_, _, err := r.openView().Store.ReadObject(large)
	require.NoError(t, err)
}

func BenchmarkPrepare(b *testing.B) {
	parent := newTestNode(b).createRepository()
	tip, r := parent.pushCommit(mainBranch), parent.fork()
	for range 30 {
		tip = r.pushCommit(mainBranch)
	}
	id, data := r.node.newCommit(tip)
	mutation := newMutation(data, newUpdate("heads/main", tip, id))
	for b.Loop() {
		r.prepare(mutation)
	}
}

func TestHost_Prepare_reportsOnlyStoredDiffsOfOneParent(t *testing.T) {
	node := newTestNode(t)
	repository := node.createRepository()
	parent, other := repository.pushCommit(mainBranch), repository.pushCommit("refs/heads/other")
	merge, mergePack := node.newCommit(other, parent)
	winner, winnerPack := node.newCommit(parent)
	loser, loserPack := node.newCommit(parent)
	response := repository.push(
		newMutation(mergePack, model.RefUpdate{Name: "refs/heads/other", Old: other, New: merge}),
		newMutation(winnerPack, model.RefUpdate{Name: mainBranch, Old: parent, New: winner}),
		newMutation(loserPack, model.RefUpdate{Name: mainBranch, Old: parent, New: loser}),
		newMutation(winnerPack, model.RefUpdate{Name: "refs/heads/copy", New: winner}),
	)
	require.Len(t, response.CommitDiffs, 1)
	diff := response.CommitDiffs[0]
	require.Equal(t, actorapi.CommitDiff{MutationIndex: 1, Commit: winner, Parent: parent, Index: diff.Index}, diff)
	require.Contains(t, string(diff.Index), string(winner.Bytes()))
}
