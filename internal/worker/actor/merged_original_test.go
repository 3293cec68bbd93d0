package actor

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/object"
	"gitfleet/internal/model"
)

// The allocations of one trial merge grow with commitCount, so those of a linear number grow at most with its square.
func TestHost_Prepare_checksAMergingPullWithLinearlyManyTrialMerges(t *testing.T) {
	countAllocations := func(commitCount int) uint64 {
		r := newTestNode(t).createRepository()
		landCommit := func(source object.ID, data []byte) object.ID {
			result := r.push(newLanding(model.StrategyRebase, source, data)).Results[0]
			require.NotEmpty(t, result.Landings, "%+v", result)
			return result.Landings[0].New
		}
		base, baseData := newCommitOfFiles(object.ID{}, "a")
		r.pushAccepted(newMutation(baseData, model.RefUpdate{Name: mainBranch, New: base}))
		landCommit(newCommitOfFiles(base, "a", "b"))
		var originals gittest.PackBuilder
		source, blob := base, originals.AddObject(object.TypeBlob, []byte("a"))
		entries := fmt.Appendf(nil, "100644 a\x00%s", blob.Bytes())
		baseTree := originals.AddObject(object.TypeTree, entries)
		var scratchEntries []byte
		for index := range commitCount {
			scratchEntries = fmt.Appendf(scratchEntries, "100644 %03d\x00%s", index, blob.Bytes())
			scratch := originals.AddObject(object.TypeTree, scratchEntries)
			tree := originals.AddObject(object.TypeTree, fmt.Appendf(nil, "%s40000 scratch\x00%s", entries, scratch.Bytes()))
			source = originals.AddObject(object.TypeCommit, fmt.Appendf(nil,
				"tree %s\nparent %s\nauthor %s\ncommitter %[3]s\n\nStep %d\n", tree, source, "Test <test@example.com> 1700000000 +0000", index))
		}
		source = originals.AddCommitOfTree(baseTree, source)
		tip := landCommit(source, originals.Encode())
		merge := originals.AddCommitOfTree(addTreeOfFiles(new(gittest.PackBuilder), "a", "b"), source, tip)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		require.Equal(t, merge, landCommit(merge, originals.Encode()))
		runtime.ReadMemStats(&after)
		return after.Mallocs - before.Mallocs
	}
	require.Less(t, countAllocations(120), 4*4*countAllocations(30))
}
