package model

import (
	"slices"

	"gitfleet/internal/git/object"
)

// LayerID names an immutable layer: the packs and ref changes that one repository
// had stored itself at Seq, without those it inherits.
type LayerID struct {
	Repo RepoID `msg:"r"`
	Seq  uint64 `msg:"s"`
	// EffectID is RepoState.EffectID at Seq. It is set in a Lineage, where it tells a layer
	// from one that had the same Seq before a forced recovery lost it.
	EffectID uint64 `msg:"e,omitempty"`
}

// Lineage is what a repository inherits. Later layers override the refs of earlier ones.
type Lineage struct {
	// Ancestors lists the inherited layers, oldest first. Empty layers (Seq 0) are omitted.
	Ancestors []LayerID `msg:"a,omitempty"`
	// The first RestrictedCount ancestors contribute no refs, and only the objects
	// reachable from Root.
	RestrictedCount int        `msg:"n,omitempty"`
	Root            *object.ID `msg:"o,omitempty"`
	// TagList is a blob in a later layer. It lists further visible objects: the annotated tags that the fork has kept
	// or, from cluster version 5, the commits of its refs that Root does not reach, with their histories.
	TagList *object.ID `msg:"t,omitempty"`
	// Flattened lists the restricted layers that followed the first RestrictedCount
	// ancestors before flattening copied them. They are read only to walk from Root.
	Flattened []LayerID `msg:"f,omitempty"`
}

// ListLayerIDs returns every layer that a repository with the lineage reads.
func (l *Lineage) ListLayerIDs() []LayerID { return slices.Concat(l.Ancestors, l.Flattened) }

// SeqRange holds the sequence numbers from Start up to, but without, End.
type SeqRange struct {
	Start uint64 `msg:"s"`
	End   uint64 `msg:"e"`
}

// Contains reports whether seq is in the range.
func (r SeqRange) Contains(seq uint64) bool { return r.Start <= seq && seq < r.End }

// CollectedVersions holds the sequence numbers from Start up to, but without, End, except those in Gaps.
type CollectedVersions struct {
	Start uint64 `msg:"s"`
	End   uint64 `msg:"e"`
	// Gaps is in ascending order. It needs cluster version 4.
	Gaps []SeqRange `msg:"g,omitempty"`
}

// Contains reports whether seq is one of the versions.
func (v CollectedVersions) Contains(seq uint64) bool {
	return v.Start <= seq && seq < v.End && !slices.ContainsFunc(v.Gaps, func(gap SeqRange) bool { return gap.Contains(seq) })
}

// IsZero reports whether no collection has removed an object.
func (v CollectedVersions) IsZero() bool { return v.End == 0 }

// RepoState is the committed state that accompanies every call to an actor.
type RepoState struct {
	ID RepoID `msg:"i"`
	// Seq counts the committed effects; EffectID is the random id of the last one.
	Seq           uint64        `msg:"s,omitempty"`
	EffectID      uint64        `msg:"e,omitempty"`
	Format        object.Format `msg:"f"`
	DefaultBranch string        `msg:"b"`
	DenyForcePush bool          `msg:"d,omitempty"`
	Landing       LandingMode   `msg:"LM,omitempty"`
	LFSMode       LFSMode       `msg:"LF,omitempty"`
	Lineage       Lineage       `msg:"l"`
	Epochs        EpochStarts   `msg:"E,omitempty"`
	// Collected holds the versions that have objects which a garbage collection has removed. Its End is
	// the Seq of the last such collection, or 0.
	Collected CollectedVersions `msg:"P,omitzero"`
	// ForkPoint is the commit at which a fork's default branch started. The first effect sets it, from cluster version 3.
	// An immediate collection that removes that commit sets it to the newest remaining ancestor.
	ForkPoint *object.ID `msg:"F,omitempty"`
	// Adoptions names those of DefaultBranch and Format that a write can still replace.
	Adoptions Adoptions `msg:"AD,omitempty"`
	// ForkBranches, from cluster version 4, lists the earlier values of DefaultBranch of a fork at Seq 0, oldest first.
	ForkBranches []string `msg:"FB,omitempty"`
	// FirstRewindSeq is the first effect with Change.HasRewind, or 0. Before it, no ref returns to an earlier value.
	FirstRewindSeq uint64 `msg:"R,omitempty"`
	// Namespace is scheduler.Key.Namespace. It is set only by Repository.GetActorState, and never stored.
	Namespace uint64 `msg:"w,omitempty"`
	// OwnerTerm, unless it is 0, is the Raft term of the owner that read this state as the repository's current one.
	// It is set only in calls to an actor, and never stored.
	OwnerTerm uint64 `msg:"ot,omitempty"`
}

