package revwalk

import "gitfleet/internal/git/odb"

// LazyAncestors is the set of a commit and its ancestors. It walks only down to the lowest generation that was looked up.
type LazyAncestors struct {
	walker  *Walker
	reached Set
	// queue has the commits of reached whose parents have not been added.
	queue commitQueue
}

// NewLazyAncestors returns the set of tip.
func (w *Walker) NewLazyAncestors(tip odb.Location) *LazyAncestors {
	ancestors := &LazyAncestors{walker: w}
	ancestors.reached.Add(tip)
	ancestors.queue.pushAll(w.store, []odb.Location{tip}, false)
	return ancestors
}

// Contains reports whether commit is in the set.
func (a *LazyAncestors) Contains(commit odb.Location) (isContained bool, err error) {
	generation := uint64(a.walker.store.GetCommit(commit).Generation)
	parents := make([]odb.Location, 0, 2)
	for len(a.queue.heap) > 0 && a.queue.heap[0].priority > generation {
		child, _ := a.queue.popCommit()
		if parents, err = a.walker.AppendParents(parents[:0], child); err != nil {
			return false, err
		}
		for index, parent := range parents {
			if a.reached.Add(parent) {
				a.queue.pushAll(a.walker.store, parents[index:index+1], false)
			}
		}
	}
	return a.reached.Contains(commit), nil
}
