package model

// ImportID names one attempt to bring the layers of a backed-up repository into Repo.
type ImportID struct {
	// Key is equal for the repetitions of a restore, and Nonce is random.
	Key   [16]byte `msg:"k"`
	Nonce uint64   `msg:"n"`
	Repo  RepoID   `msg:"r"`
}

// VersionMapping states that the layer Restored has the content of the backed-up layer Source.
type VersionMapping struct {
	Source   LayerID `msg:"s"`
	Restored LayerID `msg:"r"`
}

// CopySource is an ancestor whose layer a fork may have copied.
type CopySource struct {
	ID   RepoID `msg:"i"`
	Name string `msg:"n"`
	// IsEmpty is set if the fork depends only on the ancestor's version 0, and that has no objects.
	IsEmpty bool `msg:"e,omitempty"`
}

// SelectBackedUpFields returns the part of the record that a backup keeps. The other fields describe
// this cluster's pins, tokens, sequence numbers or catalog rows.
func (r *Repository) SelectBackedUpFields() Repository {
	s := &r.State
	return Repository{
		State: RepoState{
			ID: s.ID, Seq: s.Seq, EffectID: s.EffectID, Format: s.Format, DefaultBranch: s.DefaultBranch, DenyForcePush: s.DenyForcePush,
			Lineage: s.Lineage, Collected: s.Collected, ForkPoint: s.ForkPoint, ForkBranches: s.ForkBranches, Adoptions: s.Adoptions, Landing: s.Landing, LFSMode: s.LFSMode,
		},
		Name: r.Name, ParentID: r.ParentID, ParentName: r.ParentName, ReadOnly: r.ReadOnly, IsSelfProtected: r.IsSelfProtected,
		CreatedAt: r.CreatedAt, ExpiresAt: r.ExpiresAt, LastPushAt: r.LastPushAt, SizeBytes: r.SizeBytes, InheritedBytes: r.InheritedBytes,
		GarbageMark: r.GarbageMark, Labels: r.Labels, MaxBytes: r.MaxBytes, CopiedBytes: r.CopiedBytes, CopiedRefBytes: r.CopiedRefBytes,
		HasSeparateRefCredit: r.HasSeparateRefCredit, RemovedIDs: r.RemovedIDs, SelfProtections: r.SelfProtections, RootID: r.RootID,
	}
}
