package revwalk_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/revwalk"
	"gitfleet/internal/support/prerequisite"
)

func TestTreeCollector_boundsPendingTreesOfAWideDirectory(t *testing.T) {
	prerequisite.SkipIfShort(t)
	const subtreeCount = 5 * revwalk.MaxPendingTrees
	var builder gittest.PackBuilder
	var oldRoot, newRoot []byte
	blob := builder.AddObject(object.TypeBlob, nil)
	for index := range subtreeCount {
		name := fmt.Appendf(nil, "%06d", index)
		subtree := builder.AddObject(object.TypeTree, object.AppendTreeEntry(nil, object.ModeFile, name, blob))
		newRoot = object.AppendTreeEntry(newRoot, object.ModeTree, name, subtree)
		if index%2 == 0 {
			oldRoot = object.AppendTreeEntry(oldRoot, object.ModeTree, name, subtree)
		}
	}
	parentID := builder.AddCommitOfTree(builder.AddObject(object.TypeTree, oldRoot))
	childID := builder.AddCommitOfTree(builder.AddObject(object.TypeTree, newRoot), parentID)
	store := gittest.PushPack(t, gittest.NewStore(t, object.SHA1, 1<<20), builder.Encode())
	parent, _ := store.Find(parentID)
	child, _ := store.Find(childID)
	walker := revwalk.NewWalker(store, revwalk.NewContextMonitor(t.Context()))

	all, maxPendingCount, err := walker.CollectCommitTree(child)
	require.NoError(t, err)
	require.Equal(t, subtreeCount+2, all.Len())
	require.LessOrEqual(t, maxPendingCount, revwalk.MaxPendingTrees+1)
	changed, _, err := walker.CollectCommitTree(child, parent)
	require.NoError(t, err)
	require.Equal(t, subtreeCount/2+2, changed.Len())
}
