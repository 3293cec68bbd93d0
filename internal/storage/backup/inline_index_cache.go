package backup

import (
	"bytes"
	"context"
	"sync"

	"gitfleet/internal/git/pack"
	"gitfleet/internal/model"
	"gitfleet/internal/worker/layer"
)

const (
	maxCachedIndexBytes = 64 << 20
	// cachedIndexOverheadBytes estimates the size of a pack.Index and its map entry.
	cachedIndexOverheadBytes = 384
)

// inlineIndexCache keeps the indexes that are stored within storedPart.Part, without the pack data beside them.
// It is cleared when it would exceed maxCachedIndexBytes. The zero value is ready for concurrent use.
type inlineIndexCache struct {
	// readLocks keeps concurrent forks from reading the same parts.
	readLocks keyedMutex
	mutex     sync.Mutex
	indexes   map[block]*pack.Index
	sizeBytes int
}

// readIndexes returns, in any order, the indexes of those packs of repo that have no index extent.
func (c *inlineIndexCache) readIndexes(ctx context.Context, source rangeReader, repo model.RepoID, packs []*storedPart) ([]*pack.Index, error) {
	defer c.readLocks.lock(repo)()
	indexes, missingParts := c.findIndexes(packs)
	err := visitBlocks(ctx, source, missingParts, func(content []byte) error {
		var part layer.Pack
		if err := layer.Decode(content, &part); err != nil {
			return err
		}
		index, err := parseStoredIndex(bytes.Clone(part.Index)) // part.Index aliases the whole range that was read.
		if err != nil {
			return err
		}
		c.addIndex(missingParts[0], index, len(part.Index)+cachedIndexOverheadBytes)
		indexes, missingParts = append(indexes, index), missingParts[1:]
		return nil
	})
	return indexes, err
}

func (c *inlineIndexCache) findIndexes(packs []*storedPart) (indexes []*pack.Index, missingParts []block) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, stored := range packs {
		if index, found := c.indexes[stored.Part]; found {
			indexes = append(indexes, index)
		} else if len(stored.Index) == 0 {
			missingParts = append(missingParts, stored.Part)
		}
	}
	return indexes, missingParts
}

func (c *inlineIndexCache) addIndex(part block, index *pack.Index, sizeBytes int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.indexes == nil || c.sizeBytes+sizeBytes > maxCachedIndexBytes {
		c.indexes, c.sizeBytes = map[block]*pack.Index{}, 0
	}
	c.indexes[part] = index
	c.sizeBytes += sizeBytes
}
