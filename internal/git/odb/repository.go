package odb

import (
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/pack"
	"gitfleet/internal/git/spill"
)

// FindGeneration implements pack.History for the visible commits.
func (s *Store) FindGeneration(hash []byte) (uint32, bool) {
	location, found := s.FindHash(hash)
	if !found || s.GetType(location) != object.TypeCommit {
		return 0, false
	}
	return s.GetCommit(location).Generation, true
}

// LoadBase implements pack.Repository for the visible objects.
func (s *Store) LoadBase(hash []byte, space *spill.Space, chargeWork func(int64) error) (pack.Base, bool, error) {
	location, found := s.FindHash(hash)
	if !found {
		return pack.Base{}, false, nil
	}
	chain, cached, err := s.collectChain(make([]Location, 0, 16), location)
	if err == nil {
		err = chargeWork(s.estimateWork(chain))
	}
	if err != nil {
		return pack.Base{}, true, err
	}
	entry := s.GetEntry(location)
	// The pushed object supersedes its base. Only a tree is read once more, to compare the two.
	content, buffer, err := s.loadChain(chain, cached, space, func(distance int) bool { return distance == 0 && entry.Type == object.TypeTree })
	return pack.Base{Type: entry.Type, Depth: entry.Depth, Content: content, Buffer: buffer}, true, err
}

// estimateWork returns the cost of loading chain, in the unit of one inflated and hashed
// byte. Copying a byte of a delta's result costs a fraction of that.
func (s *Store) estimateWork(chain []Location) (workBytes int64) {
	const entryOverheadBytes, copySpeedup = 256, 8
	for _, location := range chain {
		entry := s.GetEntry(location)
		workBytes += entryOverheadBytes + entry.DataSize + entry.Size/copySpeedup
	}
	return workBytes
}

// EvictBases removes from the cache the objects of earlier small pushes that the deltas
// of index, a newer pack, have superseded. Objects of larger packs stay, since many forks
// may start from them.
func (s *Store) EvictBases(index *pack.Index) {
	for position := range index.Len() {
		entry := index.GetEntry(position)
		if !entry.Kind.IsDelta() || !index.IsExternal(entry.Base) {
			continue
		}
		if base, found := s.FindHash(index.GetHash(entry.Base)); found {
			if _, isInMemory := s.packs[base.Pack].Data.(pack.Bytes); isInMemory {
				s.cache.removeObject(s.packs[base.Pack].Index.GetKey(), base.Position)
			}
		}
	}
}

// GetNewestIndex returns the index of the last pack, which must exist.
func (s *Store) GetNewestIndex() *pack.Index { return s.packs[len(s.packs)-1].Index }

// EvictNewestPack removes from the cache the objects of a last pack that will not be stored.
func (s *Store) EvictNewestPack() {
	index := s.GetNewestIndex()
	for position := range min(index.Len(), maxFilteredObjects) {
		s.cache.removeObject(index.GetKey(), position)
	}
}
