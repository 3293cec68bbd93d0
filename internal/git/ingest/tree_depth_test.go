package ingest_test

import (
	"bytes"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/ingest"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/pack"
)

// addParentTrees adds levelCount directories above tree, and a commit. It returns the root tree.
func addParentTrees(builder *gittest.PackBuilder, tree object.ID, levelCount int) object.ID {
	for range levelCount {
		tree = builder.AddObject(object.TypeTree, encodeTree(object.ModeTree, "d", tree))
	}
	builder.AddObject(object.TypeCommit, encodeCommit(tree))
	return tree
}

func TestIndexPack_limitsTreeDepth(t *testing.T) {
	for _, storedDepth := range []int{0, 1000, ingest.MaxTreeDepth - 100} {
		var stored, deepest, tooDeep gittest.PackBuilder
		leaf := stored.AddObject(object.TypeTree, encodeTree(object.ModeFile, "file", stored.AddObject(object.TypeBlob, nil)))
		tree := addParentTrees(&stored, leaf, storedDepth)
		store := gittest.PushPack(t, newStore(t, object.SHA1), stored.Encode())

		addParentTrees(&tooDeep, tree, ingest.MaxTreeDepth-storedDepth+1)
		data := tooDeep.Encode()
		requireRejection(t, store, data, "nested more than 2048 levels")
		require.ErrorIs(t, ingest.IndexLargePack(t.Context(), store, bytes.NewReader(data), pack.Bytes(data), io.Discard), pack.ErrLimitExceeded)

		addParentTrees(&deepest, tree, ingest.MaxTreeDepth-storedDepth)
		gittest.PushPack(t, store, deepest.Encode())
		pushLargePack(t, store, deepest.Encode())
	}
}
