package revwalk

import (
	"slices"
	"unsafe"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
)

// The parts of a HistorySearch.
const (
	// rootPart walks the tree of the root.
	rootPart = iota
	// olderPart collects the objects in which each ancestor differs from its child. With rootPart, that is everything.
	olderPart
	// newerPart collects those in which the child differs from the ancestor, until rootPart is complete.
	// A diff of recent commits therefore needs no walk of a whole tree.
	newerPart
	partCount
)

// HistorySearch is the immutable state of a walk of the objects that a root reaches. The walk alternates
// between the root's tree and the changes of its ancestors. It visits those breadth first, which is the
// order in which shallow clones contain them.
type HistorySearch struct {
	parts [partCount]struct {
		objects Set
		pending []pendingTree
	}
	// queue lists the commits to visit, and queued also those that were visited.
	queue  []commitAndChild
	queued Set
	// rootCost has been spent on rootPart, and ancestorCost on the others.
	rootCost, ancestorCost Cost
}

type commitAndChild struct{ commit, child odb.Location }

// StartSearch returns a search that has read no tree. root is not a tag.
func (w *Walker) StartSearch(root odb.Location) (_ *HistorySearch, err error) {
	s := &HistorySearch{}
	if w.store.GetType(root) == object.TypeCommit {
		if err = s.queueFirstCommits(w, root); err != nil {
			return nil, err
		}
		if root, err = w.getTree(root); err != nil {
			return nil, err
		}
	}
	collector := treeCollector{walker: w, objects: &s.parts[rootPart].objects}
	collector.addObject(root, w.store.GetType(root), &counterparts{})
	s.parts[rootPart].pending = collector.pending
	return s, nil
}

// queueFirstCommits puts the nearest first parents before the other parents, whose differences are often large.
func (s *HistorySearch) queueFirstCommits(w *Walker, root odb.Location) error {
	const firstParentCount = 10
	rootParents, err := w.AppendParents(nil, root)
	for commit, parents := root, rootParents; err == nil && len(parents) > 0 && len(s.queue) < firstParentCount; {
		s.queueParents(commit, parents[:1])
		commit = parents[0]
		parents, err = w.AppendParents(nil, commit)
	}
	s.queueParents(root, rootParents)
	return err
}

func (s *HistorySearch) queueParents(commit odb.Location, parents []odb.Location) {
	for _, parent := range parents {
		if s.queued.Add(parent) {
			s.queue = append(s.queue, commitAndChild{parent, commit})
		}
	}
}

// IsComplete reports whether the search has found every tree and blob that the root reaches.
func (s *HistorySearch) IsComplete() bool {
	return len(s.queue)+len(s.parts[rootPart].pending)+len(s.parts[olderPart].pending) == 0
}

// EstimateSize returns the heap bytes of s.
func (s *HistorySearch) EstimateSize() int {
	size := int(unsafe.Sizeof(*s)) + cap(s.queue)*int(unsafe.Sizeof(commitAndChild{})) + s.queued.estimateSize()
	for index := range s.parts {
		size += s.parts[index].objects.estimateSize() + cap(s.parts[index].pending)*int(unsafe.Sizeof(pendingTree{}))
	}
	return size
}

// ContinueSearch removes from missing the trees and blobs that previous has found. It continues until missing
// is empty, the search is complete, its total cost is maxCost, or it has walked the root's tree and spent
// maxAncestorCost on the ancestors. The result is valid after an error too.
func (w *Walker) ContinueSearch(previous *HistorySearch, missing *Set, maxCost, maxAncestorCost Cost) (_ *HistorySearch, err error) {
	for index := range previous.parts {
		missing.RemoveAll(&previous.parts[index].objects)
	}
	isFinished := func(s *HistorySearch) bool {
		return missing.Len() == 0 || s.IsComplete() || s.rootCost+s.ancestorCost >= maxCost ||
			len(s.parts[rootPart].pending) == 0 && s.ancestorCost >= maxAncestorCost
	}
	if isFinished(previous) {
		return previous, nil
	}
	s := previous.clone()
	for err == nil && !isFinished(s) {
		err = s.advance(w, missing)
	}
	return s, err
}

func (s *HistorySearch) clone() *HistorySearch {
	cloned := *s
	cloned.queue, cloned.queued = slices.Clone(s.queue), Set{}
	cloned.queued.AddAll(&s.queued)
	for index := range cloned.parts {
		part := &cloned.parts[index]
		part.objects, part.pending = Set{}, slices.Clone(part.pending)
		part.objects.AddAll(&s.parts[index].objects)
	}
	return &cloned
}

// advance reads one tree or visits one commit.
func (s *HistorySearch) advance(w *Walker, missing *Set) error {
	runPart := func(index int, step func(*treeCollector) error) error {
		part := &s.parts[index]
		collector := treeCollector{walker: w, objects: &part.objects, missing: missing, pending: part.pending}
		err := step(&collector)
		part.pending = collector.pending
		return err
	}
	cost, start := &s.ancestorCost, w.spent
	defer func() { *cost += w.spent - start }()
	isRootPending := len(s.parts[rootPart].pending) > 0
	switch {
	case isRootPending && (s.rootCost <= s.ancestorCost || len(s.queue) == 0):
		cost = &s.rootCost
		return runPart(rootPart, (*treeCollector).processNextTree)
	case len(s.parts[newerPart].pending) > 0:
		return runPart(newerPart, (*treeCollector).processNextTree)
	case len(s.parts[olderPart].pending) > 0:
		return runPart(olderPart, (*treeCollector).processNextTree)
	}
	commit, child := s.queue[0].commit, s.queue[0].child
	parents, err := w.AppendParents(nil, commit)
	if err == nil {
		err = runPart(olderPart, func(c *treeCollector) error { return c.queueCommitTree(commit, []odb.Location{child}) })
	}
	if err == nil && isRootPending {
		err = runPart(newerPart, func(c *treeCollector) error { return c.queueCommitTree(child, []odb.Location{commit}) })
	}
	if err != nil {
		return err
	}
	s.queue = s.queue[1:]
	s.queueParents(commit, parents)
	return nil
}
