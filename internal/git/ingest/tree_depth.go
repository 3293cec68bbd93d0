package ingest

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/pack"
	"gitfleet/internal/git/spill"
)

const (
	// MaxTreeDepth is Git's default core.maxTreeDepth: the number of directories above a file.
	MaxTreeDepth = 2048
	// maxHeight also counts the root tree.
	maxHeight = MaxTreeDepth + 1
	// minUntrustedHeight is the height that earlier releases assumed for a tree whose index has none,
	// so a recorded height from there on may be too low.
	minUntrustedHeight = maxHeight - 64
	// maxPassCount bounds the passes over the links. Each one completes at least one level.
	maxPassCount = 64
	// maxMeasuredTrees bounds the memory that saves repeated reads of stored trees.
	maxMeasuredTrees = 1 << 16

	positionBytes = 4
	edgeBytes     = 2 * positionBytes
)

// depthChecker refuses a pack that nests trees deeper than MaxTreeDepth, and records an upper
// bound of each tree's height in the index, for the check of later packs.
//
// The bounds follow from the collected links, so an ordinary push reads no tree. A tree is read
// if its bound exceeds the limit, or depends on itself through a delta base.
type depthChecker struct {
	*objectLoader
	// heights has a bound for each tree, by position. It is incomplete while the tree is in pending.
	heights       []uint16
	heightsBuffer *spill.Buffer
	pending       positionSet
	// inheriting holds the trees that share a subtree with their delta base. No link is collected for it.
	inheriting positionSet
	// edges holds the positions of a tree and a subtree for each link within the pack.
	edges *spill.Buffer
	// storedHeights holds the bounds of the stored trees that were read.
	storedHeights map[object.ID]int
}

func newDepthChecker(loader *objectLoader) (depthChecker, error) {
	heights, buffer, err := spill.NewCheckedArray[uint16](loader.config.Space, int(loader.index.Len()))
	if err != nil {
		return depthChecker{}, err
	}
	c := depthChecker{
		objectLoader: loader, heights: heights, heightsBuffer: buffer, edges: loader.config.Space.NewBuffer(0),
		pending: newPositionSet(loader.index), inheriting: newPositionSet(loader.index),
	}
	for position := range c.index.Len() {
		if c.index.GetType(position) == object.TypeTree {
			spill.Store(buffer, &heights[position], 1)
			c.pending.add(position)
		}
	}
	return c, nil
}

func (c *depthChecker) release() {
	c.heightsBuffer.Release()
	c.edges.Release()
}

// addLink records that the object at position source names the tree at position target.
func (c *depthChecker) addLink(source, target uint32) {
	if c.pending.contains(source) {
		var edge [edgeBytes]byte
		c.edges.Append(binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(edge[:0], source), target))
	}
}

// addStoredLink records that the object at position source names the stored tree target.
func (c *depthChecker) addStoredLink(source uint32, target odb.Location) {
	if c.pending.contains(source) {
		c.raiseHeight(source, c.getRecordedHeight(target)+1)
	}
}

// getRecordedHeight returns a bound for a stored tree. It exceeds maxHeight if the tree has to be measured.
func (c *depthChecker) getRecordedHeight(tree odb.Location) int {
	if height := c.store.GetEntry(tree).TreeHeight; height > 0 && height < minUntrustedHeight {
		return height
	}
	if measured, found := c.store.GetCache().Get(c.getHeightKey(tree), tree.Position); found {
		return int(binary.LittleEndian.Uint16(measured))
	}
	return maxHeight + 1
}

// getHeightKey returns the key under which the object cache has the measured heights of the pack of tree.
func (c *depthChecker) getHeightKey(tree odb.Location) pack.Key {
	key := c.store.ListPacks()[tree.Pack].Index.GetKey()
	key[0] ^= 0xff
	return key
}

// raiseHeight saturates above maxHeight.
func (c *depthChecker) raiseHeight(position uint32, height int) {
	spill.Store(c.heightsBuffer, &c.heights[position], max(c.heights[position], uint16(min(height, maxHeight+1))))
}

func (c *depthChecker) checkDepth(ctx context.Context) error {
	if err := c.propagateHeights(); err != nil {
		return err
	}
	for position := range c.index.Len() {
		if c.heights[position] == 0 {
			continue
		}
		height, err := c.boundPushedTree(ctx, position, maxHeight)
		if err != nil {
			return err
		}
		c.index.SetTreeHeight(position, height)
	}
	return nil
}

