package revwalk

import (
	"slices"

	"gitfleet/internal/git/odb"
)

// minOmittedGenerations is the least history for which CutAtBypass departs from Git's behavior.
const minOmittedGenerations = 256

// CutAtBypass returns the cut for a fetch of commits by a shallow client that has not asked to deepen.
//
// A new merge can bypass the client's boundary, if its second parent branched off behind that. Git then sends all
// history behind that branch point. The cut instead moves the boundary back to the generation of the oldest such point.
// It is empty if Git's result is about as small. Otherwise its Interior has one of commits.Grafts, because git accepts
// new shallow commits that it has not asked for only beside an unshallow line.
// See journal/bugs/shallow-pull-after-merge.md.
func (w *Walker) CutAtBypass(commits *Range) (cut Cut, err error) {
	if commits.Grafts.Len() == 0 || len(commits.Exclude) == 0 {
		return cut, nil
	}
	if isUpdate, err := w.isUpdateWithMerge(commits); !isUpdate {
		return cut, err
	}
	clientTips := slices.AppendSeq(slices.Clone(commits.Exclude), commits.Grafts.All())
	added, edges, err := w.listAddedCommits(commits.Include, clientTips)
	if err != nil {
		return cut, err
	}
	branchPoints, err := w.selectMissingCommits(edges, clientTips, &commits.Grafts)
	if err != nil || branchPoints.Len() == 0 {
		return cut, err
	}
	generation := branchPoints.FindMinGeneration(w.store)
	if generation < minOmittedGenerations {
		return cut, nil
	}
	var leaves []odb.Location
	var newestGraftGeneration uint32
	err = w.WalkCommits(&Range{Include: commits.Include}, func(commit odb.Location) (bool, error) {
		commitGeneration := w.store.GetCommit(commit).Generation
		if commitGeneration <= generation && !added.Contains(commit) {
			leaves = append(leaves, commit)
			return false, nil
		}
		if commits.Grafts.Contains(commit) {
			newestGraftGeneration = max(newestGraftGeneration, commitGeneration)
		}
		return cut.Interior.Add(commit), nil
	})
	if err != nil || newestGraftGeneration == 0 || newestGraftGeneration-generation > generation {
		return Cut{}, err
	}
	cut.Boundary, err = w.selectMissingCommits(leaves, clientTips, &commits.Grafts)
	return cut, err
}

// isUpdateWithMerge reports whether each of commits.Include descends from one of commits.Exclude, and commits has a merge.
func (w *Walker) isUpdateWithMerge(commits *Range) (hasMerge bool, err error) {
	if isUpdate, err := w.AllReach(commits.Include, commits.Exclude); !isUpdate {
		return false, err
	}
	ordered := *commits
	ordered.OrdersByPack = true
	err = w.WalkCommits(&ordered, func(commit odb.Location) (bool, error) {
		hasMerge = hasMerge || w.store.GetCommit(commit).CountParents() > 1
		return !hasMerge, nil
	})
	return hasMerge && err == nil, err
}

// listAddedCommits returns the commits that tips reach and excluded do not, whatever the grafts are.
// edges has their parents that are not among them.
func (w *Walker) listAddedCommits(tips, excluded []odb.Location) (added Set, edges []odb.Location, err error) {
	var parentSet Set
	parents := make([]odb.Location, 0, 2)
	err = w.WalkCommits(&Range{Include: tips, Exclude: excluded, OrdersByPack: true}, func(commit odb.Location) (_ bool, err error) {
		parents, err = w.AppendParents(parents[:0], commit)
		for _, parent := range parents {
			parentSet.Add(parent)
		}
		return added.Add(commit), err
	})
	parentSet.RemoveAll(&added)
	return added, slices.Collect(parentSet.All()), err
}

// selectMissingCommits returns those of candidates that clientTips do not reach, given grafts.
func (w *Walker) selectMissingCommits(candidates, clientTips []odb.Location, grafts *Set) (missing Set, err error) {
	err = w.WalkCommits(&Range{Include: candidates, Exclude: clientTips, Grafts: *grafts}, func(commit odb.Location) (bool, error) {
		missing.Add(commit)
		return false, nil
	})
	return missing, err
}
