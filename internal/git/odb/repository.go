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
	location, found := s.FindGitObject(hash)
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

// reuseDistanceFactor is the number of its repository's pushes for which a pushed blob should stay cached.
const reuseDistanceFactor = 8

// IsPushedFrequently reports whether the cache would keep a pushed blob until a later push changes it. Otherwise
// blobs would only displace the trees, which are smaller and have longer delta chains. See journal/design/worker-cpu.md.
func (s *Store) IsPushedFrequently() bool {
	distance := s.cache.pushedBytes.Load()
	if len(s.packs) > 0 {
		distance -= s.packs[len(s.packs)-1].pushedBytes
	}
	return distance*reuseDistanceFactor < s.cache.getCapacity()
}

// WithPushedPack is WithPack for a small push with contentBytes of trees and blobs.
func (s *Store) WithPushedPack(index *pack.Index, data []byte, contentBytes int64) *Store {
	pushed := NewPack(index, pack.Bytes(data))
	pushed.pushedBytes = s.cache.pushedBytes.Add(contentBytes)
	return s.WithPack(pushed)
}

// EvictBases removes from the cache the objects of earlier small pushes that the deltas
// of index, a newer pack, have superseded. Objects of larger packs stay, since many forks
// may start from them.
func (s *Store) EvictBases(index *pack.Index, includesBlobs bool) {
	for position := range index.Len() {
		entry := index.GetEntry(position)
		if !entry.Kind.IsDelta() || !index.IsExternal(entry.Base) || entry.Type == object.TypeBlob && !includesBlobs {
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
	const maxEvictedObjects = 256
	index := s.GetNewestIndex()
	for position := range min(index.Len(), maxEvictedObjects) {
		s.cache.removeObject(index.GetKey(), position)
	}
}
