package actor

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/object"
	"gitfleet/internal/worker/actorapi"
)

func TestHost_Compact_countsOnlyVersionsWithARemovedObjectAfterALineageChange(t *testing.T) {
	const secretBranch = "refs/heads/secret"
	for name, test := range map[string]struct {
		dropObject func(r *testRepository, tag object.ID)
		// expected is for the versions before and after dropObject.
		expected [2]bool
	}{
		"nothing":    {func(r *testRepository, _ object.ID) { r.pushCommit(mainBranch) }, [2]bool{false, false}},
		"own commit": {func(r *testRepository, _ object.ID) { r.deleteRef(secretBranch, r.pushCommit(secretBranch)) }, [2]bool{false, true}},
		"kept tag":   {func(r *testRepository, tag object.ID) { r.deleteRef(releaseTag, tag) }, [2]bool{true, true}},
		"first tip":  {func(r *testRepository, _ object.ID) { r.pushRandomCommit(mainBranch, 10) }, [2]bool{true, true}},
	} {
		for _, isNested := range []bool{false, true} {
			parent := newTestNode(t).createRepository()
			tag := parent.pushTaggedCommit()
			parent.pushCommit(mainBranch)
			r := parent.forkWith(actorapi.ForkPointRequest{Ref: "main", KeepsTags: true})
			if isNested {
				r.pushCommit(mainBranch)
				r = r.fork()
			}
			pinnedSeqs := []uint64{r.state.Seq}
			test.dropObject(r, tag)
			pinnedSeqs = append(pinnedSeqs, r.state.Seq)
			require.NotNil(t, r.push(r.stageCollection(actorapi.CollectionRequest{IsImmediate: true, PinnedSeqs: pinnedSeqs})).Change.Lineage)
			actual := [2]bool{r.state.Collected.Contains(pinnedSeqs[0]), r.state.Collected.Contains(pinnedSeqs[1])}
			require.Equal(t, test.expected, actual, "%s, isNested is %t", name, isNested)
		}
	}
}

func TestHost_Compact_countsAVersionThatInheritsWhatAnEarlierPruneCopied(t *testing.T) {
	parent := newTestNode(t).createRepository()
	tag := parent.pushTaggedCommit()
	r := parent.forkWith(actorapi.ForkPointRequest{Ref: "main", KeepsTags: true})
	r.pushCommit(mainBranch)
	request := actorapi.CollectionRequest{IsImmediate: true, PinnedSeqs: []uint64{r.state.Seq}}
	require.NotNil(t, r.push(r.stageCollection(request)).Change.Lineage)
	r.deleteRef(releaseTag, tag)
	r.push(r.stageCollection(request))
	require.False(t, hasObject(r.openView(), tag))
	require.True(t, r.state.Collected.Contains(request.PinnedSeqs[0]))
}
