package revwalk

import (
	"errors"
	"sync"

	"gitfleet/internal/git/odb"
)

// rejectLongTraversal is the Monitor that bounds the work that IsCommitDiff adds to a push.
func rejectLongTraversal(Cost) error { return errors.New("commit diff is too large") }

// IsCommitDiff reports whether the newest pack of store is exactly one new commit and the
// objects in which it differs from its parents, with delta bases that those parents reach.
// A push records this in the pack's index while the trees are cached, and SelectRange then
// selects the commit without inflating anything. Any failure counts as false.
func IsCommitDiff(store *odb.Store) bool {
	packIndex := len(store.ListPacks()) - 1
	index := store.ListPacks()[packIndex].Index
	commitPosition, found := index.FindFirstCommit()
	if !found {
		return false
	}
	commit := odb.Location{Pack: packIndex, Position: commitPosition}
	if canonical, _ := store.FindHash(index.GetHash(commit.Position)); canonical != commit {
		return false
	}
	diff := commitDiffPool.Get().(*Selection)
	defer commitDiffPool.Put(diff)
	err := NewWalker(store, rejectLongTraversal).selectCommitDiff(diff, commit)
	if err != nil || diff.Objects.Len() != int(index.Len()) {
		return false
	}
	for position := range index.Len() {
		location := odb.Location{Pack: packIndex, Position: position}
		if !diff.Objects.Contains(location) {
			return false
		}
		if entry := index.GetEntry(position); entry.Kind.IsDelta() && index.IsExternal(entry.Base) {
			if base, err := store.FindBase(location); err != nil || !diff.Bases.Contains(base) {
				return false
			}
		}
	}
	return true
}

var commitDiffPool = sync.Pool{New: func() any { return new(Selection) }}

// selectCommitDiff replaces the content of diff.
func (w *Walker) selectCommitDiff(diff *Selection, commit odb.Location) error {
	parents, err := w.AppendParents(make([]odb.Location, 0, maxBaseTrees), commit)
	if err != nil {
		return err
	}
	diff.Objects.Clear()
	diff.Bases.Clear()
	diff.Objects.Add(commit)
	for _, parent := range parents {
		diff.Bases.Add(parent)
	}
	collector := treeCollector{walker: w, objects: &diff.Objects, replaced: &diff.Bases}
	return collector.addCommitTree(commit, parents)
}

// isCanonicalCommitDiff reports whether IsCommitDiff was true for a pack and its objects are
// still canonical. Release 0b2bdf3 also flagged a pack that repeats a hidden object.
func (w *Walker) isCanonicalCommitDiff(packIndex int) bool {
	index := w.store.ListPacks()[packIndex].Index
	isCanonical := index.IsCommitDiff()
	for position := uint32(0); isCanonical && position < index.Len(); position++ {
		canonical, found := w.store.FindHash(index.GetHash(position))
		isCanonical = found && canonical.Pack == packIndex
	}
	return isCanonical
}

// addCommitDiff selects a whole pack for which isCanonicalCommitDiff is true.
func (s *rangeSelector) addCommitDiff(packIndex int) error {
	index := s.walker.store.ListPacks()[packIndex].Index
	for position := range index.Len() {
		s.objects.Add(odb.Location{Pack: packIndex, Position: position})
		if entry := index.GetEntry(position); entry.Kind.IsDelta() && index.IsExternal(entry.Base) {
			base, err := s.walker.resolveLink(packIndex, entry.Base)
			if err != nil {
				return err
			}
			s.replaced.Add(base)
		}
	}
	return nil
}
