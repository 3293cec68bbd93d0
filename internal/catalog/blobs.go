package catalog

import (
	"slices"

	"gitfleet/internal/model"
)

func (c *Catalog) closeStage(index uint64) {
	c.removeRow(appendNumber(stageTable, index))
	c.observer.OnBlobChange()
}

// publishBlobs records the blobs that the effect at the repository's Seq adds and retires.
func (c *Catalog) publishBlobs(repository *model.Repository, change *model.Change) {
	id, seq := repository.State.ID, repository.State.Seq
	for _, blob := range change.AddedBlobs {
		c.insertRow(makeBlobKey(id, blob.ID), &blobRow{Blob: blob, AddedSeq: seq})
		c.observer.OnBlobChange()
	}
	for _, blob := range change.RetiredBlobs {
		if row := getRow[blobRow](&c.overlay, makeBlobKey(id, blob)); row != nil {
			c.putRow(makeBlobKey(id, blob), &blobRow{Blob: row.Blob, AddedSeq: row.AddedSeq, RetiredSeq: seq, IsLost: row.IsLost})
		}
	}
	if len(change.RetiredBlobs) > 0 {
		c.dropUnreadableBlobs(repository)
	}
}

// dropUnreadableBlobs removes the blobs that are visible neither in a live repository nor at a pin.
func (c *Catalog) dropUnreadableBlobs(repository *model.Repository) {
	id, pinnedSeqs := repository.State.ID, c.ListPinnedSeqs(repository)
	var unreadable []model.BlobID
	for _, row := range scanRows[blobRow](&c.overlay, makeRepoKey(blobTable, id), "") {
		firstPin, _ := slices.BinarySearch(pinnedSeqs, row.AddedSeq)
		isPinned := firstPin < len(pinnedSeqs) && (row.RetiredSeq == 0 || pinnedSeqs[firstPin] < row.RetiredSeq)
		if !isPinned && (row.RetiredSeq != 0 || repository.Phase == model.Deleted) {
			unreadable = append(unreadable, row.Blob.ID)
		}
	}
	for _, blob := range unreadable {
		c.removeRow(makeBlobKey(id, blob))
		c.observer.OnBlobChange()
	}
}

// ListBlobs returns every published blob that a replica of the shard must hold.
func (c *Catalog) ListBlobs() []model.Blob {
	var blobs []model.Blob
	for _, row := range scanRows[blobRow](&c.overlay, blobTable, "") {
		blobs = append(blobs, row.Blob)
	}
	return blobs
}

// ListRequiredBlobs returns the published blobs that are not lost.
func (c *Catalog) ListRequiredBlobs() (keys []BlobKey) {
	for suffix, row := range scanRows[blobRow](&c.overlay, blobTable, "") {
		if !row.IsLost {
			keys = append(keys, BlobKey{Repo: parseRepoID(suffix), Blob: row.Blob.ID})
		}
	}
	return keys
}

func (c *Catalog) markBlobsLost(keys []BlobKey) {
	for _, key := range keys {
		if row := getRow[blobRow](&c.overlay, makeBlobKey(key.Repo, key.Blob)); row != nil {
			lost := *row
			lost.IsLost = true
			c.putRow(makeBlobKey(key.Repo, key.Blob), &lost)
		}
	}
}

// ListVisibleBlobs returns the blobs of a repository's current snapshot.
func (c *Catalog) ListVisibleBlobs(id model.RepoID) []model.Blob {
	var blobs []model.Blob
	for _, row := range scanRows[blobRow](&c.overlay, makeRepoKey(blobTable, id), "") {
		if row.RetiredSeq == 0 {
			blobs = append(blobs, row.Blob)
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
