package merge

import (
	"cmp"
	"slices"

	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/revwalk"
)

// splitHistory walks from tips to the first commits for which isCommon holds. It returns those as boundary, and the
// commits before them as added. Both have children before parents.
func (w *Workspace) splitHistory(tips []odb.Location, isCommon func(odb.Location) (bool, error)) (added, boundary []odb.Location, err error) {
	err = w.walker.WalkCommits(&revwalk.Range{Include: tips}, func(commit odb.Location) (bool, error) {
		isBoundary, err := isCommon(commit)
		if isBoundary {
			boundary = append(boundary, commit)
		} else {
			added = append(added, commit)
		}
		return !isBoundary, err
	})
	return added, boundary, err
}

// splitAtLanded is splitHistory for the commits of source that have landed: the branch has them or their copies.
// A landing is all or nothing, so their ancestors have landed too.
func (w *Workspace) splitAtLanded(history *History, source odb.Location) (added, landed []odb.Location, err error) {
	hasLanded := func(commit odb.Location) (bool, error) {
		entry, err := history.findEntry(w.store, w.walker, commit)
		return entry.hasLanded(), err
	}
	added, landed, err = w.splitHistory([]odb.Location{source}, hasLanded)
	for index := 0; index < len(landed) && len(added) > 0 && err == nil; index++ {
		err = history.coverCommit(w.store, w.walker, landed[index])
	}
	if err == nil && slices.ContainsFunc(added, func(commit odb.Location) bool { return history.getEntry(w.store.GetID(commit)).hasCopy }) {
		return w.splitHistory([]odb.Location{source}, hasLanded)
	}
	return added, landed, err
}

// newAncestorTest returns a function that reports whether tips reach a commit of at least minGeneration.
// It walks only to the spine of history, whose ancestors are known by their joinGeneration.
func (w *Workspace) newAncestorTest(history *History, tips []odb.Location, minGeneration uint32) (func(odb.Location) (bool, error), error) {
	var spineGeneration uint32
	var visited revwalk.Set
	isBehindSpine := func(entry historyEntry) bool { return entry.isAncestor() && entry.joinGeneration <= spineGeneration }
	err := w.walker.WalkCommits(&revwalk.Range{Include: tips}, func(commit odb.Location) (bool, error) {
		generation := w.store.GetCommit(commit).Generation
		if generation < minGeneration {
			return false, nil
		}
		entry, err := history.findEntry(w.store, w.walker, commit)
		if entry.joinGeneration == generation {
			spineGeneration = max(spineGeneration, generation)
		}
		visited.Add(commit)
		return !isBehindSpine(entry), err
	})
	return func(commit odb.Location) (bool, error) {
		entry, err := history.findEntry(w.store, w.walker, commit)
		return isBehindSpine(entry) || visited.Contains(commit), err
	}, err
}

// removeRedundant returns those of commits, which are in descending order of generation, that no other one reaches.
func (w *Workspace) removeRedundant(history *History, commits []odb.Location) (independent []odb.Location, err error) {
	if len(commits) < 2 {
		return commits, nil
	}
	var parents []odb.Location
	for _, commit := range commits {
		if parents, err = w.walker.AppendParents(parents, commit); err != nil {
			return nil, err
		}
	}
	isRedundant, err := w.newAncestorTest(history, parents, w.store.GetCommit(commits[len(commits)-1]).Generation)
	for index := 0; index < len(commits) && err == nil; index++ {
		var found bool
		if found, err = isRedundant(commits[index]); !found {
			independent = append(independent, commits[index])
		}
	}
	return independent, err
}

// findMergeBases is revwalk.Walker.FindMergeBases. With a history, which may be nil, it does not walk the spine.
func (w *Workspace) findMergeBases(history *History, first, second []odb.Location) ([]odb.Location, error) {
	if history == nil {
		return w.walker.FindMergeBases(first, second)
	}
	compareGenerations := func(a, b odb.Location) int {
		return cmp.Compare(w.store.GetCommit(a).Generation, w.store.GetCommit(b).Generation)
	}
	if compareGenerations(slices.MaxFunc(first, compareGenerations), slices.MaxFunc(second, compareGenerations)) < 0 {
		first, second = second, first
	}
	isCommon, err := w.newAncestorTest(history, first, 0)
	if err != nil {
		return nil, err
	}
	_, common, err := w.splitHistory(second, isCommon)
	if err != nil {
		return nil, err
	}
	return w.removeRedundant(history, common)
}
