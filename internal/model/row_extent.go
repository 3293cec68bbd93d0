package model

// A row extent is a pack that a repository's database stores in chunk rows. Until a checkpoint its
// bytes are in the log, beside the effect that added it. See journal/design/chunked-rows.md.

// NewRowExtent returns the extent of the pack at position among the row extents of an effect. The effect
// produces snapshot, and its random id keeps the extent's id unique if the sequence number repeats.
func NewRowExtent(layerID LayerID, position uint8, size int64) Extent {
	stage := UploadID{Shard: layerID.Repo.Shard(), Index: layerID.Seq, Nonce: layerID.EffectID << 8}
	return Extent{ID: stage.NewExtentID(uint64(position)), Size: size, Repo: layerID.Repo}
}

// IsRows reports whether b is a row extent and not a file.
func (b *Extent) IsRows() bool { return !b.Repo.IsZero() }

// GetRowKey returns the sequence number and the position from which NewRowExtent built b.
func (b *Extent) GetRowKey() (seq uint64, position uint8) {
	return b.ID.UploadID().Index, b.ID[len(b.ID)-1]
}

// WouldPinRows reports whether forks are likely to keep a new row extent in the repository's database after a
// compaction has moved it to a file. Its bytes would be written three times. See journal/design/appended-pages.md.
func (r *Repository) WouldPinRows() bool {
	const minPinCount, minSizeBytes = 2, 8 << 20
	return r.PinCount >= minPinCount && r.SizeBytes >= minSizeBytes
}
