package merge

import (
	"cmp"
	"maps"
	"math/big"
	"slices"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/revwalk"
)

// maxPairedParents of a merge are compared with every other parent, so the work for an octopus merge is linear.
const maxPairedParents = 4

// mergeCheck finds a merge that restores an undone change. One parent of such a merge has an original,
// and only another has its copy. The copy and its revert cancel each other, so git takes the change of
// the original. See journal/bugs/merged-original.md.
type mergeCheck struct {
	*Workspace
	tip odb.Location
	// added has the commits that the landing adds to tip, children first.
	added []odb.Location
	// ancestors has, for each commit of added, a bit for its own index and for that of each ancestor.
	ancestors map[odb.Location]*big.Int
	// copies is sorted by originalIndex.
	copies []landedCopy
}

// landedCopy is a commit of the branch that was replayed from mergeCheck.added[originalIndex].
type landedCopy struct {
	commit        odb.Location
	originalIndex int
	// isSibling is set if that original is itself a copy, which only shares an origin with commit. Its ancestors need not have landed.
	isSibling bool
}

// checkMergedOriginals runs a mergeCheck.
func (w *Workspace) checkMergedOriginals(filter *CopyFilter, added []odb.Location, tip odb.Location) error {
	if !slices.ContainsFunc(added, w.isMerge) {
		return nil
	}
	c := mergeCheck{Workspace: w, tip: tip, added: added, ancestors: map[odb.Location]*big.Int{}}
	if err := c.findCopies(filter); len(c.copies) == 0 || err != nil {
		return err
	}
	var merges [][]odb.Location
	for index, commit := range slices.Backward(added) {
		parents, err := w.newWalker().AppendParents(nil, commit)
		if err != nil {
			return err
		}
		ancestors := new(big.Int)
		for _, parent := range parents {
			if c.ancestors[parent] != nil {
				ancestors.Or(ancestors, c.ancestors[parent])
			}
		}
		c.ancestors[commit] = ancestors.SetBit(ancestors, index, 1)
		if len(parents) > 1 {
			merges = append(merges, parents)
		}
	}
	for _, parents := range merges {
		for index, first := range parents[:min(len(parents), maxPairedParents)] {
			for _, second := range parents[index+1:] {
				if err := cmp.Or(c.checkParents(first, second), c.checkParents(second, first)); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func (c *mergeCheck) findCopies(filter *CopyFilter) error {
	indexes := map[object.ID][]int{}
	for index, commit := range c.added {
		identity, err := c.readIdentity(commit)
		if err != nil {
			return err
		}
		for _, id := range append(identity.origins, c.store.GetID(commit)) {
			indexes[id] = append(indexes[id], index)
		}
	}
	err := c.visitMatchingCopies(filter, c.added, c.tip, c.tip, func(landed odb.Location, identity commitIdentity, _ []odb.Location) (bool, error) {
		for _, origin := range identity.origins {
			for _, index := range indexes[origin] {
				c.copies = append(c.copies, landedCopy{landed, index, origin != c.store.GetID(c.added[index])})
			}
			delete(indexes, origin)
		}
		return true, nil
	})
	slices.SortFunc(c.copies, func(a, b landedCopy) int { return cmp.Compare(a.originalIndex, b.originalIndex) })
	return err
}

func (c *mergeCheck) hasOriginal(commit odb.Location, landed landedCopy) bool {
	return c.ancestors[commit] != nil && c.ancestors[commit].Bit(landed.originalIndex) == 1
}

// listMergedCopies returns the copies that only upstream has and whose originals only local has.
func (c *mergeCheck) listMergedCopies(local, upstream odb.Location) ([]landedCopy, error) {
	var copies []landedCopy
	var missingLocally, missingUpstream revwalk.Set
	for _, landed := range c.copies {
		if c.hasOriginal(local, landed) && !c.hasOriginal(upstream, landed) {
			copies = append(copies, landed)
			missingLocally.Add(landed.commit)
			missingUpstream.Add(landed.commit)
		}
	}
	walker := c.newWalker()
	err := cmp.Or(c.ctx.Err(), walker.RemoveAncestors(&missingLocally, local), walker.RemoveAncestors(&missingUpstream, upstream))
	return slices.DeleteFunc(copies, func(landed landedCopy) bool {
		return !missingLocally.Contains(landed.commit) || missingUpstream.Contains(landed.commit)
	}), err
}

// checkParents refuses the merge of local and upstream if it restores an undone change or a part of one.
func (c *mergeCheck) checkParents(local, upstream odb.Location) error {
	copies, err := c.listMergedCopies(local, upstream)
	if err != nil {
		return err
	}
	for _, landed := range copies {
		original := c.added[landed.originalIndex]
		isRestored, err := c.restoresWholeChange(landed, upstream)
		if err != nil {
			return err
		}
		if isRestored {
			return newRefusal("merged commit %.12s reapplies %.12s, which has landed and was undone; rebase and drop it, or change its message to land it again",
				c.store.GetID(original), c.store.GetID(landed.commit))
		}
	}
	// The trial merge of an original covers its ancestors.
	var mergedOriginals []odb.Location
	for _, landed := range copies {
		if slices.ContainsFunc(mergedOriginals, func(descendant odb.Location) bool { return c.hasOriginal(descendant, landed) }) {
			continue
		}
		original := c.added[landed.originalIndex]
		if !landed.isSibling {
			mergedOriginals = append(mergedOriginals, original)
		}
		mayRestore, err := c.mayRestorePartialChange(landed, local, upstream)
		if landed.isSibling && (mayRestore || isRefusal(err)) {
			return newRefusal("merged commit %.12s possibly reapplies %.12s, which has landed and was undone; rebase and drop it",
				c.store.GetID(original), c.store.GetID(landed.commit))
		}
		if mayRestore || isRefusal(err) {
			return newRefusal("the merge of %.12s possibly reapplies a change that has landed and was undone; rebase and drop the commits up to it, which have landed",
				c.store.GetID(original))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// restoresWholeChange reports whether the landing has the change of landed, which upstream and the tip have lost.
// Unlike mayRestorePartialChange, it detects a change that the resolution of a conflict has restored.
func (c *mergeCheck) restoresWholeChange(landed landedCopy, upstream odb.Location) (bool, error) {
	parents, err := c.newWalker().AppendParents(nil, landed.commit)
	if err != nil || len(parents) != 1 {
		return false, err
	}
	hasChange := func(later odb.Location) (bool, error) { return c.retainsChange(parents[0], landed.commit, later) }
	for _, commit := range slices.Compact([]odb.Location{c.tip, upstream}) {
		if isRetained, err := hasChange(commit); isRetained || err != nil {
			return false, err
		}
	}
	return c.testDescendants(landed, hasChange)
}

// mayRestorePartialChange merges the original of landed into upstream. That original and its ancestors have landed, so
// whatever this changes was undone. The result is false if the tip has that change again, or the author has provably removed it.
func (c *mergeCheck) mayRestorePartialChange(landed landedCopy, local, upstream odb.Location) (bool, error) {
	original, upstreamTree := c.added[landed.originalIndex], c.getTreeID(upstream)
	bases, err := c.findTrialBases(landed, upstream)
	if err != nil {
		return false, err
	}
	trial := NewWorkspace(c.ctx, c.store)
	defer trial.Release()
	trial.prefersOurs, trial.localTree = true, c.getTreeID(local)
	restoredTree, err := trial.MergeCommits(upstream, original, bases)
	if restoredTree == upstreamTree || err != nil {
		return false, err
	}
	if isOnTip, err := trial.containsChange(upstreamTree, restoredTree, c.tip); isOnTip || err != nil && !isRefusal(err) {
		return false, err
	}
	return c.testDescendants(landed, func(later odb.Location) (bool, error) {
		// An earlier commit without the change exempts all later ones, so it needs a clean merge.
		trial.acceptsAppliedHunks = later == c.added[0]
		isRemoved, err := trial.containsChange(restoredTree, upstreamTree, later)
		if isRefusal(err) {
			return true, nil
		}
		return !isRemoved, err
	})
}

// findTrialBases returns the bases of a merge into upstream that takes only landed changes from the original of landed.
func (c *mergeCheck) findTrialBases(landed landedCopy, upstream odb.Location) ([]odb.Location, error) {
	if landed.isSibling {
		return c.newWalker().AppendParents(nil, c.added[landed.originalIndex])
	}
	return c.newWalker().FindMergeBases(upstream, c.added[landed.originalIndex])
}

// containsChange reports whether merging the change from oldTree to newTree into commit changes nothing.
func (w *Workspace) containsChange(oldTree, newTree object.ID, commit odb.Location) (bool, error) {
	trial := NewWorkspace(w.ctx, w.store)
	defer trial.Release()
	maps.Copy(trial.created, w.created)
	trial.acceptsAppliedHunks = w.acceptsAppliedHunks
	tree, err := trial.MergeTrees(oldTree, w.getTreeID(commit), newTree)
	return tree == w.getTreeID(commit), err
}

// testDescendants reports whether hasChange is true for the original of landed and all its added descendants.
// If it is false for one of them, a later commit that has the change made it on purpose.
func (c *mergeCheck) testDescendants(landed landedCopy, hasChange func(odb.Location) (bool, error)) (bool, error) {
	// The pushed commit is first, since it decides most landings.
	if isRetained, err := hasChange(c.added[0]); !isRetained || err != nil {
		return false, err
	}
	for _, later := range slices.Backward(c.added[1:]) {
		if c.hasOriginal(later, landed) {
			if isRetained, err := hasChange(later); !isRetained || err != nil {
				return false, err
			}
		}
	}
	return true, nil
}
