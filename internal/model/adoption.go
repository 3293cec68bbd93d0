package model

import (
	"slices"

	"gitfleet/internal/git/object"
)

// Adoptions is the set of settings that nobody has chosen, and that a repository takes from its first write.
// Until then, RepoState has their defaults. It needs cluster version 5. See journal/design/first-push-settings.md.
type Adoptions uint8

const (
	// AdoptsBranch makes the first created branch the default branch. Such a repository has only branches
	// that tokens with push_refs have created, and not its default branch.
	AdoptsBranch Adoptions = 1 << iota
	// AdoptsFormat takes the object format from the first effect. Such a repository has no effect and no ancestor.
	AdoptsFormat
)

// Has reports whether adoption is in the set.
func (a Adoptions) Has(adoption Adoptions) bool { return a&adoption != 0 }

// AdoptSettings applies the settings that change has chosen.
func (s *RepoState) AdoptSettings(change *Change) {
	s.LFSMode = s.LFSMode.Advance(change)
	if change.DefaultBranch != "" {
		s.DefaultBranch = change.DefaultBranch
		s.Adoptions &^= AdoptsBranch
	}
	if s.Adoptions.Has(AdoptsFormat) {
		s.Format = change.Format
		s.Adoptions &^= AdoptsFormat
	}
}

// FindUpdateFormat returns the object format of the first new id in updates, and SHA-1 if there is none.
func FindUpdateFormat(updates []RefUpdate) object.Format {
	for index := range updates {
		if id := &updates[index].New; !id.IsZero() {
			if len(id.Bytes()) == object.SHA256.Size() {
				return object.SHA256
			}
			break
		}
	}
	return object.SHA1
}

// ChooseDefaultBranch returns main, master or else the first of branches, which is not empty.
func ChooseDefaultBranch(branches []string) string {
	for _, branch := range []string{"main", "master"} {
		if slices.Contains(branches, branch) {
			return branch
		}
	}
	return branches[0]
}

// IsZero lets another package omit the value from a message.
func (a Adoptions) IsZero() bool { return a == 0 }
