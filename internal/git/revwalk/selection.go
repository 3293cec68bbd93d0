package revwalk

import (
	"cmp"
	"encoding/binary"
	"slices"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/protocol"
)

const (
	// commitListMemoryBytes is the heap that the list of selected commits takes before it spills.
	commitListMemoryBytes = 2 << 20
	encodedLocationSize   = 8
	// maxRedundantBytes is the size of possibly redundant objects that justifies a walk of
	// the client's complete trees, of which there are at most maxEdgeTrees.
	maxRedundantBytes = 128 << 10
	maxEdgeTrees      = 16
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
}

// SelectRange adds commits and their trees and blobs to selection, except most of what the
// excluded commits have. Each commit or tree already in selection.Objects must be complete there.
func (w *Walker) SelectRange(selection *Selection, commits *Range, filter protocol.Filter) error {
	collector := treeCollector{walker: w, filter: filter, objects: &selection.Objects, recordCounterpart: selection.RecordCounterpart}
	if len(commits.Exclude) == 0 && selection.Objects.Len() == 0 {
		if err := collector.addWholePacks(commits); err != nil {
			return err
		}
		if selection.Objects.Len() == 0 {
			return collector.addHistory(commits)
		}
	}
	collector.replaced = &selection.Bases
	selector := rangeSelector{treeCollector: collector, commits: commits}
	if err := selector.addCommitsOldestFirst(); err != nil {
		return err
	}
	return selector.removeRedundantObjects()
}

// SelectHistory is SelectRange for an empty selection. For a single commit, it also returns
// the objects that more than one tree entry names.
func (w *Walker) SelectHistory(selection *Selection, commits *Range, filter protocol.Filter) (repeated Set, err error) {
	if !commits.IsSingleCommit() {
		return repeated, w.SelectRange(selection, commits, filter)
	}
	collector := treeCollector{walker: w, filter: filter, objects: &selection.Objects, repeated: &repeated}
	err = collector.addHistory(commits)
	return repeated, err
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
	collector.addObject(location, object.TypeTree, counterparts{})
	return collector.processPendingTrees()
}

// addHistory compares each commit with the one visited before it, which is complete by
// then. Newest first is the order in which Git's delta chains are cheapest to read.
func (c *treeCollector) addHistory(commits *Range) error {
	previous := make([]odb.Location, 0, 1)
	return c.walker.WalkCommits(commits, func(commit odb.Location) (bool, error) {
		c.objects.Add(commit)
		err := c.addCommitTree(commit, previous)
		previous = append(previous[:0], commit)
		return true, err
	})
}

// rangeSelector compares each commit with its parents. Parents come first, so that every
// base tree is complete, at the client or in the selection, before it is relied on.
type rangeSelector struct {
	treeCollector
	commits *Range
	// previous holds the last added commit, if there is one.
	previous counterparts
	// edges lists up to maxEdgeTrees of the client's commits that served as bases.
	edges []odb.Location
	// sortedExcludes is commits.Exclude by generation, once findNearestExclude has run.
	sortedExcludes []odb.Location
	// isDeepening is set if the selection starts behind one of the client's commits.
	isDeepening bool
}

func (s *rangeSelector) addCommitsOldestFirst() error {
	list := s.walker.store.NewSpace(commitListMemoryBytes).NewBuffer(8 * encodedLocationSize)
	defer list.Release()
	err := s.walker.WalkCommits(s.commits, func(commit odb.Location) (bool, error) {
		if !s.objects.Add(commit) {
			return false, nil
		}
		var encoded [encodedLocationSize]byte
		binary.LittleEndian.PutUint64(encoded[:], uint64(commit.Pack)<<32|uint64(commit.Position))
		list.Append(encoded[:])
		return true, nil
	})
	if err != nil {
		return err
	}
	encoded, err := list.Map()
	for offset := len(encoded) - encodedLocationSize; offset >= 0 && err == nil; offset -= encodedLocationSize {
		word := binary.LittleEndian.Uint64(encoded[offset:])
		err = s.addCommit(odb.Location{Pack: int(word >> 32), Position: uint32(word)})
	}
	return err
}

