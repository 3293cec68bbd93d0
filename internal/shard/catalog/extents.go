package catalog

import (
	"slices"

	"gitfleet/internal/model"
)

// PublishedExtent is a file that each replica of the shard must hold, unless IsLost.
type PublishedExtent struct {
	Key    ExtentKey
	Extent model.Extent
	IsLost bool
}

func (c *Catalog) closeStage(index uint64, published []model.Extent) {
	key := appendNumber(stageTable, index)
	if nonce := getRow[numberRow](&c.overlay, key); nonce != nil {
		c.removeRow(key)
		c.observer.OnStageClose(index, uint64(*nonce), published)
	}
}

// publishExtents records the extents that the effect at the repository's Seq adds and retires.
func (c *Catalog) publishExtents(repository *model.Repository, change *model.Change) {
	id, seq := repository.State.ID, repository.State.Seq
	for _, extent := range change.AddedExtents {
		c.insertRow(makeExtentKey(id, extent.ID), &extentRow{Extent: extent, AddedSeq: seq})
		c.observer.OnExtentChange(PublishedExtent{Key: ExtentKey{Repo: id, Extent: extent.ID}, Extent: extent})
	}
	for _, extent := range change.RetiredExtents {
		if row := getRow[extentRow](&c.overlay, makeExtentKey(id, extent)); row != nil && row.RetiredSeq == 0 {
			retired := *row
			retired.RetiredSeq = seq
			c.putRow(makeExtentKey(id, extent), &retired)
			c.checkExtentRetention(id, retired)
		}
	}
}

// HasLostExtent reports whether version has an extent with IsLost.
func (c *Catalog) HasLostExtent(version model.LayerID) bool {
	for _, row := range scanRows[extentRow](&c.overlay, makeRepoKey(extentTable, version.Repo), "") {
		if row.IsLost && row.isVisibleAt(version.Seq) {
			return true
		}
	}
	return false
}

// ListExtents returns, in key order, up to limit extents that sort after the given one.
func (c *Catalog) ListExtents(after ExtentKey, limit int) (extents []PublishedExtent) {
	for suffix, row := range scanRows[extentRow](&c.overlay, extentTable, makeExtentKey(after.Repo, after.Extent)[len(extentTable):]+"\x00") {
		extents = append(extents, PublishedExtent{Key: ExtentKey{Repo: parseRepoID(suffix), Extent: row.Extent.ID}, Extent: row.Extent, IsLost: row.IsLost})
		if len(extents) == limit {
			break
		}
	}
	return extents
}

// IsGarbage reports whether the extent's stage is closed and the extent is not published. Only SkipEffects can publish it then.
func (c *Catalog) IsGarbage(key ExtentKey) bool {
	return c.IsStageClosed(key.Extent.UploadID().Index) && !c.IsPublished(key)
}

// IsPublished reports whether some retained version has the extent.
func (c *Catalog) IsPublished(key ExtentKey) bool {
	return getRow[extentRow](&c.overlay, makeExtentKey(key.Repo, key.Extent)) != nil
}

// RetainsExtent reports whether a pin on the version at seq keeps the extent.
func (c *Catalog) RetainsExtent(key ExtentKey, seq uint64) bool {
	row := getRow[extentRow](&c.overlay, makeExtentKey(key.Repo, key.Extent))
	return row != nil && row.isVisibleAt(seq)
}

func (r *extentRow) isVisibleAt(seq uint64) bool {
	return r.AddedSeq <= seq && (r.RetiredSeq == 0 || seq < r.RetiredSeq)
}

// IsStageClosed reports whether the applied log has opened and closed the stage at index.
func (c *Catalog) IsStageClosed(index uint64) bool {
	return index <= c.applied && getRow[numberRow](&c.overlay, appendNumber(stageTable, index)) == nil
}

func (c *Catalog) setExtentsLost(keys []ExtentKey, isLost bool) {
	for _, key := range keys {
		if row := getRow[extentRow](&c.overlay, makeExtentKey(key.Repo, key.Extent)); row != nil {
			changed := *row
			changed.IsLost = isLost
			c.putRow(makeExtentKey(key.Repo, key.Extent), &changed)
			c.observer.OnExtentChange(PublishedExtent{Key: key, Extent: row.Extent, IsLost: isLost})
		}
	}
}

// ListVisibleExtents returns those of a repository's oldest rowCount extents that its current snapshot has.
func (c *Catalog) ListVisibleExtents(id model.RepoID, rowCount int) (extents []model.Extent) {
	for _, row := range scanRows[extentRow](&c.overlay, makeRepoKey(extentTable, id), "") {
		if row.RetiredSeq == 0 {
			extents = append(extents, row.Extent)
		}
		if rowCount--; rowCount == 0 {
			break
		}
	}
	return extents
}

// ListExtentsAddedAt returns the extents that the effects of a repository at seqs have added.
func (c *Catalog) ListExtentsAddedAt(id model.RepoID, seqs []uint64) (extents []model.ExtentID) {
	if len(seqs) == 0 {
		return nil
	}
	for _, row := range scanRows[extentRow](&c.overlay, makeRepoKey(extentTable, id), "") {
		if slices.Contains(seqs, row.AddedSeq) {
			extents = append(extents, row.Extent.ID)
		}
	}
	return extents
}

// ListStages maps the log index of each open stage to its nonce.
func (c *Catalog) ListStages() map[uint64]uint64 {
	stages := map[uint64]uint64{}
	for index, nonce := range scanRows[numberRow](&c.overlay, stageTable, "") {
		stages[parseNumber(index)] = uint64(*nonce)
	}
	return stages
}

// RequiresExtents reports whether the command adds to the extents that each replica must hold.
func (c *Command) RequiresExtents() bool {
	effect := c.GetEffect()
	return len(c.ClearLost) > 0 || c.SkipEffects != nil || effect != nil && len(effect.Change.AddedExtents) > 0
}
