package revwalk

import (
	"slices"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
)

// The search for selected objects that the client has may cost minRedundancyCost, plus an amount for
// each stored and each inflated byte that it could save. It covers maxClientCommits beside those that the client names.
const (
	minRedundancyCost Cost = 1_000_000
	storedByteCost    Cost = 1000
	inflatedByteCost  Cost = 100
	maxClientCommits       = 64
	// A fast-forward that could save less searches only its edge, as git does.
	minFastForwardSavedCost = 10 * minRedundancyCost
	// The objects of an old branch appear in any of the client's commits from its merge onwards.
	maxDeepeningClientCommits = 1024
)

// removeRedundantObjects removes what the client has at another path, as after a rename, or in another commit.
func (s *rangeSelector) removeRedundantObjects() error {
	if len(s.edges) == 0 {
		return nil
	}
	savedCost, oldestPack := s.estimateSavedCost()
	if savedCost == 0 {
		return nil
	}
	searched, err := s.edges, error(nil)
	if savedCost >= minFastForwardSavedCost || !s.isFastForward() {
		searched, err = s.listSearchedCommits(oldestPack)
	}
	var clientObjects Set
	collector := treeCollector{walker: s.walker, filter: s.filter, objects: &clientObjects}
	maxCost := s.walker.spent + minRedundancyCost + savedCost
	for end := len(searched); err == nil && s.walker.spent < maxCost && end+len(collector.pending) > 0; {
		switch last := len(collector.pending) - 1; {
		case last < 0:
			err = collector.queueCommitTree(searched[end-1], searched[end:min(end+1, len(searched))])
			end--
		case collector.pending[last].tree.Pack < oldestPack: // It reaches no selected object.
			collector.pending = collector.pending[:last]
		default:
			err = collector.processNextTree()
		}
	}
	s.objects.RemoveAll(&clientObjects)
	s.replaced.AddAll(&clientObjects)
	return err
}

// isFastForward reports whether the selected commits extend only the client's newest commit.
func (s *rangeSelector) isFastForward() bool {
	return len(s.edges) == 1 && !s.deepensHistory &&
		!slices.ContainsFunc(s.commits.Exclude, func(commit odb.Location) bool { return s.compareGenerations(commit, s.edges[0]) > 0 })
}

// listSearchedCommits returns the edges and the excluded commits, which are searched first and so listed
// last, and, if the request has a shallow boundary, some of the client's other commits from oldestPack on.
func (s *rangeSelector) listSearchedCommits(oldestPack int) ([]odb.Location, error) {
	first := slices.Concat(s.edges, s.commits.Exclude)
	slices.SortStableFunc(first, s.compareGenerations)
	if s.commits.Grafts.Len() == 0 {
		return first, nil // go-git declares its shallow commits only together with a depth, so it may lack every ancestor.
	}
	maxCommitCount := maxClientCommits
	if s.deepensHistory {
		maxCommitCount = maxDeepeningClientCommits
	}
	var others []odb.Location
	err := s.walker.WalkCommits(&Range{Include: first, Grafts: s.commits.Grafts}, func(commit odb.Location) (bool, error) {
		if commit.Pack < oldestPack {
			return false, nil
		}
		others = append(others, commit)
		return len(others) < maxCommitCount, nil
	})
	slices.Reverse(others)
	return append(others, first...), err
}

// estimateSavedCost values the selected trees and blobs that the client's commits may reach. Links
// never lead to a newer pack, so the objects of later pushes are not among them. None is in a pack before oldestPack.
func (s *rangeSelector) estimateSavedCost() (cost Cost, oldestPack int) {
	newestPack := 0
	for _, commit := range s.commits.Exclude {
		newestPack = max(newestPack, commit.Pack)
	}
	oldestPack = newestPack
	for location := range s.objects.iteratePacks(0, newestPack+1) {
		entry := s.walker.store.GetEntry(location)
		if entry.Type != object.TypeCommit {
			cost += storedByteCost*Cost(entry.Length) + inflatedByteCost*Cost(entry.Size)
			oldestPack = min(oldestPack, location.Pack)
		}
	}
	return cost, oldestPack
}
