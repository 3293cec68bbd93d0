package actor

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/object"
	"gitfleet/internal/housekeeping"
	"gitfleet/internal/model"
)

func addFileCommit(builder *gittest.PackBuilder, content []byte, parent object.ID) object.ID {
	blob := gittest.ComputeID(object.TypeBlob, content)
	return builder.AddCommitOfTree(builder.AddObject(object.TypeTree, append([]byte("100644 file\x00"), blob.Bytes()...)), parent)
}

// encodePrefixDelta returns the delta that copies the first size bytes of its base.
func encodePrefixDelta(baseSize, size int) []byte {
	const copyWithThreeSizeBytes = 0xf0
	header := binary.AppendUvarint(binary.AppendUvarint(nil, uint64(baseSize)), uint64(size))
	return append(header, copyWithThreeSizeBytes, byte(size), byte(size>>8), byte(size>>16))
}

// The fork edits an inherited file and reverts that. It also pushes a file that its parent hides from it.
func TestHost_Compact_keepsAnInheritedBaseThatARevertHasSentAgain(t *testing.T) {
	content, hiddenContent := make([]byte, 100<<10), []byte("hidden")
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	edited := append(content[:len(content):len(content)], "edit"...)
	var inherited, edit, revert, guess gittest.PackBuilder
	blob, hiddenBlob := inherited.AddObject(object.TypeBlob, content), inherited.AddObject(object.TypeBlob, hiddenContent)
	tip := addFileCommit(&inherited, content, object.ID{})
	parent := newTestNode(t).createRepository()
	hiddenTip := addFileCommit(&inherited, hiddenContent, tip)
	parent.pushLarge(inherited.Encode(), model.RefUpdate{Name: "refs/heads/hidden", New: hiddenTip}, model.RefUpdate{Name: mainBranch, New: tip})
	fork := parent.forkAt("main", "")
	pushFile := func(builder *gittest.PackBuilder, content []byte) {
		update := model.RefUpdate{Name: mainBranch, Old: tip, New: addFileCommit(builder, content, tip)}
		require.Zero(t, fork.pushLarge(builder.Encode(), update).Results[0])
		tip = update.New
	}
	edit.AddRefDelta(blob, gittest.EncodeDelta(len(content), 1, "edit"))
	pushFile(&edit, edited)
	revert.AddRefDelta(gittest.ComputeID(object.TypeBlob, edited), encodePrefixDelta(len(edited), len(content)))
	pushFile(&revert, content)
	guess.AddObject(object.TypeBlob, hiddenContent)
	pushFile(&guess, hiddenContent)
	for range housekeeping.CompactionPackCount {
		fork.pushCommit("refs/heads/other")
	}

	stage := fork.newStageRequest()
	stage.MaxBytes = 10_000
	fork.push(fork.stageRequest(stage))
	view := fork.openView()
	require.Len(t, view.Store.ListPacks(), 2)
	location, err := view.Store.Locate(gittest.ComputeID(object.TypeBlob, edited))
	require.NoError(t, err)
	require.True(t, view.Store.GetEntry(location).Kind.IsDelta())
	for _, id := range []object.ID{blob, hiddenBlob, gittest.ComputeID(object.TypeBlob, edited), tip} {
		_, found, err := view.Visibility.Find(id)
		require.NoError(t, err)
		require.True(t, found, id)
	}
}
