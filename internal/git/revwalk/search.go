package revwalk

import (
	"math"
	"slices"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/protocol"
)

// visitAncestors visits tips and their ancestors once each, depth first, until visit returns false. It does not
// continue behind a commit whose generation is minGeneration or less.
func (w *Walker) visitAncestors(tips []odb.Location, minGeneration uint32, visit func(odb.Location) bool) (visited denseSet, err error) {
	for stack := append(make([]odb.Location, 0, 4), tips...); len(stack) > 0 && err == nil; {
		commit := stack[len(stack)-1]
		if stack = stack[:len(stack)-1]; !visited.add(commit) {
			continue
		}
		if !visit(commit) {
			break
		}
		if w.store.GetCommit(commit).Generation > minGeneration {
			stack, err = w.AppendParents(stack, commit)
		}
	}
	return visited, err
}

// HasAncestor reports whether the commit tip is or descends from ancestor.
func (w *Walker) HasAncestor(tip, ancestor odb.Location) (bool, error) {
	parents, err := w.AppendParents(make([]odb.Location, 0, 2), tip)
	if err != nil || slices.Contains(parents, ancestor) {
		return err == nil, err
	}
	var missing Set
	missing.Add(ancestor)
	err = w.RemoveAncestors(&missing, tip)
	return missing.Len() == 0, err
}

// RemoveAncestors removes from commits those that are tips or their ancestors. It continues only behind
// commits of a later generation than the oldest of them.
func (w *Walker) RemoveAncestors(commits *Set, tips ...odb.Location) error {
	for _, tip := range tips {
		commits.Remove(tip)
	}
	if commits.Len() == 0 {
		return nil
	}
	remainingCount, minGeneration := commits.Len(), commits.FindMinGeneration(w.store)
	_, err := w.visitAncestors(tips, minGeneration, func(commit odb.Location) bool {
		if commits.Remove(commit) {
			remainingCount--
		}
		return remainingCount > 0
	})
	return err
}

// RemoveTreeContents removes from objects the given trees and what they contain. It searches breadth
// first, and stops when objects is empty or it has read maxTreeCount trees.
func (w *Walker) RemoveTreeContents(objects *Set, trees []odb.Location, maxTreeCount int) error {
	var queued Set
	var queue []odb.Location
	remainingCount := objects.Len()
	visit := func(location odb.Location) {
		if objects.Remove(location) {
			remainingCount--
		}
		if len(queue) < maxTreeCount && w.store.GetType(location) == object.TypeTree && queued.Add(location) {
			queue = append(queue, location)
		}
	}
	for _, tree := range trees {
		visit(tree)
	}
	for next := 0; next < len(queue) && remainingCount > 0; next++ {
		content, err := w.readObject(queue[next])
		if err != nil {
			return err
		}
		entries := w.store.GetFormat().IterateTree(content)
		for entries.Next() {
			if entries.Entry.Mode.GetType() == object.TypeCommit {
				continue
			}
			location, err := w.locateHash(entries.Entry.Hash)
			if err == nil {
				err = w.Spend(treeEntryCost)
			}
			if err != nil {
				return err
			}
			if visit(location); remainingCount == 0 {
				return nil
			}
		}
		if err := entries.Err(); err != nil {
			return err
		}
	}
	return nil
}

// AppendReplacedTrees appends the root tree of the commit base, and each other tree of base that
// one of the commits changed does not have at the same path.
func (w *Walker) AppendReplacedTrees(trees []odb.Location, base odb.Location, changed ...odb.Location) ([]odb.Location, error) {
	root, err := w.getTree(base)
	if err != nil {
		return nil, err
	}
	trees = append(trees, root)
	for _, commit := range changed {
		var replaced Set
		collector := treeCollector{walker: w, filter: protocol.Filter{Kind: protocol.OmitBlobs}, objects: &replaced}
		if err := collector.addCommitTree(base, []odb.Location{commit}); err != nil {
			return nil, err
		}
		trees = slices.AppendSeq(trees, replaced.All())
	}
	return trees, nil
}

// FindMinGeneration returns the lowest generation in a set of commits, or math.MaxUint32 if it is empty.
func (s *Set) FindMinGeneration(store *odb.Store) uint32 {
	minGeneration := uint32(math.MaxUint32)
	for commit := range s.All() {
		minGeneration = min(minGeneration, store.GetCommit(commit).Generation)
	}
	return minGeneration
}
