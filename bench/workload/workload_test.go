package workload

import (
	"bytes"
	"maps"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"gitfleet/bench/stockgit"
	"gitfleet/internal/support/propertytest"
)

var smallShape = Shape{FileCount: 100, CommitCount: 10}

func TestBranch_PrepareChange_isValidForGit(t *testing.T) {
	directory := t.TempDir()
	runGit := func(input []byte, arguments ...string) string {
		output, err := stockgit.Run(directory, bytes.NewReader(input), arguments...)
		require.NoError(t, err)
		return output
	}
	baseline := NewBaseline(1, smallShape)
	runGit(nil, "init", "--bare")
	runGit(baseline.Pack, "index-pack", "--stdin", "--strict")
	branch := baseline.NewBranch(2)
	for _, commitCount := range []int{1, 1, 40, 1, 7} {
		change := branch.PrepareChange(commitCount)
		runGit(change.Pack, "index-pack", "--stdin", "--strict", "--fix-thin")
		branch.AcceptChange(change)
	}
	runGit(nil, "update-ref", "HEAD", branch.GetTip().String())
	require.Empty(t, runGit(nil, "fsck", "--full", "--strict", "--unreachable"))
	require.Equal(t, "60", runGit(nil, "rev-list", "--count", "HEAD"))
	require.Equal(t, "blob", runGit(nil, "cat-file", "-t", "HEAD:"+FirstFilePath))
}

func TestNewBaseline_dependsOnlyOnSeed(t *testing.T) {
	require.Equal(t, NewBaseline(1, smallShape).Pack, NewBaseline(1, smallShape).Pack)
	require.NotEqual(t, NewBaseline(1, smallShape).GetTip(), NewBaseline(2, smallShape).GetTip())
}

func TestBranch_ListObjects_regeneratesDistinctObjects(t *testing.T) {
	baseline := NewBaseline(1, smallShape)
	propertytest.Check(t, func(t *rapid.T) {
		branch, entryCount := baseline.NewBranch(rapid.Uint64().Draw(t, "seed")), 0
		all := maps.Clone(baseline.TipObjects)
		for _, commitCount := range rapid.SliceOfN(rapid.IntRange(1, 20), 1, 4).Draw(t, "commitCounts") {
			first, change := branch.CountCommits(), branch.PrepareChange(commitCount)
			branch.AcceptChange(change)
			added, previous := branch.ListObjects(first, branch.CountCommits())
			require.NotZero(t, added[change.New].Type)
			maps.Copy(all, added)
			maps.Copy(all, previous)
			entryCount += len(change.Entries)
			require.Equal(t, len(baseline.TipObjects)+entryCount, len(all))
		}
	})
}

func BenchmarkBranch_PrepareChange(b *testing.B) {
	branch := NewBaseline(1, DefaultShape).NewBranch(2)
	for b.Loop() {
		branch.AcceptChange(branch.PrepareChange(1))
	}
}
