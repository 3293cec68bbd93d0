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
func (s *Store) LoadBase(hash []byte, space *spill.Space) (pack.Base, bool, error) {
	location, found := s.FindHash(hash)
	if !found {
		return pack.Base{}, false, nil
	}
	entry := s.GetEntry(location)
	// The pushed object supersedes its base. Only a tree is read once more, to compare the two.
	content, buffer, err := s.loadChain(location, space, func(distance int) bool { return distance == 0 && entry.Type == object.TypeTree })
	return pack.Base{Type: entry.Type, Depth: entry.Depth, Content: content, Buffer: buffer}, true, err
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
