package revwalk

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/protocol"
)

const (
	// commitListMemoryBytes is the heap that the list of selected commits takes before it spills.
	commitListMemoryBytes = 2 << 20
	encodedLocationSize   = 8
	// maxAncestorSteps bounds the search for a complete ancestor of a shallow commit.
	maxAncestorSteps = 256
	// maxDistantCost bounds the comparisons with further commits in one selection.
	maxDistantCost Cost = 150_000_000
)

// childMap maps commits that a walk has yet to visit to a child that it has visited.
type childMap map[odb.Location]odb.Location

// addChild prefers the child whose first parent a commit is, because a merge differs more from its other parents.
func (m childMap) addChild(child odb.Location, parents []odb.Location) {
	for index, parent := range parents {
		_, hasChild := m[parent]
		if index == 0 || !hasChild {
			m[parent] = child
		}
	}
}

func (m childMap) takeChild(commit odb.Location) (child odb.Location, found bool) {
	child, found = m[commit]
	delete(m, commit)
	return child, found
}

// rangeSelector compares each commit with neighbors that are complete: the client has all their
// objects or receives them. In a clone and behind a shallow boundary that is a child, and elsewhere the parents.
type rangeSelector struct {
	treeCollector
	selection *Selection
	commits   *Range
	// isClone is set if no commit is complete at the start.
	isClone bool
	// deepensHistory is set if a selected commit is behind the client's shallow boundary.
	deepensHistory bool
	// previous is the last completed commit, if hasPrevious is set.
	previous    odb.Location
	hasPrevious bool
	// distantCost has been spent in addDistantCommit.
	distantCost Cost
	// edges lists the client's commits that served as bases.
	edges []odb.Location
	// excludes and sortedExcludes are commits.Exclude, the latter by generation, once indexExcludes has run.
	excludes       Set
	sortedExcludes []odb.Location
}

// addCommits first adds, newest first, the commits that it compares with a child. Git's delta chains
// are cheapest to read in that order. It then adds the others, oldest first.
func (s *rangeSelector) addCommits() (err error) {
	children, parents := childMap{}, make([]odb.Location, 0, 2)
	for _, commit := range s.commits.Exclude {
		if s.commits.Grafts.Contains(commit) {
			if parents, err = s.walker.AppendParents(parents[:0], commit); err != nil {
				return err
			}
			children.addChild(commit, parents)
		}
	}
	deferred := s.walker.store.NewSpace(commitListMemoryBytes).NewBuffer(8 * encodedLocationSize)
	defer deferred.Release()
	err = s.walker.WalkCommits(s.commits, func(commit odb.Location) (_ bool, err error) {
		child, hasChild := children.takeChild(commit)
		if !s.objects.Add(commit) {
			return false, nil
		}
		if !hasChild && !s.isClone {
			var encoded [encodedLocationSize]byte
			binary.LittleEndian.PutUint64(encoded[:], uint64(commit.Pack)<<32|uint64(commit.Position))
			deferred.Append(encoded[:])
			return true, nil
		}
		if parents, err = s.walker.AppendParents(parents[:0], commit); err != nil {
			return false, err
		}
		children.addChild(commit, parents)
		bases := make([]odb.Location, 0, maxBaseTrees)
		s.deepensHistory = !s.isClone
		if hasChild {
			bases = append(bases, child)
		}
		// A merge may be much newer than its other parents.
		if hasChild && s.isFirstParent(commit, child) {
			return true, s.addCommit(commit, bases)
		}
		return true, s.addDistantCommit(commit, bases)
	})
	if err != nil {
		return err
	}
	encoded, err := deferred.Map()
	for offset := len(encoded) - encodedLocationSize; offset >= 0 && err == nil; offset -= encodedLocationSize {
		word := binary.LittleEndian.Uint64(encoded[offset:])
		err = s.addCommitAfterAncestors(odb.Location{Pack: int(word >> 32), Position: uint32(word)})
	}
	return err
}

func (s *rangeSelector) isFirstParent(commit, child odb.Location) bool {
	store := s.walker.store
	return bytes.Equal(store.ListPacks()[child.Pack].Index.GetHash(store.GetCommit(child).GetParent(0)), store.GetHash(commit))
}

