package odb

import (
	"context"

	"gitfleet/internal/git/object"
)

// Restriction describes the objects that the clients of a fork at a commit may name. An object is
// visible if it has a copy after the first PackCount packs, or is reachable from Root or from an object in TagList.
// Every link of a visible object is visible.
//
// Lookups and traversals ignore the restriction. Package visibility applies it to a client's ids.
type Restriction struct {
	PackCount int
	Root      object.ID
	// TagList is zero, or a blob of sorted binary ids. Either all are annotated tags whose targets Root reaches,
	// or all are commits, the further roots, and Root is a commit too.
	TagList object.ID
	// LoadReachable returns a test for the oldest copies, in the first PackCount packs, of the
	// objects that are reachable from Root or furtherRoots. It may take seconds.
	LoadReachable func(ctx context.Context, furtherRoots []object.ID) (func(Location) bool, error)
	// HasSharedWalk, unless nil, reports whether LoadReachable is likely to reuse an earlier walk of the history.
	// It may take a round trip to another node.
	HasSharedWalk func(context.Context) bool
}

// WithRestriction returns a view whose GetRestriction returns restriction.
func (s *Store) WithRestriction(restriction *Restriction) *Store {
	restricted := *s
	restricted.restriction = restriction
	return &restricted
}

// GetRestriction returns nil if every object is visible.
func (s *Store) GetRestriction() *Restriction { return s.restriction }

// HasUnrestrictedCopy reports whether the object with the binary id hash is visible whatever Root reaches.
func (s *Store) HasUnrestrictedCopy(hash []byte) bool {
	firstPack := 0
	if s.restriction != nil {
		firstPack = s.restriction.PackCount
	}
	_, found := s.findOldestFrom(firstPack, hash, nil)
	return found
}
