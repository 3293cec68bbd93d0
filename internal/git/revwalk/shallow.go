package revwalk

import (
	"slices"

	"gitfleet/internal/git/odb"
)

// Cut is a shallow history. A client receives the parents of the Interior commits and
// not those of the Boundary commits.
type Cut struct {
	Interior, Boundary Set
}

// CutByDepth selects the commits whose shortest path from a tip has at most depth commits.
func (w *Walker) CutByDepth(tips []odb.Location, depth int) (cut Cut, err error) {
	level := slices.Clone(tips)
	var nextLevel []odb.Location
	for ; depth > 1 && len(level) > 0; depth-- {
		for _, commit := range level {
			if !cut.Interior.Add(commit) {
				continue
			}
			if nextLevel, err = w.AppendParents(nextLevel, commit); err != nil {
				return cut, err
			}
		}
		level, nextLevel = nextLevel, level[:0]
	}
	for _, commit := range level {
		if !cut.Interior.Contains(commit) {
			cut.Boundary.Add(commit)
		}
	}
	return cut, nil
}

// CutByRange selects the commits of a range, stopping at those committed before the Unix
// time since. A selected commit is on the boundary if one of its parents is not selected.
func (w *Walker) CutByRange(commits *Range, since int64) (cut Cut, err error) {
	err = w.WalkCommits(commits, func(commit odb.Location) (bool, error) {
		return w.store.GetCommit(commit).Time >= since && cut.Interior.Add(commit), nil
	})
	if err != nil {
		return cut, err
	}
	isOmitted := func(commit odb.Location) bool { return !cut.Interior.Contains(commit) }
	var parents []odb.Location
	for commit := range cut.Interior.All() {
		if parents, err = w.AppendParents(parents[:0], commit); err != nil {
			return cut, err
		}
		if slices.ContainsFunc(parents, isOmitted) {
			cut.Boundary.Add(commit)
		}
	}
	cut.Interior.RemoveAll(&cut.Boundary)
	return cut, nil
}