// GetLayerID names the repository's own layer in this state.
func (s *RepoState) GetLayerID() LayerID {
	return LayerID{Repo: s.ID, Seq: s.Seq, EffectID: s.EffectID}
}

// Phase is the life-cycle state of a repository.
type Phase uint8

// The phases. Only a Live repository is visible to clients.
const (
	Live Phase = iota
	PendingFork
	Deleted
	// Restorable is deleted for clients, but keeps all its data until ExpiresAt.
	Restorable
	// Importing is being restored from a backup, and has no name yet.
	Importing
)

// Repository is the catalog record of a repository. Times are Unix milliseconds; 0 means none.
type Repository struct {
	State      RepoState `msg:"s"`
	Name       string    `msg:"n"`
	Phase      Phase     `msg:"h,omitempty"`
	ParentID   RepoID    `msg:"p"`
	ParentName string    `msg:"q,omitempty"`
	ReadOnly   bool      `msg:"r,omitempty"`
	CreatedAt  int64     `msg:"c"`
	ExpiresAt  int64     `msg:"x,omitempty"`
	LastPushAt int64     `msg:"t,omitempty"`
	// SizeBytes is the size of the repository's own packs; InheritedBytes that of its ancestors'.
	SizeBytes      int64 `msg:"z,omitempty"`
	InheritedBytes int64 `msg:"y,omitempty"`
	// PinCount is the number of forks that hold a snapshot of this repository, plus one for its
	// GarbageMark and for each version that an import pins.
	PinCount int `msg:"k,omitempty"`
	// RootID, from cluster version 5, is the GetRootID that a fork inherited, or that a restored repository had.
	RootID RepoID `msg:"RO,omitzero"`
	// PinnedAncestors lists what the fork pins besides its parent, which is deleted or was dropped by a forced recovery.
	PinnedAncestors []RepoID `msg:"A,omitempty"`
	// IsLineageFrozen is set before the fork releases a pin. From then on it inherits no further layer.
	IsLineageFrozen bool `msg:"Z,omitempty"`
	// HasClonedTips is set once the catalog has a row of cloned tips for the repository.
	HasClonedTips bool `msg:"C,omitempty"`
	// GarbageMark is nil unless an effect may have left objects unreachable.
	GarbageMark *GarbageMark `msg:"U,omitempty"`
	Labels      Labels       `msg:"L,omitempty"`
	// MaxBytes limits SizeBytes plus the size of the repository's own refs. With 0 the limit is the node's default.
	MaxBytes int64 `msg:"M,omitempty"`
	// CopiedBytes and CopiedRefBytes are the sums of those of each Change. They do not count against MaxBytes.
	CopiedBytes    int64 `msg:"B,omitempty"`
	CopiedRefBytes int64 `msg:"R,omitempty"`
	// HasSeparateRefCredit is set if CopiedBytes is known to include no refs.
	HasSeparateRefCredit bool `msg:"SR,omitempty"`
	// CopiedTargets is the union of those of each Change. A restore sets its RestoredAt from cluster version 4.
	CopiedTargets *TargetList `msg:"CT,omitempty"`
	// RemovedIDs has up to MaxRemovedIDs of CollectionChange.RemovedIDs. Only the replay of old log entries uses it.
	RemovedIDs []object.ID `msg:"RI,omitempty"`
	// CopySources is set only in a backup. It lists the live ancestors that the fork pins, itself or through deleted ones, besides its parent.
	CopySources []CopySource `msg:"CS,omitempty"`
	// LostLayer is an inherited layer that a forced recovery has dropped. It needs cluster version 4.
	LostLayer *LayerID `msg:"X,omitempty"`
	// CreatedBy is the token that created the repository. It is zero for the admin token, and before cluster version 3.
	CreatedBy TokenID `msg:"I,omitzero"`
	// ReadRepos has the ids of the read_repos and then the push_repos of the first token, so that a repeated request returns the same token.
	ReadRepos []RepoID `msg:"G,omitempty"`
	// HasDefaultMaxForks is set for a fork from cluster version 5, whose first token has max_forks by default.
	HasDefaultMaxForks bool `msg:"MF,omitempty"`
	// ForkCharge is set while a fork by a token with max_forks is pending. It needs cluster version 5.
	ForkCharge *ForkCharge `msg:"FC,omitempty"`
	// CountedCharge, from cluster version 6, is the ForkCharge with which the fork became live. A forced recovery sends it again.
	CountedCharge *ForkCharge `msg:"CC,omitempty"`
	// TokenKeyID, from cluster version 4, names the key that signed that token, if the request had an idempotency key.
	TokenKeyID uint32 `msg:"TK,omitempty"`
	// IsSelfProtected is set while ReadOnly and DenyForcePush are as a repository token chose them.
	IsSelfProtected bool `msg:"P,omitempty"`
	// SelfProtections, from cluster version 4, has those that a repository token chose and no update has named. The first update sets it.
	SelfProtections Protections `msg:"SP,omitempty"`
	// EventlessCount, from cluster version 4, is the number of effects since the last one with a ref event.
	EventlessCount uint64 `msg:"EC,omitempty"`
	// DeletedIndex is the log index at which the repository became Restorable.
	DeletedIndex uint64 `msg:"D,omitempty"`
	// LiveIndex, from cluster version 5, is the log index at which the repository last became Live.
	LiveIndex uint64 `msg:"LI,omitempty"`
	// Files is maintained by the catalog once its usage counters include the repository.
	Files FileUsage `msg:"FU,omitzero"`
	// Origin is set if the repository was restored from a backup. It then pins every ancestor itself.
	Origin *VersionMapping `msg:"O,omitempty"`
}

