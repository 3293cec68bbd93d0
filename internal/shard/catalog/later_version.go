package catalog

import "gitfleet/internal/model"

// Release 0.5 advanced a record to a database that a forced recovery had left ahead of the log. No node proposes
// SkipEffects any more, but the logs of that release still replay. See journal/design/set-aside-databases.md.

func canSkipEffects(repository *model.Repository) bool {
	return repository != nil && (repository.Phase == model.Live || repository.Phase == model.Restorable) && len(repository.State.Epochs) == 0
}

func (c *Catalog) skipEffects(skip *SkipEffects, now int64) error {
	later := &skip.Version
	id, current := later.Layer.Repo, c.GetRepository(later.Layer.Repo)
	if !canSkipEffects(current) || current.State.Seq != skip.ExpectedSeq {
		return ErrStale
	}
	repository := *current
	state := &repository.State
	c.removeEffects(id)
	state.Seq, state.EffectID = later.Layer.Seq, later.Layer.EffectID
	if later.DefaultBranch != "" && state.Adoptions.Has(model.AdoptsBranch) {
		state.DefaultBranch, state.Adoptions = later.DefaultBranch, state.Adoptions&^model.AdoptsBranch
	}
	// Any skipped effect may have rewound a ref, left garbage or removed a cloned tip.
	if state.FirstRewindSeq == 0 {
		state.FirstRewindSeq = skip.ExpectedSeq + 1
	}
	if repository.HasClonedTips {
		c.removeRow(makeRepoKey(clonedTipTable, id))
	}
	repository.SizeBytes, repository.EventlessCount, repository.HasClonedTips = later.SizeBytes, 0, false
	c.publishExtents(&repository, c.compareExtents(id, later.Extents))
	c.removeGarbageMark(&repository)
	c.addGarbageMark(&repository, state.Seq, now)
	c.observer.OnRepositoryChange(&repository)
	return nil
}

// compareExtents returns the change after which the current version of a repository has exactly extents.
func (c *Catalog) compareExtents(id model.RepoID, extents []model.Extent) *model.Change {
	change, isKept := new(model.Change), map[model.ExtentID]bool{}
	for _, extent := range extents {
		if isKept[extent.ID] = true; !c.IsPublished(ExtentKey{Repo: id, Extent: extent.ID}) {
			change.AddedExtents = append(change.AddedExtents, extent)
		}
	}
	for _, row := range scanRows[extentRow](&c.overlay, makeRepoKey(extentTable, id), "") {
		if !isKept[row.Extent.ID] {
			change.RetiredExtents = append(change.RetiredExtents, row.Extent.ID)
		}
	}
	return change
}
