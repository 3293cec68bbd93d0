package visibility

import (
	"slices"
	"sync"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/revwalk"
)

// A push's dependencies are searched for first in what its first maxComparedCommits commits replace
// in their first maxComparedParents stored parents.
const (
	maxComparedCommits = 16
	maxComparedParents = 4
)

// Recorder lets a push be indexed before its dependencies are known to be visible. Only the indexed
// pack tells at which paths to search for them.
type Recorder struct {
	checker Checker
	mutex   sync.Mutex
	found   revwalk.Set
}

// RecordLookups returns a view of the store, which must be restricted, that finds hidden objects too.
// A result computed from it may be used only if Recorder.HasFoundHidden returns false.
func (c Checker) RecordLookups() (*odb.Store, *Recorder) {
	recorder, packCount := &Recorder{checker: c}, c.store.GetRestriction().PackCount
	return c.store.WithVisibility(func(location odb.Location) bool {
		if location.Pack < packCount {
			recorder.mutex.Lock()
			defer recorder.mutex.Unlock()
			recorder.found.Add(location)
		}
		return true
	}), recorder
}

// HasFoundHidden reports whether a lookup has returned a hidden object. pushed is nil, or the valid
// pack that was indexed in the view. No lookup may be running.
func (r *Recorder) HasFoundHidden(pushed *odb.Pack) (bool, error) {
	hidden, err := r.checker.selectHidden(r.found.All(), pushed)
	return hidden.Len() > 0, err
}

// listReplacedTrees returns the trees of the stored parents of pushed that its commits replace. They
// and their entries are the delta bases and the links of a usual push.
func (c Checker) listReplacedTrees(pushed *odb.Pack) (trees []odb.Location, err error) {
	index, packIndex := pushed.Index, len(c.store.ListPacks())
	var commits, parents []odb.Location
	for position := range index.Len() {
		if index.GetType(position) != object.TypeCommit {
			continue
		}
		if len(commits) < maxComparedCommits {
			commits = append(commits, odb.Location{Pack: packIndex, Position: position})
		}
		commit := index.GetCommit(position)
		for number := range commit.CountParents() {
			// The indexer has looked up exactly the external parents, so only those are known to be visible.
			if link := commit.GetParent(number); index.IsExternal(link) && len(parents) < maxComparedParents {
				if parent, found := c.store.FindHash(index.GetHash(link)); found && !slices.Contains(parents, parent) {
					parents = append(parents, parent)
				}
			}
		}
	}
	walker := c.newWalker(c.store.WithTentativePack(pushed))
	for _, parent := range parents {
		if trees, err = walker.AppendReplacedTrees(trees, parent, commits...); err != nil {
			return nil, err
		}
	}
	return trees, nil
}