// FileUsage is the size of a repository's published extents.
type FileUsage struct {
	// Bytes includes RetiredBytes, which only pins still read.
	Bytes        int64 `msg:"b,omitempty"`
	RetiredBytes int64 `msg:"r,omitempty"`
	// DeletedRowBytes is the size that the packs in the database had when the repository became Deleted.
	DeletedRowBytes int64 `msg:"d,omitempty"`
}

// IsZero lets the encoding omit the value.
func (u FileUsage) IsZero() bool { return u == FileUsage{} }

// GetRootID returns an id that a repository shares with all its ancestors and descendants, also after a restore.
// It is zero for a fork from before cluster version 5, and for the forks of one.
func (r *Repository) GetRootID() RepoID {
	switch {
	case !r.RootID.IsZero() || !r.ParentID.IsZero():
		return r.RootID
	case r.Origin != nil:
		return r.Origin.Source.Repo
	}
	return r.State.ID
}

// IsProtected reports whether deleting the repository would remove history that a push cannot.
func (r *Repository) IsProtected() bool { return r.ReadOnly || r.State.DenyForcePush }

// SurvivesNamespaceDeletion reports whether deleting the namespace skips the repository unless it is forced.
// A repository token's own protection does not count, because its forks could then escape deletion.
func (r *Repository) SurvivesNamespaceDeletion() bool { return r.IsProtected() && !r.IsSelfProtected }

