package ingest_test

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/ingest"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/pack"
	"gitfleet/internal/git/repack"
	"gitfleet/internal/support/propertytest"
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

func TestIndexPack_measuresTreesOfOldIndexes(t *testing.T) {
	// The second height is what earlier releases derived from a missing one.
	for _, recordedHeight := range []int{0, ingest.MaxTreeDepth - 63} {
		var stored, deepest, tooDeep gittest.PackBuilder
		leaf := stored.AddObject(object.TypeTree, encodeTree(object.ModeFile, "file", stored.AddObject(object.TypeBlob, nil)))
		tree := addParentTrees(&stored, leaf, ingest.MaxTreeDepth-1)
		store := gittest.PushPack(t, newStore(t, object.SHA1), stored.Encode())
		index := store.ListPacks()[0].Index
		for position := range index.Len() {
			if index.GetType(position) == object.TypeTree {
				index.SetTreeHeight(position, min(recordedHeight, index.GetEntry(position).TreeHeight))
			}
		}
		addParentTrees(&tooDeep, tree, 2)
		addParentTrees(&deepest, tree, 1)
		for range 2 { // The second round finds the heights in the cache.
			requireRejection(t, store, tooDeep.Encode(), "nested more than 2048 levels")
			gittest.PushPack(t, store, deepest.Encode())
		}
	}
}

// modelTree is a tree with a file "file" and subtrees named "0", "1" and so on.
type modelTree struct {
	content  []byte
	subtrees []*modelTree
	depth    int
}

func (m *modelTree) getID() object.ID { return gittest.ComputeID(object.TypeTree, m.content) }

// treeGenerator adds distinct trees to a pack.
type treeGenerator struct {
	builder   gittest.PackBuilder
	treeCount int
}

// addTree stores the tree as a delta if base is not nil.
func (g *treeGenerator) addTree(base *modelTree, subtrees ...*modelTree) *modelTree {
	tree := &modelTree{subtrees: subtrees}
	for index, subtree := range subtrees {
		tree.content = append(tree.content, encodeTree(object.ModeTree, fmt.Sprint(index), subtree.getID())...)
		tree.depth = max(tree.depth, subtree.depth+1)
	}
	g.treeCount++
	tree.content = append(tree.content, encodeTree(object.ModeFile, fmt.Sprint("file", g.treeCount), gittest.NewBlob(nil).ID)...)
	if base == nil {
		g.builder.AddObject(object.TypeTree, tree.content)
	} else {
		delta, _ := pack.AppendDelta(nil, base.content, tree.content, 1<<20)
		g.builder.AddRefDelta(base.getID(), delta)
	}
	return tree
}

func mergePacks(t *testing.T, store *odb.Store) *odb.Store {
	var data, index bytes.Buffer
	require.NoError(t, repack.Merge(t.Context(), store, 0, len(store.ListPacks()), repack.Unlimited, &data, &index))
	return newStore(t, object.SHA1).WithPack(gittest.OpenPack(t, index.Bytes(), data.Bytes()))
}

func TestIndexPack_refusesExactlyTheTreesThatAreTooDeep(t *testing.T) {
	var initial treeGenerator
	initial.builder.AddObject(object.TypeBlob, nil)
	leaf := initial.addTree(nil)
	deep := leaf
	for range ingest.MaxTreeDepth - 100 {
		deep = initial.addTree(nil, deep)
	}
	initialStore := gittest.PushPack(t, newStore(t, object.SHA1), initial.builder.Encode())
	propertytest.Check(t, func(r *rapid.T) {
		generator, stored, store := initial, []*modelTree{leaf, deep}, initialStore
		for range 12 {
			generator.builder = gittest.PackBuilder{}
			trees := slices.Clone(stored)
			drawTree := func() *modelTree { return trees[len(trees)-1-rapid.IntRange(0, len(trees)-1).Draw(r, "age")] }
			for range rapid.IntRange(1, 4).Draw(r, "treeCount") {
				// The tree keeps the first subtrees of its delta base, and adds another one.
				base := drawTree()
				kept := base.subtrees[:rapid.IntRange(0, min(2, len(base.subtrees))).Draw(r, "keptCount")]
				tree := generator.addTree(base, append(slices.Clone(kept), drawTree())...)
				for range rapid.IntRange(0, 40).Draw(r, "levelCount") {
					tree = generator.addTree(nil, tree)
				}
				trees = append(trees, tree)
			}
			if slices.ContainsFunc(trees, func(tree *modelTree) bool { return tree.depth > ingest.MaxTreeDepth }) {
				requireRejection(t, store, generator.builder.Encode(), "nested more than 2048 levels")
				continue
			}
			stored, store = trees, gittest.PushPack(t, store, generator.builder.Encode())
			if rapid.IntRange(0, 9).Draw(r, "merges") == 9 {
				store = mergePacks(t, store)
			}
		}
	})
}

func TestIndexPack_boundsTreeThatIsDeltaOnItsParentDirectory(t *testing.T) {
	var generator treeGenerator
	generator.builder.AddObject(object.TypeBlob, nil)
	shared := generator.addTree(nil)
	builder := generator.builder.Clone()
	moved := generator.addTree(nil, shared)
	root := generator.addTree(nil, shared, moved)
	delta, _ := pack.AppendDelta(nil, root.content, moved.content, 1<<20)
	builder.AddRefDelta(builder.AddObject(object.TypeTree, root.content), delta)
	store := gittest.PushPack(t, newStore(t, object.SHA1), builder.Encode())

	var deepest, tooDeep gittest.PackBuilder
	addParentTrees(&tooDeep, root.getID(), ingest.MaxTreeDepth-1)
	requireRejection(t, store, tooDeep.Encode(), "nested more than 2048 levels")
	addParentTrees(&deepest, root.getID(), ingest.MaxTreeDepth-2)
	gittest.PushPack(t, store, deepest.Encode())
}