func (s *rangeSelector) addCommit(commit odb.Location) error {
	bases, err := s.walker.AppendParents(make([]odb.Location, 0, maxBaseTrees), commit)
	if err != nil {
		return err
	}
	isMissing := func(parent odb.Location) bool { return !slices.Contains(s.commits.Exclude, parent) }
	hasParents := len(bases) > 0 && (!s.commits.Grafts.Contains(commit) || !slices.ContainsFunc(bases, isMissing))
	if !hasParents {
		if bases = append(bases[:0], s.previous.list()...); len(s.commits.Exclude) > 0 {
			nearest := s.findNearestExclude(commit)
			bases, s.isDeepening = append(bases, nearest), s.isDeepening || s.getGeneration(nearest) > s.getGeneration(commit)
		}
	}
	s.previous = counterparts{}
	s.previous.add(commit)
	for _, base := range bases {
		if s.replaced.Add(base) && !s.objects.Contains(base) && len(s.edges) < maxEdgeTrees {
			s.edges = append(s.edges, base)
		}
	}
	if hasParents && s.filter.Kind == protocol.NoFilter && s.walker.isCanonicalCommitDiff(commit.Pack) {
		return s.addCommitDiff(commit.Pack)
	}
	return s.addCommitTree(commit, bases)
}

func (s *rangeSelector) getGeneration(commit odb.Location) int64 {
	return int64(s.walker.store.GetCommit(commit).Generation)
}

// findNearestExclude returns the client's commit whose generation is closest to that of commit.
func (s *rangeSelector) findNearestExclude(commit odb.Location) odb.Location {
	compare := func(first, second odb.Location) int {
		return cmp.Compare(s.getGeneration(first), s.getGeneration(second))
	}
	if s.sortedExcludes == nil {
		s.sortedExcludes = slices.SortedStableFunc(slices.Values(s.commits.Exclude), compare)
	}
	index, _ := slices.BinarySearchFunc(s.sortedExcludes, commit, compare)
	older, newer := s.sortedExcludes[max(index-1, 0)], s.sortedExcludes[min(index, len(s.sortedExcludes)-1)]
	if generation := s.getGeneration(commit); generation-s.getGeneration(older) < s.getGeneration(newer)-generation {
		return older
	}
	return newer
}

// removeRedundantObjects removes what the client has at another path, as after a rename,
// or in a newer commit, as when it deepens. That needs a walk of its complete trees. A deepening
// always gets one, because its first commit is compared with a newer one and the later commits undo that difference.
func (s *rangeSelector) removeRedundantObjects() error {
	if len(s.edges) == 0 {
		return nil
	}
	if first := s.commits.Exclude[0]; !slices.Contains(s.edges, first) {
		s.edges = append(s.edges, first)
	}
	if !s.isDeepening && !s.exceedsRedundantBytes() {
		return nil
	}
	var clientObjects Set
	collector := treeCollector{walker: s.walker, filter: s.filter, objects: &clientObjects}
	for index, edge := range s.edges {
		if err := collector.addCommitTree(edge, s.edges[max(index-1, 0):index]); err != nil {
			return err
		}
	}
	s.objects.RemoveAll(&clientObjects)
	s.replaced.AddAll(&clientObjects)
	return nil
}

// exceedsRedundantBytes relies on links never leading to a newer pack: the edges cannot
// reach an object whose oldest copy is in a newer pack than all of them.
func (s *rangeSelector) exceedsRedundantBytes() bool {
	newestPack := 0
	for _, edge := range s.edges {
		newestPack = max(newestPack, edge.Pack)
	}
	var totalBytes int64
	for location := range s.objects.All() {
		if location.Pack > newestPack || totalBytes > maxRedundantBytes {
			break
		}
		totalBytes += s.walker.store.GetEntry(location).Length
	}
	return totalBytes > maxRedundantBytes
}

// ReplaceCommit returns the objects of the single commit target, given the results of
// SelectHistory for the single commit source. It reads only the trees that differ, unless
// a replaced object is repeated and so may still be named at another path.
func (w *Walker) ReplaceCommit(sourceObjects, repeated *Set, source, target odb.Location, filter protocol.Filter) (objects Set, err error) {
	var removed, retained Set
	removed.Add(source)
	collector := treeCollector{walker: w, filter: filter, objects: &removed}
	if err := collector.addCommitTree(source, []odb.Location{target}); err != nil {
		return objects, err
	}
	objects.Add(target)
	collector.objects = &objects
	for location := range removed.All() {
		if repeated.Contains(location) {
			err = collector.addCommitTree(target, nil)
			return objects, err
		}
	}
	err = collector.addCommitTree(target, []odb.Location{source})
	retained.AddAll(sourceObjects)
	retained.RemoveAll(&removed)
	objects.AddAll(&retained)
	return objects, err
}
