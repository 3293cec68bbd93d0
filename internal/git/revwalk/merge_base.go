package revwalk

import (
	"slices"

	"gitfleet/internal/git/odb"
)

// FindMergeBases returns the commits that one of first and one of second reach, and that are not ancestors of
// another such commit, highest generation first.
func (w *Walker) FindMergeBases(first, second []odb.Location) (bases []odb.Location, err error) {
	var fromFirst, fromSecond Set
	for _, commit := range first {
		fromFirst.Add(commit)
	}
	for _, commit := range second {
		fromSecond.Add(commit)
	}
	var queue commitQueue
	parents := slices.Concat(first, second)
	queue.pushAll(w.store, parents, false)
	for queue.includedCount > 0 {
		// An excluded commit is an ancestor of a base.
		commit, isExcluded := queue.popCommit()
		if !isExcluded && fromFirst.Contains(commit) && fromSecond.Contains(commit) {
			bases, isExcluded = append(bases, commit), true
		}
		parents, err = w.AppendParents(parents[:0], commit)
		if err != nil {
			return nil, err
		}
		for _, reached := range [...]*Set{&fromFirst, &fromSecond} {
			if reached.Contains(commit) {
				for _, parent := range parents {
					reached.Add(parent)
				}
			}
		}
		queue.pushAll(w.store, parents, isExcluded)
	}
	return bases, nil
}