// Protections is a bit set of ReadOnly (1) and DenyForcePush (2).
type Protections uint8

// NewProtections returns the set of the protections whose argument is true.
func NewProtections(readOnly, denyForcePush bool) (protections Protections) {
	if readOnly {
		protections |= 1
	}
	if denyForcePush {
		protections |= 2
	}
	return protections
}

// GetProtections returns the protections that are set.
func (r *Repository) GetProtections() Protections {
	return NewProtections(r.ReadOnly, r.State.DenyForcePush)
}

// Change is the part of an effect that the catalog records.
type Change struct {
	EffectID uint64 `msg:"e"`
	// SizeBytes is Repository.SizeBytes after the effect.
	SizeBytes      int64      `msg:"z,omitempty"`
	AddedExtents   []Extent   `msg:"a,omitempty"`
	RetiredExtents []ExtentID `msg:"r,omitempty"`
	// Lineage replaces RepoState.Lineage if it is not nil.
	Lineage *Lineage `msg:"l,omitempty"`
	// InheritedBytes raises Repository.InheritedBytes.
	InheritedBytes int64 `msg:"y,omitempty"`
	// CopiedBytes is the size of the inherited objects that become the repository's own, minus that of the
	// copies that the effect removes. It needs cluster version 3.
	CopiedBytes int64 `msg:"B,omitempty"`
	// CopiedRefBytes is the size of the inherited refs that become its own. Before cluster version 4, CopiedBytes includes it.
	CopiedRefBytes int64 `msg:"C,omitempty"`
	// HasSeparateRefCredit is set, from cluster version 4, by every effect that may copy refs.
	HasSeparateRefCredit bool `msg:"S,omitempty"`
	// CopiedTargets, from cluster version 4, lists the former targets of the ancestors that leave the lineage, if the kept ones store them.
	CopiedTargets *TargetList `msg:"T,omitempty"`
	// ForkPoint sets RepoState.ForkPoint if it is not nil.
	ForkPoint *object.ID `msg:"F,omitempty"`
	// DefaultBranch and Format, from cluster version 5, are set only for the RepoState.Adoptions of the repository.
	DefaultBranch string        `msg:"DB,omitempty"`
	Format        object.Format `msg:"OF,omitempty"`
	// HasLFSUpload, from cluster version 5, is set if the effect stores an LFS object.
	HasLFSUpload bool `msg:"LF,omitempty"`
	// HasRewind is set, from cluster version 3, if the effect deletes a ref or makes a forced update.
	HasRewind bool `msg:"R,omitempty"`
	// MayLeaveGarbage and Collection need cluster version 3. The first is set if objects may have become unreachable.
	MayLeaveGarbage bool              `msg:"u,omitempty"`
	Collection      *CollectionChange `msg:"g,omitempty"`
}

// CollectionChange describes an effect that removes objects.
type CollectionChange struct {
	// No pinned version before FirstSeq has one of the objects.
	FirstSeq uint64 `msg:"s"`
	// InheritedBytes is Repository.InheritedBytes after the effect.
	InheritedBytes int64 `msg:"y"`
	// IsImmediate makes each replica erase its log, which may have the objects.
	IsImmediate bool `msg:"n,omitempty"`
	// RemovedIDs is a sample of the objects. Only release 06eae7c wrote it.
	RemovedIDs []object.ID `msg:"r,omitempty"`
}

// MaxRemovedIDs bounds Repository.RemovedIDs and CollectionChange.RemovedIDs.
const MaxRemovedIDs = 256

// GarbageMark pins a version of its repository. Once the mark is older than the retention of unreachable
// objects, a collection removes the objects that were unreachable in that version and still are.
type GarbageMark struct {
	Seq uint64 `msg:"s"`
	// Time is when Seq was the current version, in Unix milliseconds.
	Time int64 `msg:"t"`
	// LastGarbageSeq is the last effect with Change.MayLeaveGarbage.
	LastGarbageSeq uint64 `msg:"l"`
}
