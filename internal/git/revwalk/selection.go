package revwalk

import (
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/protocol"
)

// Selection is the outcome of a traversal.
type Selection struct {
	// Objects is what the client receives.
	Objects Set
	// Bases holds candidate delta bases, each of which the client has or receives.
	Bases Set
	// RecordCounterpart, unless nil, receives selected objects, each with an object at the same
	// path in a neighboring commit. That one is the client's or was selected earlier.
	RecordCounterpart func(selected, counterpart odb.Location)
	// MeasureDelta, unless nil, returns the bytes that selected takes as a delta on base. It chooses the
	// counterparts of a commit that has no complete neighbor.
	MeasureDelta func(selected, base odb.Location) int64
}

// SelectRange adds commits and their trees and blobs to selection, except most of what the
// excluded commits have. Each commit or tree already in selection.Objects must be complete there.
func (w *Walker) SelectRange(selection *Selection, commits *Range, filter protocol.Filter) error {
	isClone := len(commits.Exclude) == 0 && selection.Objects.Len() == 0
	if isClone && commits.IsWholeHistory() {
		_, err := w.SelectHistory(selection, commits, filter, nil)
		return err
	}
	collector := treeCollector{walker: w, filter: filter, objects: &selection.Objects, recordCounterpart: selection.RecordCounterpart}
	selector := rangeSelector{treeCollector: collector, commits: commits, isClone: isClone, selection: selection}
	if !selector.isClone {
		selector.replaced = &selection.Bases
	}
	if err := selector.addCommits(); err != nil {
		return err
	}
	return selector.removeRedundantObjects()
}

// SelectHistory is SelectRange for an empty selection. For a single commit, it also returns
// the objects that more than one tree entry names. openChangeTable may be nil.
func (w *Walker) SelectHistory(selection *Selection, commits *Range, filter protocol.Filter, openChangeTable ChangeTableOpener) (repeated Set, err error) {
	if commits.IsWholeHistory() {
		selection.Objects, err = w.selectWholeHistory(commits.Include, filter, openChangeTable)
		return repeated, err
	}
	if !commits.IsSingleCommit() {
		return repeated, w.SelectRange(selection, commits, filter)
	}
	collector := treeCollector{walker: w, filter: filter, objects: &selection.Objects, repeated: &repeated}
	selection.Objects.Add(commits.Include[0])
	err = collector.addCommitTree(commits.Include[0], nil)
	return repeated, err
}

// IsWholeHistory reports whether r is some commits with all their ancestors.
func (r *Range) IsWholeHistory() bool {
	return len(r.Include) > 0 && len(r.Exclude) == 0 && r.Grafts.Len() == 0
}

// IsSingleCommit reports whether r is one commit at depth 1.
func (r *Range) IsSingleCommit() bool {
	return len(r.Include) == 1 && len(r.Exclude) == 0 && r.Grafts.Contains(r.Include[0])
}

// SelectObject adds a tree or blob that a want names, and what filter leaves of a tree's descendants.
func (w *Walker) SelectObject(selection *Selection, location odb.Location, filter protocol.Filter) error {
	if w.store.GetType(location) != object.TypeTree {
		selection.Objects.Add(location)
		return nil
	}
	collector := treeCollector{walker: w, filter: filter, objects: &selection.Objects}
	collector.addObject(location, object.TypeTree, &counterparts{})
	return collector.processPendingTrees()
}

// ReplaceCommit returns the results of SelectHistory for the single commit target, given those for the single
// commit source. Either repeated set may have further objects. It reads only the trees that differ, unless
// a replaced object is repeated and so may still be named at another path.
func (w *Walker) ReplaceCommit(sourceObjects, sourceRepeated *Set, source, target odb.Location, filter protocol.Filter) (objects, repeated Set, err error) {
	var removed, retained Set
	removed.Add(source)
	collector := treeCollector{walker: w, filter: filter, objects: &removed}
	if err := collector.addCommitTree(source, []odb.Location{target}); err != nil {
		return objects, repeated, err
	}
	objects.Add(target)
	collector.objects, collector.repeated = &objects, &repeated
	for location := range removed.All() {
		if sourceRepeated.Contains(location) {
			err = collector.addCommitTree(target, nil)
			return objects, repeated, err
		}
	}
	err = collector.addCommitTree(target, []odb.Location{source})
	retained.AddAll(sourceObjects)
	retained.RemoveAll(&removed)
	for location := range objects.All() {
		if retained.Contains(location) {
			repeated.Add(location)
		}
	}
	objects.AddAll(&retained)
	repeated.AddAll(sourceRepeated)
	return objects, repeated, err
}
