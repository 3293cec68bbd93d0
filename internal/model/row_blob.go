package model

// A row blob is a pack that a repository's database stores in chunk rows. Until a checkpoint its
// bytes are in the log, beside the effect that added it. See journal/chunked-rows.md.

// NewRowBlob returns the blob of the pack at position among the row blobs of an effect. The effect
// produces snapshot, and its random id keeps the blob's id unique if the sequence number repeats.
func NewRowBlob(snapshot Snapshot, position uint8, size int64) Blob {
	stage := Stage{Shard: snapshot.Repo.Shard(), Index: snapshot.Seq, Nonce: snapshot.EffectID << 8}
	return Blob{ID: stage.NewBlobID(uint64(position)), Size: size, Repo: snapshot.Repo}
}

// IsRows reports whether b is a row blob and not a file.
func (b *Blob) IsRows() bool { return !b.Repo.IsZero() }

// GetRowKey returns the sequence number and the position from which NewRowBlob built b.
func (b *Blob) GetRowKey() (seq uint64, position uint8) { return b.ID.Stage().Index, b.ID[len(b.ID)-1] }
