package merge

import (
	"slices"

	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/revwalk"
)

// checkMergedOriginal refuses commit if landed is its copy, tip has lost that change, and only the merge of commit restores it.
// A merging `git pull` restores the change in this way, because the copy and its revert cancel each other.
// added has the commits that the landing adds to tip, newest first.
func (w *Workspace) checkMergedOriginal(commit, landed, tip odb.Location, added []odb.Location) error {
	identity, err := w.readIdentity(landed)
	if err != nil || !slices.Contains(identity.origins, w.store.GetID(commit)) {
		return err
	}
	landedParents, err := w.newWalker().AppendParents(nil, landed)
	if err != nil || len(landedParents) != 1 {
		return err
	}
	hasChange := func(later odb.Location) (bool, error) { return w.retainsChange(landedParents[0], landed, later) }
	if isRetained, err := hasChange(tip); isRetained || err != nil {
		return err
	}
	if isRestored, err := hasChange(added[0]); !isRestored || err != nil {
		return err
	}
	if isDeliberate, err := w.hasDeliberateRestoration(commit, landed, added, hasChange); isDeliberate || err != nil {
		return err
	}
	return newRefusal("merged commit %.12s reapplies %.12s, which has landed and was undone; rebase and drop it, or change its message to land it again",
		w.store.GetID(commit), w.store.GetID(landed))
}

// hasDeliberateRestoration reports whether a descendant of commit among added lacks its change, or merges
// an added descendant of landed that has it again, as the revert of the revert does.
func (w *Workspace) hasDeliberateRestoration(commit, landed odb.Location, added []odb.Location, hasChange func(odb.Location) (bool, error)) (bool, error) {
	walker := w.newWalker()
	var descendants, others revwalk.Set
	for _, later := range slices.Backward(added) {
		parents, err := walker.AppendParents(nil, later)
		if err != nil {
			return false, err
		}
		if later != commit && !slices.ContainsFunc(parents, descendants.Contains) {
			others.Add(later)
			continue
		}
		descendants.Add(later)
		for _, parent := range parents {
			if !others.Contains(parent) {
				continue
			}
			isRestored, err := walker.HasAncestor(parent, landed)
			if isRestored && err == nil {
				isRestored, err = hasChange(parent)
			}
			if isRestored || err != nil {
				return isRestored, err
			}
		}
	}
	for _, later := range slices.Backward(added) {
		if descendants.Contains(later) {
			if isRetained, err := hasChange(later); !isRetained || err != nil {
				return err == nil, err
			}
		}
	}
	return false, nil
}
