package revwalk

import (
	"gitfleet/internal/git/odb"
)

// FindMergeBases returns the common ancestors of two commits that are not ancestors of another
// one, highest generation first.
func (w *Walker) FindMergeBases(first, second odb.Location) (bases []odb.Location, err error) {
	var fromFirst, fromSecond Set
	fromFirst.Add(first)
	fromSecond.Add(second)
	var queue commitQueue
	parents := []odb.Location{first, second}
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
