package revwalk

import (
	"math"
	"slices"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/protocol"
)

// RemoveAncestors removes from commits those that are tip or its ancestors. It visits only commits
// of a later generation than the oldest of them.
func (w *Walker) RemoveAncestors(commits *Set, tip odb.Location) error {
	remainingCount, minGeneration := commits.Len(), uint32(math.MaxUint32)
	for commit := range commits.All() {
		minGeneration = min(minGeneration, w.store.GetCommit(commit).Generation)
	}
	return w.WalkCommits(&Range{Include: []odb.Location{tip}}, func(commit odb.Location) (bool, error) {
		if commits.Remove(commit) {
			remainingCount--
		}
		return remainingCount > 0 && w.store.GetCommit(commit).Generation > minGeneration, nil
	})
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
