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
// A push records this in the pack's index while the trees are cached, and the owner can then
// send the pack without reading it. Any failure counts as false.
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
