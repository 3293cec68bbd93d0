// Package odb reads objects from an ordered list of immutable packs.
//
// The packs are ordered oldest first, and the oldest copy of an object is the one that
// lookups return. The base of a thin delta is always in an older pack, so following
// bases can never form a cycle.
package odb

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/pack"
	"gitfleet/internal/git/spill"
	"gitfleet/internal/support/budget"
)

// ErrNotFound reports an object that is absent or hidden.
var ErrNotFound = errors.New("object not found")

// Pack is an immutable pack with its index. Stores may share it.
type Pack struct {
	Index *pack.Index
	// Data is the complete pack. It is a pack.Bytes if the pack is in memory.
	Data io.ReaderAt

	// filter is smallFilter in the pack of a usual push.
	filter      filter
	smallFilter [4]uint64
	// pushedBytes is Cache.pushedBytes just after the push of the pack, or 0 if this process did not receive that.
	pushedBytes int64
}

// NewPack combines an index with its pack.
func NewPack(index *pack.Index, data io.ReaderAt) *Pack {
	p := &Pack{Index: index, Data: data}
	p.filter = newFilter(index, p.smallFilter[:])
	return p
}

// Location names one copy of an object in a Store.
type Location struct {
	// Pack is an index into Store.ListPacks.
	Pack     int
	Position uint32
}

// Store is an immutable view of a repository's objects. It is safe for concurrent use.
type Store struct {
	format      object.Format
	cache       *Cache
	packs       []*Pack
	isVisible   func(Location) bool
	restriction *Restriction
	account     *budget.Account
	lookups     *lookupCache
}

// NewStore returns a view of packs, oldest first. The caller must not modify packs afterwards.
func NewStore(format object.Format, cache *Cache, packs []*Pack) *Store {
	return &Store{format: format, cache: cache, packs: packs}
}

// WithPack returns a view that also contains the newer packs.
func (s *Store) WithPack(newer ...*Pack) *Store {
	extended := *s
	extended.packs = slices.Concat(s.packs, newer)
	return &extended
}

// WithTentativePack returns a view that also contains a pack that may still be rejected. Its
// lookups skip no copy.
func (s *Store) WithTentativePack(newest *Pack) *Store {
	return s.WithVisibility(nil).WithPack(newest)
}

// WithVisibility returns a view whose lookups skip the copies for which isVisible is false;
// nil hides nothing. Every link of a visible object must have a visible copy.
// Hidden copies still serve as bases of the deltas that are already stored. The view is for
// indexing and merging packs; traversals need one that hides nothing.
func (s *Store) WithVisibility(isVisible func(Location) bool) *Store {
	restricted := *s
	restricted.isVisible = isVisible
	return &restricted
}

// WithAccount returns a view whose reads and spaces are charged to account, which may be nil.
func (s *Store) WithAccount(account *budget.Account) *Store {
	charged := *s
	charged.account, charged.lookups = account, nil
	return &charged
}

// GetAccount returns the account of the call that uses the view, or nil.
func (s *Store) GetAccount() *budget.Account { return s.account }

// NewSpace returns a budget for one operation that spills beyond maxMemoryBytes.
func (s *Store) NewSpace(maxMemoryBytes int64) *spill.Space {
	return &spill.Space{
		Directory: s.cache.spillDirectory, MaxMemoryBytes: maxMemoryBytes, MaxDiskBytes: pack.MaxSpillBytes,
		Account: s.account, ReserveBytes: s.cache.ReserveSpillBytes,
	}
}

// GetFormat returns the object format.
func (s *Store) GetFormat() object.Format { return s.format }

// GetCache returns the cache that the view reads through.
func (s *Store) GetCache() *Cache { return s.cache }

// ListPacks returns the packs, oldest first. The caller must not modify the slice.
func (s *Store) ListPacks() []*Pack { return s.packs }

// IsVisible reports whether lookups may return location.
func (s *Store) IsVisible(location Location) bool {
	return s.isVisible == nil || s.isVisible(location)
}

// Find returns the oldest visible copy of the Git object id.
func (s *Store) Find(id object.ID) (Location, bool) { return s.FindGitObject(id[:s.format.Size()]) }

// FindGitObject is Find for a binary id. An id from a client takes one of the two, so that it cannot name an LFS entry.
func (s *Store) FindGitObject(hash []byte) (Location, bool) {
	if location, found := s.FindHash(hash); found && s.GetLFSTag(location) == 0 {
		return location, true
	}
	return Location{}, false
}

// GetLFSTag returns the pack.Entry.LFSTag at location.
func (s *Store) GetLFSTag(location Location) uint32 {
	return s.packs[location.Pack].Index.GetLFSTag(location.Position)
}

// FindHash is FindGitObject that also finds an LFS entry.
func (s *Store) FindHash(hash []byte) (Location, bool) {
	if s.lookups != nil && s.isVisible == nil {
		return s.findWithCache(hash)
	}
	return s.findOldestFrom(0, hash, s.isVisible)
}

// Locate is Find with an error that wraps ErrNotFound.
func (s *Store) Locate(id object.ID) (Location, error) {
	location, found := s.Find(id)
	if !found {
		return location, fmt.Errorf("%w: %s", ErrNotFound, s.format.AppendHex(nil, id))
	}
	return location, nil
}

func (s *Store) findOldestFrom(firstPack int, hash []byte, isVisible func(Location) bool) (Location, bool) {
	probe := newFilterProbe(hash)
	for index := firstPack; index < len(s.packs); index++ {
		if !s.packs[index].filter.mayContain(probe) {
			continue
		}
		position, found := s.packs[index].Index.FindHash(hash)
		if location := (Location{index, position}); found && (isVisible == nil || isVisible(location)) {
			return location, true
		}
	}
	return Location{}, false
}

// GetID returns the id of the object at location.
func (s *Store) GetID(location Location) object.ID {
	return s.packs[location.Pack].Index.GetID(location.Position)
}

// GetHash is GetID in binary form. The result aliases the pack's index.
func (s *Store) GetHash(location Location) []byte {
	return s.packs[location.Pack].Index.GetHash(location.Position)
}

// GetEntry describes the entry at location.
func (s *Store) GetEntry(location Location) pack.Entry {
	return s.packs[location.Pack].Index.GetEntry(location.Position)
}

// GetType returns the type of the object at location.
func (s *Store) GetType(location Location) object.Type {
	return s.packs[location.Pack].Index.GetType(location.Position)
}

// GetCommit returns the graph node of the commit at location. Its links belong to that pack's index.
func (s *Store) GetCommit(location Location) pack.Commit {
	return s.packs[location.Pack].Index.GetCommit(location.Position)
}

// FindBase returns the copy, visible or not, that the delta at location is applied to.
func (s *Store) FindBase(location Location) (Location, error) {
	index := s.packs[location.Pack].Index
	link := index.GetEntry(location.Position).Base
	if !index.IsExternal(link) {
		return Location{location.Pack, link}, nil
	}
	base, found := s.findOldestFrom(0, index.GetHash(link), nil)
	if !found || base.Pack >= location.Pack {
		return base, fmt.Errorf("delta base %s of object %s is in no older pack", index.GetID(link), s.GetID(location))
	}
	return base, nil
}
