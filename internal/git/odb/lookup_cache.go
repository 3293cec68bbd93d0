package odb

import "gitfleet/internal/git/object"

// lookupCache holds recent results of lookups in the first packCount packs, by the first byte of the id.
type lookupCache struct {
	packCount int
	entries   [256]struct {
		id       object.ID
		found    bool
		location Location
	}
}

// WithLookupCache returns a view for a caller that looks up the same ids many times. Neither it nor the
// views derived from it are safe for concurrent use, except those that WithAccount returns.
func (s *Store) WithLookupCache() *Store {
	if s.lookups != nil {
		return s
	}
	cached := *s
	cached.lookups = &lookupCache{packCount: len(s.packs)}
	return &cached
}

func (s *Store) findWithCache(hash []byte) (Location, bool) {
	id, entry := object.NewID(hash), &s.lookups.entries[hash[0]]
	if entry.id != id {
		prefix := Store{packs: s.packs[:s.lookups.packCount]}
		entry.id = id
		entry.location, entry.found = prefix.findOldestFrom(0, hash, nil)
	}
	if entry.found {
		return entry.location, true
	}
	return s.findOldestFrom(s.lookups.packCount, hash, nil)
}
