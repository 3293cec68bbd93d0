package revwalk

import (
	"maps"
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
// between the root's tree and the changes of its ancestors, newest first.
type HistorySearch struct {
	parts [partCount]struct {
		objects Set
		pending []pendingTree
	}
	queue    commitQueue
	children childMap
	// rootCost has been spent on rootPart, and ancestorCost on the others.
	rootCost, ancestorCost Cost
}

// StartSearch returns a search that has read no tree. root is not a tag.
func (w *Walker) StartSearch(root odb.Location) (*HistorySearch, error) {
	s := &HistorySearch{children: childMap{}}
	if w.store.GetType(root) == object.TypeCommit {
		parents, err := w.AppendParents(nil, root)
		if err != nil {
			return nil, err
		}
		s.queueParents(w.store, root, parents)
		if root, err = w.getTree(root); err != nil {
			return nil, err
		}
	}
	collector := treeCollector{walker: w, objects: &s.parts[rootPart].objects}
	collector.addObject(root, w.store.GetType(root), &counterparts{})
	s.parts[rootPart].pending = collector.pending
	return s, nil
}

func (s *HistorySearch) queueParents(store *odb.Store, commit odb.Location, parents []odb.Location) {
	s.queue.pushAll(store, parents, false)
	s.children.addChild(commit, parents)
}

// IsComplete reports whether the search has found every tree and blob that the root reaches.
func (s *HistorySearch) IsComplete() bool {
	return len(s.queue.heap)+len(s.parts[rootPart].pending)+len(s.parts[olderPart].pending) == 0
}

// EstimateSize returns the heap bytes of s.
func (s *HistorySearch) EstimateSize() int {
	const queuedCommitBytes = 96
	size := int(unsafe.Sizeof(*s)) + cap(s.queue.heap)*queuedCommitBytes
	for index := range s.parts {
		size += s.parts[index].objects.estimateSize() + cap(s.parts[index].pending)*int(unsafe.Sizeof(pendingTree{}))
	}
	return size
}

// ContinueSearch removes from missing the trees and blobs that previous has found. It continues until missing
// is empty, the search is complete, or its total cost is maxCost. The result is valid after an error too.
func (w *Walker) ContinueSearch(previous *HistorySearch, missing *Set, maxCost Cost) (_ *HistorySearch, err error) {
	for index := range previous.parts {
		missing.RemoveAll(&previous.parts[index].objects)
	}
	isFinished := func(s *HistorySearch) bool {
		return missing.Len() == 0 || s.IsComplete() || s.rootCost+s.ancestorCost >= maxCost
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
	cloned.queue.heap, cloned.children = slices.Clone(s.queue.heap), maps.Clone(s.children)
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
	case isRootPending && (s.rootCost <= s.ancestorCost || len(s.queue.heap) == 0):
		cost = &s.rootCost
		return runPart(rootPart, (*treeCollector).processNextTree)
	case len(s.parts[newerPart].pending) > 0:
		return runPart(newerPart, (*treeCollector).processNextTree)
	case len(s.parts[olderPart].pending) > 0:
		return runPart(olderPart, (*treeCollector).processNextTree)
	}
	commit := s.queue.heap[0].location
	child := s.children[commit]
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
	s.queue.popCommit()
	delete(s.children, commit)
	s.queueParents(w.store, commit, parents)
	return nil
}
