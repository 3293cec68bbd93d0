package odb

import (
	"fmt"

	"gitfleet/internal/git/object"
)

// FindMissingLink returns an object that a pack from firstPack names and that no pack has, or zero.
// An index does not list the objects that its trees take from older packs, so each tree is read.
func (s *Store) FindMissingLink(firstPack int) (missing object.ID, _ error) {
	for number, packs := firstPack, s.ListPacks(); number < len(packs); number++ {
		index := packs[number].Index
		for external := range index.CountExternals() {
			if _, found := s.FindHash(index.GetHash(index.Len() + external)); !found {
				return index.GetID(index.Len() + external), nil
			}
		}
		for position := range index.Len() {
			if missing, err := s.findMissingEntry(Location{Pack: number, Position: position}); err != nil || !missing.IsZero() {
				return missing, err
			}
		}
	}
	return missing, nil
}

// findMissingEntry returns zero if the object at location is no tree.
func (s *Store) findMissingEntry(location Location) (missing object.ID, _ error) {
	if s.GetType(location) != object.TypeTree {
		return missing, nil
	}
	content, buffer, err := s.Load(location, s.NewSpace(readMemoryBytes))
	if err != nil {
		return missing, fmt.Errorf("read tree %s: %w", s.GetID(location), err)
	}
	defer buffer.Release()
	entries := s.GetFormat().IterateTree(content)
	for entries.Next() {
		if _, found := s.FindHash(entries.Entry.Hash); !found && entries.Entry.Mode.GetType() != object.TypeCommit {
			return entries.Entry.GetID(), nil
		}
	}
	return missing, entries.Err()
}
