package revwalk

import (
	"cmp"
	"errors"
	"slices"

	"gitfleet/internal/git/odb"
)

// ErrMissingLink reports a commit or tree that names an object which the store lacks.
var ErrMissingLink = errors.New("a linked object is missing")

// SelectDifferences adds to objects the trees and blobs in which commits differ from their parents.
// Unlike SelectRange, it follows every such link, whatever an index says of its pack. It reorders commits.
func (w *Walker) SelectDifferences(objects *Set, commits []odb.Location) (err error) {
	slices.SortFunc(commits, func(first, second odb.Location) int {
		return cmp.Compare(w.store.GetCommit(first).Generation, w.store.GetCommit(second).Generation)
	})
	collector := treeCollector{walker: w, objects: objects}
	var parents []odb.Location
	for _, commit := range commits {
		if parents, err = w.AppendParents(parents[:0], commit); err != nil {
			return err
		}
		if err := collector.addCommitTree(commit, parents); err != nil {
			return err
		}
	}
	return nil
}
