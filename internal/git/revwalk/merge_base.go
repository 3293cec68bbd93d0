package revwalk

import (
	"cmp"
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

// FindNewestMergeBase returns the merge base that `git merge-base first second` prints without a commit graph file.
func (w *Walker) FindNewestMergeBase(first, second odb.Location) (base odb.Location, found bool, err error) {
	bases, err := w.FindMergeBases([]odb.Location{first}, []odb.Location{second})
	if len(bases) == 0 {
		return base, false, err
	}
	getTime := func(commit odb.Location) int64 { return w.store.GetCommit(commit).Time }
	newestTime := getTime(slices.MaxFunc(bases, func(a, b odb.Location) int { return cmp.Compare(getTime(a), getTime(b)) }))
	bases = slices.DeleteFunc(bases, func(commit odb.Location) bool { return getTime(commit) < newestTime })
	if len(bases) == 1 {
		return bases[0], true, nil
	}
	// Git prints the one that it finds first. It visits the newest commit next, and equal times in the order of discovery.
	var reached [2]Set
	var queue, parents []odb.Location // The last element of queue is next.
	markReached := func(commit odb.Location, sides [2]bool) {
		isNew := false
		for side, isReached := range sides {
			isNew = isReached && reached[side].Add(commit) || isNew
		}
		if isNew {
			index, _ := slices.BinarySearchFunc(queue, getTime(commit), func(queued odb.Location, time int64) int { return cmp.Compare(getTime(queued), time) })
			queue = slices.Insert(queue, index, commit)
		}
	}
	markReached(first, [2]bool{true, false})
	markReached(second, [2]bool{false, true})
	for { // Both sides reach each of bases, so the queue does not become empty.
		commit := queue[len(queue)-1]
		queue = queue[:len(queue)-1]
		sides := [2]bool{reached[0].Contains(commit), reached[1].Contains(commit)}
		if sides[0] && sides[1] && slices.Contains(bases, commit) {
			return commit, true, nil
		}
		if parents, err = w.AppendParents(parents[:0], commit); err != nil {
			return base, false, err
		}
		for _, parent := range parents {
			markReached(parent, sides)
		}
	}
}
