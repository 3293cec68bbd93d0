package model

import (
	"github.com/cespare/xxhash/v2"

	"gitfleet/internal/support/scheduler"
)

// GetActorState returns State for a call to a worker.
func (r *Repository) GetActorState() RepoState {
	state := r.State
	state.Namespace = scheduler.NewKey(r.Name).Namespace
	return state
}

// GetKey returns the share of work on id that no namespace is known for.
func (id RepoID) GetKey() scheduler.Key { return scheduler.Key{Repository: xxhash.Sum64(id[:])} }

// GetKey returns the repository's own share. It suits a resource that every fork needs briefly.
func (s *RepoState) GetKey() scheduler.Key {
	key := s.ID.GetKey()
	key.Namespace = s.Namespace
	return key
}

// GetFamilyKey returns a share within that of the oldest ancestor. It suits a resource for
// heavy work, whose cost the forks of a repository inherit.
func (s *RepoState) GetFamilyKey() scheduler.Key {
	key := s.GetKey()
	key.Family = s.GetFamilyID().GetKey().Repository
	return key
}

// GetFamilyID returns the id of the oldest ancestor, or else s.ID.
func (s *RepoState) GetFamilyID() RepoID {
	if len(s.Lineage.Ancestors) > 0 {
		return s.Lineage.Ancestors[0].Repo
	}
	return s.ID
}
