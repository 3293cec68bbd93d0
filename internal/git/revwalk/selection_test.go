package revwalk_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/git/revwalk"
)

// generatedNode is a blob with content, or a tree if it has children. It is immutable.
type generatedNode struct {
	content  int
	children []*generatedNode
}

// replaceDescendant returns n with a random descendant replaced.
func (n *generatedNode) replaceDescendant(random *rand.Rand, replacement *generatedNode) *generatedNode {
	changed := &generatedNode{children: slices.Clone(n.children)}
	switch index := random.IntN(4); {
	case index >= len(changed.children):
		changed.children = append(changed.children, replacement)
	case random.IntN(3) == 0:
		changed.children[index] = replacement
	default:
		changed.children[index] = changed.children[index].replaceDescendant(random, replacement)
	}
	return changed
}

func (n *generatedNode) chooseDescendant(random *rand.Rand) *generatedNode {
	for len(n.children) > 0 {
		if n = n.children[random.IntN(len(n.children))]; random.IntN(2) == 0 {
			break
		}
	}
	return n
}

// addToPack adds the objects of n that are not in added.
func (n *generatedNode) addToPack(builder *gittest.PackBuilder, added map[object.ID]bool) (object.Mode, object.ID) {
	mode, content := object.ModeFile, fmt.Append(nil, n.content)
	if len(n.children) > 0 {
		mode, content = object.ModeTree, nil
	}
	for index, child := range n.children {
		childMode, id := child.addToPack(builder, added)
		content = object.AppendTreeEntry(content, childMode, fmt.Append(nil, index), id)
	}
	id := gittest.ComputeID(mode.GetType(), content)
	if !added[id] {
		added[builder.AddObject(mode.GetType(), content)] = true
	}
	return mode, id
}

func TestWalker_ReplaceCommit_chainEqualsTraversals(t *testing.T) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		var builder gittest.PackBuilder
		root, added, commits := &generatedNode{}, map[object.ID]bool{}, []object.ID{{}}
		for range 30 {
			for range 1 + random.IntN(3) {
				replacement := &generatedNode{content: random.IntN(100)}
				if random.IntN(4) == 0 {
					replacement = root.chooseDescendant(random)
				}
				root = root.replaceDescendant(random, replacement)
			}
			_, tree := root.addToPack(&builder, added)
			commits = append(commits, builder.AddCommitOfTree(tree, commits[len(commits)-1]))
		}
		store := gittest.PushPack(t, gittest.NewStore(t, object.SHA1, 1<<20), builder.Encode())
		walker := revwalk.NewWalker(store, revwalk.NewContextMonitor(t.Context()))
		var objects, repeated revwalk.Set
		var source revwalk.Range
		for index, id := range commits[1:] {
			location, _ := store.Find(id)
			var target revwalk.Range
			target.Include = append(target.Include, location)
			target.Grafts.Add(location)
			var expected revwalk.Selection
			expectedRepeated, err := walker.SelectHistory(&expected, &target, protocol.Filter{}, nil)
			require.NoError(t, err)
			if index == 0 {
				objects.AddAll(&expected.Objects)
				repeated.AddAll(&expectedRepeated)
			} else {
				objects, repeated, err = walker.ReplaceCommit(&objects, &repeated, source.Include[0], location, protocol.Filter{})
				require.NoError(t, err)
			}
			source = target
			require.Equal(t, slices.Collect(expected.Objects.All()), slices.Collect(objects.All()), "seed %d, commit %d", seed, index)
			expectedRepeated.RemoveAll(&repeated)
			require.Zero(t, expectedRepeated.Len(), "seed %d, commit %d", seed, index)
		}
	}
}
