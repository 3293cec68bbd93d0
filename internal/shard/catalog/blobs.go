package catalog

import "gitfleet/internal/model"

// PublishedBlob is a file that each replica of the shard must hold, unless IsLost.
type PublishedBlob struct {
	Key    BlobKey
	Blob   model.Blob
	IsLost bool
}

func (c *Catalog) closeStage(index uint64, published []model.Blob) {
	key := appendNumber(stageTable, index)
	if nonce := getRow[numberRow](&c.overlay, key); nonce != nil {
		c.removeRow(key)
		c.observer.OnStageClose(index, uint64(*nonce), published)
	}
}

// publishBlobs records the blobs that the effect at the repository's Seq adds and retires.
func (c *Catalog) publishBlobs(repository *model.Repository, change *model.Change) {
	id, seq := repository.State.ID, repository.State.Seq
	for _, blob := range change.AddedBlobs {
		c.insertRow(makeBlobKey(id, blob.ID), &blobRow{Blob: blob, AddedSeq: seq})
		c.observer.OnBlobChange(PublishedBlob{Key: BlobKey{Repo: id, Blob: blob.ID}, Blob: blob})
	}
	for _, blob := range change.RetiredBlobs {
		if row := getRow[blobRow](&c.overlay, makeBlobKey(id, blob)); row != nil && row.RetiredSeq == 0 {
			retired := *row
			retired.RetiredSeq = seq
			c.putRow(makeBlobKey(id, blob), &retired)
			c.reviewBlob(id, retired)
		}
	}
}

// ListBlobs returns, in key order, up to limit blobs that sort after the given one.
func (c *Catalog) ListBlobs(after BlobKey, limit int) (blobs []PublishedBlob) {
	for suffix, row := range scanRows[blobRow](&c.overlay, blobTable, makeBlobKey(after.Repo, after.Blob)[len(blobTable):]+"\x00") {
		blobs = append(blobs, PublishedBlob{Key: BlobKey{Repo: parseRepoID(suffix), Blob: row.Blob.ID}, Blob: row.Blob, IsLost: row.IsLost})
		if len(blobs) == limit {
			break
		}
	}
	return blobs
}

// IsGarbage reports whether the blob's stage is closed and the blob is not published, which is final.
func (c *Catalog) IsGarbage(key BlobKey) bool {
	return c.IsStageClosed(key.Blob.Stage().Index) && getRow[blobRow](&c.overlay, makeBlobKey(key.Repo, key.Blob)) == nil
}

// IsStageClosed reports whether the applied log has opened and closed the stage at index.
func (c *Catalog) IsStageClosed(index uint64) bool {
	return index <= c.applied && getRow[numberRow](&c.overlay, appendNumber(stageTable, index)) == nil
}

func (c *Catalog) markBlobsLost(keys []BlobKey) {
	for _, key := range keys {
		if row := getRow[blobRow](&c.overlay, makeBlobKey(key.Repo, key.Blob)); row != nil {
			lost := *row
			lost.IsLost = true
			c.putRow(makeBlobKey(key.Repo, key.Blob), &lost)
			c.observer.OnBlobChange(PublishedBlob{Key: key, Blob: row.Blob, IsLost: true})
		}
	}
}

// ListVisibleBlobs returns those of a repository's oldest rowCount blobs that its current snapshot has.
func (c *Catalog) ListVisibleBlobs(id model.RepoID, rowCount int) (blobs []model.Blob) {
	for _, row := range scanRows[blobRow](&c.overlay, makeRepoKey(blobTable, id), "") {
		if row.RetiredSeq == 0 {
			blobs = append(blobs, row.Blob)
		}
		if rowCount--; rowCount == 0 {
			break
		}
	}
	return blobs
}

// ListStages maps the log index of each open stage to its nonce.
func (c *Catalog) ListStages() map[uint64]uint64 {
	stages := map[uint64]uint64{}
	for index, nonce := range scanRows[numberRow](&c.overlay, stageTable, "") {
		stages[parseNumber(index)] = uint64(*nonce)
	}
	return stages
}
