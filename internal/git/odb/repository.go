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
	content, buffer, err := s.Load(location, space)
	return pack.Base{Type: entry.Type, Depth: entry.Depth, Content: content, Buffer: buffer}, true, err
}
