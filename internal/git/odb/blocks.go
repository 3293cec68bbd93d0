package odb

import (
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/pack"
	"gitfleet/internal/git/spill"
)

// Git stores trees, and the deltas of one path, next to each other, and most have about 100 bytes. In a pack
// of minBlockCachedObjects, such an entry is therefore read with its whole block.
const (
	blockBytes            = 4 << 10
	maxBlockEntryBytes    = 1 << 10
	minBlockCachedObjects = 512
)

// loadEntry is pack.LoadEntry for the entry at location.
func (s *Store) loadEntry(space *spill.Space, location Location, base []byte) ([]byte, *spill.Buffer, error) {
	source := s.packs[location.Pack]
	entry := source.Index.GetEntry(location.Position)
	start := entry.Offset / blockBytes * blockBytes
	isInOneBlock := entry.Offset+entry.Length <= start+blockBytes && start+blockBytes < source.Index.GetPackSize()
	_, isInMemory := source.Data.(pack.Bytes)
	if isInMemory || !isInOneBlock || !entry.Kind.IsDelta() && entry.Type != object.TypeTree || entry.Length > maxBlockEntryBytes || source.Index.Len() < minBlockCachedObjects {
		return pack.LoadEntry(space, source.Data, entry, base)
	}
	key, blockIndex := source.Index.GetKey(), uint32(start/blockBytes)
	key[0]++ // Distinguishes the blocks of a pack from its objects.
	block, found := s.cache.Get(key, blockIndex)
	if !found {
		block = make([]byte, blockBytes)
		if _, err := source.Data.ReadAt(block, start); err != nil {
			return nil, nil, err
		}
		s.cache.Add(key, blockIndex, block)
	}
	entry.Offset -= start
	return pack.LoadEntry(space, pack.Bytes(block), entry, base)
}
