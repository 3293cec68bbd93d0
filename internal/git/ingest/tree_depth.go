package ingest

import (
	"context"
	"encoding/binary"
	"fmt"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/pack"
	"gitfleet/internal/git/spill"
)

const (
	// MaxTreeDepth is Git's default core.maxTreeDepth: the number of directories above a file.
	MaxTreeDepth = 2048
	// recheckDepth is the depth from which trees are read again. Above it, only the links
	// that the pack adds are followed, so an ordinary push reads no stored tree.
	recheckDepth = 64

	positionBytes = 4
	edgeBytes     = 2 * positionBytes
)

// depthChecker refuses a pack that nests trees deeper than MaxTreeDepth.
type depthChecker struct {
	*objectLoader
	// edges holds the positions of a tree and a subtree for each link within the pack. It is nil
	// if the pack has too few objects to reach recheckDepth.
	edges *spill.Buffer
}

func newDepthChecker(loader *objectLoader) depthChecker {
	if loader.index.Len() <= recheckDepth {
		return depthChecker{}
	}
	return depthChecker{objectLoader: loader, edges: loader.config.Space.NewBuffer(0)}
}

// addLink records that the commit or tree at position source names the tree at position target.
func (c *depthChecker) addLink(source, target uint32) {
	if c.edges != nil && c.index.GetType(source) == object.TypeTree {
		var edge [edgeBytes]byte
		c.edges.Append(binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(edge[:0], source), target))
	}
}

func (c *depthChecker) checkDepth(ctx context.Context) error {
	if c.edges == nil {
		return nil
	}
	edges, err := c.edges.Map()
	if err != nil {
		return err
	}
	// After each pass, the target of every remaining edge is at least at that depth.
	targets := newPositionSet(c.index)
	for depth := 2; depth <= recheckDepth && len(edges) > 0; depth++ {
		clear(targets)
		for offset := 0; offset < len(edges); offset += edgeBytes {
			targets.add(binary.LittleEndian.Uint32(edges[offset+positionBytes:]))
		}
		remaining := edges[:0]
		for offset := 0; offset < len(edges); offset += edgeBytes {
			if targets.contains(binary.LittleEndian.Uint32(edges[offset:])) {
				remaining = append(remaining, edges[offset:offset+edgeBytes]...)
			}
		}
		edges = remaining
	}
	search := heightSearch{objectLoader: c.objectLoader, heights: map[object.ID]int{}}
	for offset := 0; offset < len(edges) && err == nil; offset += edgeBytes {
		_, err = search.measureHeight(ctx, c.index.GetID(binary.LittleEndian.Uint32(edges[offset+positionBytes:])), recheckDepth)
	}
	return err
}

// heightSearch reads trees of the pack and of the repository. Beyond maxSearchedTrees subtree
// entries, it takes every tree for a leaf.
type heightSearch struct {
	*objectLoader
	heights      map[object.ID]int
	subtreeCount int
}

// measureHeight returns the number of directory levels below the tree id, which is at depth.
func (s *heightSearch) measureHeight(ctx context.Context, id object.ID, depth int) (int, error) {
	height, isMeasured := s.heights[id]
	if depth+height > MaxTreeDepth {
		return 0, fmt.Errorf("%w: directories are nested more than %d levels deep at tree %s, which Git cannot check out", pack.ErrLimitExceeded, MaxTreeDepth, id)
	}
	if isMeasured || max(s.subtreeCount, len(s.heights)) >= maxSearchedTrees {
		return height, ctx.Err()
	}
	subtrees, err := s.listSubtrees(id)
	if err != nil {
		return 0, err
	}
	for _, subtree := range subtrees {
		subtreeHeight, err := s.measureHeight(ctx, subtree, depth+1)
		if err != nil {
			return 0, err
		}
		height = max(height, subtreeHeight+1)
	}
	s.heights[id] = height
	return height, nil
}

func (s *heightSearch) listSubtrees(id object.ID) (subtrees []object.ID, err error) {
	_, isStored := s.store.Find(id)
	tree, err := s.loadObject(id, isStored)
	if err != nil {
		return nil, err
	}
	defer tree.Buffer.Release()
	for entries := s.store.GetFormat().IterateTree(tree.Content); s.subtreeCount < maxSearchedTrees && entries.Next(); {
		if entries.Entry.Mode.GetType() == object.TypeTree {
			subtrees = append(subtrees, entries.Entry.GetID())
			s.subtreeCount++
		}
	}
	return subtrees, nil
}
