package actor

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/object"
	"gitfleet/internal/model"
	"gitfleet/internal/worker/actorapi"
)

func newRandomContent(size int) []byte {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(rand.Uint32()), byte(rand.Uint32()), byte(rand.Uint32()), byte(rand.Uint32())}).Read(content)
	return content
}

// newFileCommit returns a mutation that creates the branch name with one file.
func newFileCommit(name string, content []byte) actorapi.Mutation {
	var builder gittest.PackBuilder
	commit := builder.AddCommit(content)
	return newMutation(builder.Encode(), model.RefUpdate{Name: "refs/heads/" + name, New: commit})
}

// newDeltaCommit is newFileCommit for a thin pack, whose file is base followed by name.
func newDeltaCommit(name string, base []byte) actorapi.Mutation {
	var builder gittest.PackBuilder
	builder.AddRefDelta(gittest.ComputeID(object.TypeBlob, base), gittest.EncodeDelta(len(base), 1, name))
	blob := gittest.ComputeID(object.TypeBlob, fmt.Append(base[:len(base):len(base)], name))
	commit := builder.AddCommitOfTree(builder.AddObject(object.TypeTree, append([]byte("100644 file\x00"), blob.Bytes()...)))
	return newMutation(builder.Encode(), model.RefUpdate{Name: "refs/heads/" + name, New: commit})
}

func (r *testRepository) pushAccepted(mutations ...actorapi.Mutation) *actorapi.PrepareResponse {
	response := r.push(mutations...)
	require.Equal(r.node.t, make([]model.PushResult, len(mutations)), response.Results)
	return response
}

func TestHost_Prepare_rowExtentIsReadableInItsBatchFromTheLogAndFromTheDatabase(t *testing.T) {
	r := newTestNode(t).createRepository()
	content := newRandomContent(model.MaxRowPackBytes - 1000)
	response := r.pushAccepted(newFileCommit("first", content), newDeltaCommit("batch", content))
	require.Equal(t, []int{0}, response.RowMutations)
	require.Empty(t, response.Change.AddedExtents)
	r.openView().Release()
	require.Less(t, r.node.host.GetStatistics().ResidentBytes, int64(32<<10))

	r.node.restartHosts()
	r.pushAccepted(newDeltaCommit("log", content))
	second := newRandomContent(model.MaxInlinePackBytes)
	r.pushAccepted(newFileCommit("second", second))
	r.checkpoint()
	r.node.restartHosts()
	r.fork().pushAccepted(newDeltaCommit("database", second))
}

func TestHost_Compact_storesRowsUpToTheirLimitAndFilesAbove(t *testing.T) {
	r := newTestNode(t).createRepository()
	var content []byte
	pushUntilDue := func(size int) {
		for isDue := false; !isDue; {
			content = newRandomContent(size)
			isDue = r.pushAccepted(newFileCommit(fmt.Sprint(r.state.Seq), content)).NeedsMinorCompaction
		}
	}
	pushUntilDue(model.MaxInlinePackBytes - 1000)
	r.node.restartHosts()
	merged := r.compact()
	r.pushAccepted(newDeltaCommit("rows", content))
	require.Equal(t, []int{0}, merged.RowMutations)
	require.Empty(t, merged.Change.AddedExtents)

	pushUntilDue(model.MaxRowPackBytes * 9 / 10)
	merged = r.pushAccepted(r.stageCompaction(), newDeltaCommit("file", content))
	require.Empty(t, merged.RowMutations)
	require.Len(t, merged.Change.AddedExtents, 2, "a pack and its index")
	require.Empty(t, merged.Change.RetiredExtents)
}

// BenchmarkActivation_packSizes loads a repository with five packs of one size from its database.
func BenchmarkActivation_packSizes(b *testing.B) {
	for _, kind := range []string{"rows", "files"} {
		for _, size := range []int{300 << 10, 1000 << 10} {
			b.Run(fmt.Sprint(kind, "/", size>>10, "KiB"), func(b *testing.B) {
				r := newTestNode(b).createRepository()
				for number := range 5 {
					if mutation := newFileCommit(fmt.Sprint(number), newRandomContent(size)); kind == "files" {
						r.pushLarge(mutation.Pack, mutation.Updates...)
					} else {
						r.pushAccepted(mutation)
					}
				}
				r.checkpoint()
				for b.Loop() {
					r.node.host.Evict([]model.RepoID{r.state.ID})
					r.node.host.extentPacks.packs.Clear()
					r.openView()
				}
			})
		}
	}
}