// propagateHeights completes the bounds from the leaves upwards.
func (c *depthChecker) propagateHeights() error {
	edges, err := c.edges.MapWritable()
	if err != nil {
		return err
	}
	blocked := newPositionSet(c.index)
	for range maxPassCount {
		clear(blocked)
		remainingBytes := 0
		for edge := range slices.Chunk(edges, edgeBytes) {
			source, target := binary.LittleEndian.Uint32(edge), binary.LittleEndian.Uint32(edge[positionBytes:])
			if c.pending.contains(target) {
				blocked.add(source)
				c.edges.Overwrite(edges[remainingBytes:], edge)
				remainingBytes += edgeBytes
			} else {
				c.raiseHeight(source, int(c.heights[target])+1)
			}
		}
		edges = edges[:remainingBytes]
		if c.completeTrees(blocked) == 0 {
			break
		}
	}
	return nil
}

// completeTrees removes from pending the trees that wait neither for a subtree nor for their base.
func (c *depthChecker) completeTrees(blocked positionSet) (completedCount int) {
	for position := range c.pending.iterate {
		if blocked.contains(position) || c.inheriting.contains(position) && !c.inheritHeight(position) {
			continue
		}
		c.pending.remove(position)
		completedCount++
	}
	return completedCount
}

// inheritHeight raises the bound of a tree to that of its delta base, and reports whether that is known.
func (c *depthChecker) inheritHeight(position uint32) bool {
	base := c.index.GetEntry(position).Base
	if !c.index.IsExternal(base) {
		c.raiseHeight(position, int(c.heights[base]))
		return !c.pending.contains(base)
	}
	location, found := c.store.FindHash(c.index.GetHash(base))
	if found {
		c.raiseHeight(position, c.getRecordedHeight(location))
	}
	return found
}

// boundPushedTree returns a bound of at most limit for the height of the tree at position.
func (c *depthChecker) boundPushedTree(ctx context.Context, position uint32, limit int) (int, error) {
	if c.pending.contains(position) || int(c.heights[position]) > limit {
		height, err := c.measureTree(ctx, c.index.GetID(position), limit)
		if err != nil {
			return 0, err
		}
		spill.Store(c.heightsBuffer, &c.heights[position], uint16(height))
		c.pending.remove(position)
	}
	return int(c.heights[position]), nil
}

// boundTree is boundPushedTree for a tree of the pack or of the repository.
func (c *depthChecker) boundTree(ctx context.Context, id object.ID, limit int) (int, error) {
	if position, isInPack := c.index.FindHash(id.Bytes()); isInPack {
		return c.boundPushedTree(ctx, position, limit)
	}
	location, err := c.store.Locate(id)
	if err != nil {
		return 0, err
	}
	if height := cmp.Or(c.storedHeights[id], c.getRecordedHeight(location)); height <= limit {
		return height, nil
	}
	height, err := c.measureTree(ctx, id, limit)
	if c.storedHeights == nil || len(c.storedHeights) == maxMeasuredTrees {
		c.storedHeights = map[object.ID]int{}
	}
	c.storedHeights[id] = height
	if err == nil {
		c.store.GetCache().Add(c.getHeightKey(location), location.Position, binary.LittleEndian.AppendUint16(nil, uint16(height)))
	}
	return height, err
}

// measureTree reads the tree id, and fails if its height exceeds limit.
func (c *depthChecker) measureTree(ctx context.Context, id object.ID, limit int) (int, error) {
	if limit == 0 {
		return 0, fmt.Errorf("%w: directories are nested more than %d levels deep at tree %s, which Git cannot check out", pack.ErrLimitExceeded, MaxTreeDepth, id)
	}
	subtrees := c.config.Space.NewBuffer(0)
	defer subtrees.Release()
	hashes, err := c.listSubtrees(id, subtrees)
	if err != nil {
		return 0, err
	}
	height := 1
	for hash := range slices.Chunk(hashes, c.store.GetFormat().Size()) {
		subtreeHeight, err := c.boundTree(ctx, object.NewID(hash), limit-1)
		if err != nil {
			return 0, err
		}
		height = max(height, subtreeHeight+1)
	}
	return height, ctx.Err()
}

// listSubtrees returns the concatenated binary ids of the subtrees of id, which it stores in output.
func (c *depthChecker) listSubtrees(id object.ID, output *spill.Buffer) ([]byte, error) {
	_, isStored := c.store.Find(id)
	tree, err := c.loadObject(id, isStored)
	if err != nil {
		return nil, err
	}
	defer tree.Buffer.Release()
	for entries := c.store.GetFormat().IterateTree(tree.Content); entries.Next(); {
		if entries.Entry.Mode.GetType() == object.TypeTree {
			output.Append(entries.Entry.Hash)
		}
	}
	return output.Map()
}
