package revwalk

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
)

const (
	// commitListMemoryBytes is the heap that the list of selected commits takes before it spills.
	commitListMemoryBytes = 2 << 20
	encodedLocationSize   = 8
	// The search for selected objects that the client has may cost minRedundancyCost, plus an amount for
	// each stored and each inflated byte that it could save. It covers maxClientCommits beside those that the client names.
	minRedundancyCost Cost = 1_000_000
	storedByteCost    Cost = 1000
	inflatedByteCost  Cost = 100
	maxClientCommits       = 64
	// maxAncestorSteps bounds the search for a complete ancestor of a shallow commit.
	maxAncestorSteps = 256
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
	commits *Range
	// isClone is set if no commit is complete at the start.
	isClone bool
	// previous is the last completed commit, if hasPrevious is set.
	previous    odb.Location
	hasPrevious bool
	// edges lists the client's commits that served as bases.
	edges []odb.Location
	// excludes and sortedExcludes are commits.Exclude, the latter by generation, once listShallowBases has run.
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
		bases := make([]odb.Location, 0, 2)
		if !hasChild || !s.isFirstParent(commit, child) {
			bases = s.appendPrevious(bases) // It has a similar generation, while a merge may be much newer.
		}
		if hasChild && !slices.Contains(bases, child) {
			bases = append(bases, child)
		}
		return true, s.addCommit(commit, bases)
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
	if err == nil && (len(bases) == 0 || s.commits.Grafts.Contains(commit)) {
		bases, err = s.listShallowBases(commit, bases)
	}
	if err != nil {
		return err
	}
	return s.addCommit(commit, bases)
}

func (s *rangeSelector) addCommit(commit odb.Location, bases []odb.Location) error {
	s.previous, s.hasPrevious = commit, true
	for _, base := range bases {
		if !s.isClone && s.replaced.Add(base) && !s.objects.Contains(base) {
			s.edges = append(s.edges, base)
		}
	}
	return s.addCommitTree(commit, bases)
}

func (s *rangeSelector) appendPrevious(bases []odb.Location) []odb.Location {
	if s.hasPrevious && !slices.Contains(bases, s.previous) {
		return append(bases, s.previous)
	}
	return bases
}

// listShallowBases returns complete commits that probably resemble one whose parents are not complete: its
// nearest complete ancestors, the previous commit, and the client's commits of the closest generations.
func (s *rangeSelector) listShallowBases(commit odb.Location, parents []odb.Location) (bases []odb.Location, err error) {
	if s.sortedExcludes == nil {
		for _, exclude := range s.commits.Exclude {
			s.excludes.Add(exclude)
		}
		s.sortedExcludes = slices.SortedStableFunc(s.excludes.All(), s.compareGenerations)
	}
	stepCount := 0
	err = s.walker.WalkCommits(&Range{Include: parents}, func(ancestor odb.Location) (bool, error) {
		isComplete := s.excludes.Contains(ancestor) || s.objects.Contains(ancestor)
		if isComplete {
			bases = append(bases, ancestor)
		}
		stepCount++
		return len(bases) == 0 && stepCount < maxAncestorSteps, nil
	})
	bases = s.appendPrevious(bases)
	middle, _ := slices.BinarySearchFunc(s.sortedExcludes, commit, s.compareGenerations)
	for distance := range maxBaseTrees {
		for _, index := range [...]int{middle - 1 - distance, middle + distance} {
			if index >= 0 && index < len(s.sortedExcludes) && !slices.Contains(bases, s.sortedExcludes[index]) {
				bases = append(bases, s.sortedExcludes[index])
			}
		}
	}
	return bases, err
}

func (s *rangeSelector) compareGenerations(first, second odb.Location) int {
	return cmp.Compare(s.walker.store.GetCommit(first).Generation, s.walker.store.GetCommit(second).Generation)
}

// removeRedundantObjects removes what the client has at another path, as after a rename, or in another commit.
func (s *rangeSelector) removeRedundantObjects() error {
	if len(s.edges) == 0 {
		return nil
	}
	savedCost := s.estimateSavedCost()
	if savedCost == 0 {
		return nil
	}
	searched, err := s.listSearchedCommits()
	var clientObjects Set
	collector := treeCollector{walker: s.walker, filter: s.filter, objects: &clientObjects}
	maxCost := s.walker.spent + minRedundancyCost + savedCost
	for end := len(searched); err == nil && s.walker.spent < maxCost && end+len(collector.pending) > 0; {
		if len(collector.pending) > 0 {
			err = collector.processNextTree()
		} else {
			err = collector.queueCommitTree(searched[end-1], searched[end:min(end+1, len(searched))])
			end--
		}
	}
	s.objects.RemoveAll(&clientObjects)
	s.replaced.AddAll(&clientObjects)
	return err
}

// listSearchedCommits returns the edges and the excluded commits, which are searched first and so listed
// last, and some of the client's other commits.
func (s *rangeSelector) listSearchedCommits() ([]odb.Location, error) {
	first := slices.Concat(s.edges, s.commits.Exclude)
	slices.SortStableFunc(first, s.compareGenerations)
	var others []odb.Location
	err := s.walker.WalkCommits(&Range{Include: first, Grafts: s.commits.Grafts}, func(commit odb.Location) (bool, error) {
		others = append(others, commit)
		return len(others) < maxClientCommits, nil
	})
	slices.Reverse(others)
	return append(others, first...), err
}

// estimateSavedCost values the selected trees and blobs that the client's commits may reach. Links
// never lead to a newer pack, so the objects of later pushes are not among them.
func (s *rangeSelector) estimateSavedCost() (cost Cost) {
	newestPack := 0
	for _, commit := range s.commits.Exclude {
		newestPack = max(newestPack, commit.Pack)
	}
	for location := range s.objects.iteratePacks(0, newestPack+1) {
		entry := s.walker.store.GetEntry(location)
		if entry.Type != object.TypeCommit {
			cost += storedByteCost*Cost(entry.Length) + inflatedByteCost*Cost(entry.Size)
		}
	}
	return cost
}
