package actor

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/pack"
	"gitfleet/internal/model"
	"gitfleet/internal/worker/actorapi"
)

// BenchmarkLanding_wideDirectory lands batches of commits that each edit another of 7,000 files in one directory.
func BenchmarkLanding_wideDirectory(b *testing.B) {
	const fileCount, batchSize, stride = 7000, 16, 2311
	var builder gittest.PackBuilder
	var tree []byte
	for index := range fileCount {
		tree = fmt.Appendf(tree, "100644 file-%05d\x00%s", index, new(builder.AddObject(object.TypeBlob, fmt.Append(nil, index))).Bytes())
	}
	treeID := builder.AddObject(object.TypeTree, tree)
	base := builder.AddCommitOfTree(treeID, object.ID{})
	r := newTestNode(b).createRepository()
	r.pushLarge(builder.Encode(), model.RefUpdate{Name: mainBranch, New: base})
	var landings []actorapi.Mutation
	for number := range min(b.N, fileCount) {
		var builder gittest.PackBuilder
		blob, edited := new(builder.AddObject(object.TypeBlob, fmt.Append(nil, "edit ", number))).Bytes(), slices.Clone(tree)
		copy(edited[(number*stride%fileCount+1)*len(tree)/fileCount-len(blob):], blob)
		delta, _ := pack.AppendDelta(nil, tree, edited, len(tree))
		builder.AddRefDelta(treeID, delta)
		commit := builder.AddCommitOfTree(gittest.ComputeID(object.TypeTree, edited), base)
		landings = append(landings, newLanding(model.StrategyRebase, commit, builder.Encode()))
	}
	b.ResetTimer()
	for batch := range slices.Chunk(landings, batchSize) {
		response := r.push(batch...)
		require.Empty(b, response.Results[0].Rejections)
		if response.NeedsMinorCompaction {
			r.compact()
		}
	}
	b.ReportMetric(float64(len(landings))/b.Elapsed().Seconds(), "landings/s")
}