func (s *rangeSelector) addCommitAfterAncestors(commit odb.Location) error {
	bases, err := s.walker.AppendParents(make([]odb.Location, 0, maxBaseTrees), commit)
	if err != nil {
		return err
	}
	if len(bases) > 0 && !s.commits.Grafts.Contains(commit) {
		if s.filter.Kind == protocol.NoFilter && s.walker.isCanonicalCommitDiff(commit.Pack) {
			s.recordBases(commit, bases)
			return s.addCommitDiff(commit.Pack)
		}
		return s.addCommit(commit, bases)
	}
	if bases, err = s.findCompleteAncestors(bases); err != nil {
		return err
	}
	return s.addDistantCommit(commit, bases)
}

func (s *rangeSelector) addCommit(commit odb.Location, bases []odb.Location) error {
	s.recordBases(commit, bases)
	return s.addCommitTree(commit, bases)
}

func (s *rangeSelector) recordBases(commit odb.Location, bases []odb.Location) {
	s.previous, s.hasPrevious = commit, true
	for _, base := range bases {
		if !s.isClone && s.replaced.Add(base) && !s.objects.Contains(base) {
			s.edges = append(s.edges, base)
		}
	}
}

// findCompleteAncestors returns the nearest complete commits among parents and their ancestors, if a bounded search finds any.
func (s *rangeSelector) findCompleteAncestors(parents []odb.Location) (ancestors []odb.Location, err error) {
	s.indexExcludes()
	stepCount := 0
	err = s.walker.WalkCommits(&Range{Include: parents}, func(commit odb.Location) (bool, error) {
		if s.excludes.Contains(commit) || s.objects.Contains(commit) {
			ancestors = append(ancestors, commit)
		}
		stepCount++
		return len(ancestors) == 0 && stepCount < maxAncestorSteps, nil
	})
	return ancestors, err
}

// addDistantCommit compares commit with relatives, which may differ much from it, and also with the
// previous commit and the client's commits of the closest generations.
func (s *rangeSelector) addDistantCommit(commit odb.Location, relatives []odb.Location) error {
	var bases counterparts
	for _, relative := range relatives {
		bases.add(relative)
	}
	if s.hasPrevious {
		bases.add(s.previous)
	}
	if s.distantCost > maxDistantCost {
		return s.addCommit(commit, bases.list())
	}
	s.indexExcludes()
	middle, _ := slices.BinarySearchFunc(s.sortedExcludes, commit, s.compareGenerations)
	for distance := range maxBaseTrees {
		for _, index := range [...]int{middle - 1 - distance, middle + distance} {
			if index >= 0 && index < len(s.sortedExcludes) {
				bases.add(s.sortedExcludes[index])
			}
		}
	}
	start := s.walker.spent
	if s.selection.MeasureDelta != nil {
		s.measureDelta = s.measureDistantDelta
	}
	err := s.addCommit(commit, bases.list())
	s.measureDelta = nil
	s.distantCost += s.walker.spent - start
	return err
}

// measureDistantDelta replaces the cost of the measurement, which depends on caches, by one that
// depends on the object. A request that is planned again must yield the same bytes.
func (s *rangeSelector) measureDistantDelta(selected, base odb.Location) int64 {
	const measuredByteCost = 8
	start := s.walker.spent
	deltaBytes := s.selection.MeasureDelta(selected, base)
	s.distantCost += treeCost + measuredByteCost*Cost(s.walker.store.GetEntry(selected).Size) - (s.walker.spent - start)
	return deltaBytes
}

func (s *rangeSelector) indexExcludes() {
	if s.sortedExcludes == nil {
		for _, exclude := range s.commits.Exclude {
			s.excludes.Add(exclude)
		}
		s.sortedExcludes = slices.SortedStableFunc(s.excludes.All(), s.compareGenerations)
	}
}

func (s *rangeSelector) compareGenerations(first, second odb.Location) int {
	return cmp.Compare(s.walker.store.GetCommit(first).Generation, s.walker.store.GetCommit(second).Generation)
}
