package catalog

import (
	"fmt"
	"time"

	"gitfleet/internal/git/object"
	"gitfleet/internal/model"
)

//go:generate go tool msgp -io=false -tests=false

// FormatVersion is the version of catalog rows.
const FormatVersion = 1

// Command is one log entry. Exactly one of the operation fields is set.
type Command struct {
	// Version is the cluster version at which the command was proposed, and the first byte of its
	// entry. Apply branches on it, never on a node's own version, so that replicas agree.
	Version model.ClusterVersion `msg:"-"`
	// Time is the cluster's time in Unix milliseconds: its upper bound, or for Expire its lower bound.
	Time int64 `msg:"t,omitempty"`
	// TimeError, from cluster version 5, is the distance from Time down to the lower bound.
	TimeError int64 `msg:"te,omitempty"`
	// Attempts lists the client requests that the command carries out.
	Attempts    []model.Attempt    `msg:"a,omitempty"`
	Idempotency *model.Idempotency `msg:"i,omitempty"`
	// ByRepositoryToken keeps Delete from removing history that the token could not overwrite.
	ByRepositoryToken bool `msg:"k,omitempty"`
	// SkipsProtected, from cluster version 4, refuses the Delete of a repository that a namespace deletion skips.
	SkipsProtected bool `msg:"sp,omitempty"`
	// RequiresUnwritten, from cluster version 4, refuses the Delete of a fork or of a repository that was written.
	RequiresUnwritten bool `msg:"uw,omitempty"`
	// Tokens, from cluster version 4, lists the tokens and token families of the requests. If one is revoked, the command fails.
	Tokens []model.TokenID `msg:"tk,omitempty"`
	// RestoreWindow is how long the repositories that Delete or Expire removes stay restorable, in milliseconds.
	RestoreWindow int64 `msg:"rw,omitempty"`
	// PushSteps, from cluster version 4, updates a Pusher. It needs no operation.
	PushSteps []model.PushStep `msg:"ps,omitempty"`
	// PushRecords has the indexes in PushSteps of those that also store a PushRecord.
	PushRecords []int `msg:"fl,omitempty"`
	// Audit, from cluster version 5, is stored if the operation makes its change.
	Audit *model.AuditRecord `msg:"au,omitempty"`
	// SealAudit, from cluster version 5, is exceeded by the sequence numbers of this command's audit records and of
	// all later ones. ReserveAudit is exceeded by those of later terms. Neither needs an operation.
	SealAudit    uint64 `msg:"as,omitempty"`
	ReserveAudit uint64 `msg:"ar,omitempty"`

	// Create adds a live repository or a pending fork.
	Create     *model.Repository `msg:"cr,omitempty"`
	Pin        *AddPins          `msg:"pi,omitempty"`
	FinishFork *FinishFork       `msg:"ff,omitempty"`
	AbortFork  *model.RepoID     `msg:"af,omitempty"`
	Update     *Update           `msg:"up,omitempty"`
	Delete     *model.RepoID     `msg:"de,omitempty"`
	Unpin      *PinKey           `msg:"un,omitempty"`
	Restore    *Restore          `msg:"rt,omitempty"`
	// UnpinVersions needs cluster version 6.
	UnpinVersions *UnpinVersions `msg:"uv,omitempty"`
	// DeleteNamespace needs cluster version 5.
	DeleteNamespace *NamespaceDeletion `msg:"dn,omitempty"`
	// Import restores from a backup. It needs cluster version 3.
	Import *Import `msg:"im,omitempty"`
	// LinkFork needs cluster version 5.
	LinkFork *LinkFork `msg:"lf,omitempty"`
	// EndRestoreWindow deletes a restorable repository finally.
	EndRestoreWindow *model.RepoID `msg:"rr,omitempty"`
	// Purge removes a released repository. Its pin on its parent must be gone.
	Purge  *model.RepoID `msg:"pu,omitempty"`
	Commit *Commit       `msg:"co,omitempty"`
	// OpenStage holds a non-zero nonce by which the proposer recognizes its stage.
	OpenStage uint64 `msg:"os,omitempty"`
	// DiscardStage holds the log index of the stage.
	DiscardStage uint64         `msg:"ds,omitempty"`
	Resolve      *model.Attempt `msg:"rs,omitempty"`
	Revoke       *Revocation    `msg:"rv,omitempty"`
	Derive       *TokenIssuance `msg:"dt,omitempty"`
	// ChargeFork and CancelFork need cluster version 5. CancelFork keeps a pending fork with a ForkCharge from becoming live.
	ChargeFork *ChargeFork   `msg:"fc,omitempty"`
	CancelFork *model.RepoID `msg:"cf,omitempty"`
	// AppendEvents adds events to the feeds of their namespaces.
	AppendEvents []*OutboxEvent `msg:"fa,omitempty"`
	// FeedLimits, from cluster version 5, can accompany AppendEvents.
	FeedLimits *FeedLimits `msg:"fr,omitempty"`
	// TrimOutbox lists the Origin.Index of events that their feeds have stored. From cluster version 5 it can accompany an operation.
	TrimOutbox []uint64 `msg:"fk,omitempty"`
	// FeedDeliveries, from cluster version 4, can accompany TrimOutbox.
	FeedDeliveries []FeedDelivery `msg:"fd,omitempty"`
	// CreditCopies needs cluster version 4.
	CreditCopies *CopyCredit `msg:"qc,omitempty"`
	// PinRebuild begins an epoch or advances its phase.
	PinRebuild  *PinRebuild `msg:"rc,omitempty"`
	RebuildPins []PinClaim  `msg:"rp,omitempty"`
	// RecordPins adds each Parent to the PinnedAncestors of its Fork.
	RecordPins []PinClaim `msg:"ra,omitempty"`
	// MarkLost lists published extents whose loss the operator has accepted.
	MarkLost []ExtentKey `msg:"ml,omitempty"`
	// ClearLost lists lost extents of which the leader has a copy again. It needs cluster version 3.
	ClearLost []ExtentKey `msg:"ul,omitempty"`
	// ReviewLineage, FreezeLineage, FinishReview and FinishCollection need cluster version 3. ReviewLineage adds
	// a HousekeepingTask for a fork, and FreezeLineage sets its IsLineageFrozen.
	ReviewLineage *model.RepoID     `msg:"hr,omitempty"`
	FreezeLineage *model.RepoID     `msg:"hz,omitempty"`
	FinishReview  *HousekeepingTask `msg:"hf,omitempty"`
	// FinishCollection states that the objects which were unreachable in this version have been removed.
	// With Seq 0 it postpones the collection.
	FinishCollection *model.LayerID `msg:"hc,omitempty"`
	// MarkGarbage gives a live repository a model.GarbageMark unless it has one. It needs cluster version 4.
	MarkGarbage *model.RepoID `msg:"hm,omitempty"`
	// MarkLostLayers sets the LostLayer of each fork. It needs cluster version 4.
	MarkLostLayers []LostLayer `msg:"hl,omitempty"`
	// SkipEffects needs cluster version 5.
	SkipEffects *SkipEffects `msg:"se,omitempty"`
	// AddClonedTips needs cluster version 3.
	AddClonedTips *ClonedTips `msg:"ct,omitempty"`
	// PutIdempotencyRecord is recorded under Idempotency and Attempts.
	PutIdempotencyRecord []byte `msg:"pr,omitempty"`
	// ReserveKey needs cluster version 6.
	ReserveKey *KeyReservation `msg:"rk,omitempty"`
	// Collect continues the search for unreadable extents that earlier commands left unfinished.
	Collect bool `msg:"cl,omitempty"`
	// Expire removes a batch of repositories, idempotency records and revocations that expired by Time.
	Expire bool `msg:"ex,omitempty"`
}

// getEarliestTime returns the time with which the command may end a deadline. A deadline begins at Time.
func (c *Command) getEarliestTime() int64 { return c.Time - c.TimeError }

// KeyReservation binds the key of a fork request in the shard of its parent, or with IsRelease undoes that.
type KeyReservation struct {
	Idempotency model.Idempotency `msg:"i"`
	// Nonce is not empty, and differs for each copy of the request.
	Nonce     []byte `msg:"n"`
	IsRelease bool   `msg:"r,omitempty"`
}

// HousekeepingTask is work that a shard's leader has to do for a repository.
type HousekeepingTask struct {
	Repo model.RepoID `msg:"r"`
	// MarkTime is that of the repository's model.GarbageMark. It is 0 for a review of its lineage and its forks.
	MarkTime int64 `msg:"t,omitempty"`
	// Index is the log index at which the task was last requested.
	Index uint64 `msg:"i"`
}

// ClonedTips lists commits at which Repo was cloned.
type ClonedTips struct {
	Repo model.RepoID `msg:"r"`
	// CollectedSeq is the model.RepoState.Collected.End at which Repo had the commits.
	CollectedSeq uint64 `msg:"c,omitempty"`
	// Hashes is the concatenation of their binary ids.
	Hashes []byte `msg:"h"`
}

// PinKey names the references that the holder Fork has to Parent. See ReferenceKind.
type PinKey struct {
	Parent model.RepoID `msg:"p"`
	Fork   model.RepoID `msg:"f"`
}

// AddPins gives each of Forks a pin on Parent.
type AddPins struct {
	Parent model.RepoID   `msg:"p"`
	Forks  []model.RepoID `msg:"f"`
	// IsUpdate extends the existing pins of Forks to the current version.
	IsUpdate bool `msg:"u,omitempty"`
}

// Pin is what a fork inherits from its parent at Seq.
type Pin struct {
	Seq            uint64            `msg:"s"`
	Lineage        model.Lineage     `msg:"l"`
	Format         object.Format     `msg:"f"`
	DefaultBranch  string            `msg:"b"`
	InheritedBytes int64             `msg:"z"`
	Landing        model.LandingMode `msg:"LM,omitzero"`
	LFSMode        model.LFSMode     `msg:"LF,omitzero"`
	// RootID is the model.Repository.RootID of the fork. It needs cluster version 5.
	RootID model.RepoID `msg:"RO,omitzero"`
	// Adoptions needs cluster version 5 too.
	Adoptions model.Adoptions `msg:"AD,omitzero"`
	// UpdateSeqs lists the later versions that the fork has pinned.
	UpdateSeqs []uint64 `msg:"u,omitempty"`
	// IsDirect is set if the holder needs no ancestor through this pin, which then has no other field but Seq.
	IsDirect bool `msg:"D,omitempty"`
}

// UnpinVersions removes the references of Key.Fork to Seqs. The fork keeps a pin, if necessary on the empty version 0.
type UnpinVersions struct {
	Key  PinKey   `msg:"k"`
	Seqs []uint64 `msg:"s"`
}

// LostLayer states that a forced recovery has dropped Layer, which Fork inherits.
type LostLayer struct {
	Fork  model.RepoID  `msg:"f"`
	Layer model.LayerID `msg:"l"`
}

// LinkFork replaces the ParentID of the restored fork Key.Fork, which is ExpectedParent, by Key.Parent. The fork keeps its pins on both.
type LinkFork struct {
	Key            PinKey       `msg:"k"`
	ExpectedParent model.RepoID `msg:"p"`
}

// SkipEffects advances a repository from ExpectedSeq to Version, whose effects are not in the log.
type SkipEffects struct {
	ExpectedSeq uint64             `msg:"s"`
	Version     model.LaterVersion `msg:"v"`
}

// FinishFork makes a pending fork live. With Effect, that is its first effect.
type FinishFork struct {
	Repo   model.RepoID `msg:"r"`
	Pin    Pin          `msg:"p"`
	Effect *Effect      `msg:"e,omitempty"`
}

// Effect is an actor's opaque state change and its summary.
type Effect struct {
	Change model.Change `msg:"c"`
	// Data aliases the decoded entry.
	Data []byte `msg:"d,zerocopy"`
	// Rows has the bytes of each row extent that the effect adds.
	Rows []RowBytes `msg:"r,omitempty"`
}

// RowBytes is the content of a row extent. Data aliases the decoded entry.
type RowBytes struct {
	Data []byte `msg:"d,zerocopy"`
}

// Update changes the settings of a live repository.
type Update struct {
	Repo     model.RepoID       `msg:"r"`
	Settings model.RepoSettings `msg:"s"`
}

// Commit appends Effect to a repository whose state is still the one it was prepared on.
type Commit struct {
	Repo                  model.RepoID      `msg:"r"`
	ExpectedSeq           uint64            `msg:"s"`
	ExpectedDefaultBranch string            `msg:"b"`
	ExpectedDenyForcePush bool              `msg:"d,omitempty"`
	ExpectedLanding       model.LandingMode `msg:"LM,omitzero"`
	ExpectedLFSMode       model.LFSMode     `msg:"LF,omitzero"`
	Effect                Effect            `msg:"e"`
	// ExpectedMaxBytes is set for pushes from cluster version 4.
	ExpectedMaxBytes *int64 `msg:"m,omitempty"`
	// Pushes has one element per Command.Attempts; a compaction has none.
	Pushes []Push `msg:"p,omitempty"`
	// Event, if not empty, is the Data of the effect's model.FeedEvent.
	Event []byte `msg:"v,omitempty"`
	// Stages lists the log indexes of the open stages that the commit closes.
	Stages []uint64 `msg:"g,omitempty"`
	// IsFinal, from cluster version 6, is set if Repo is deleted, and Effect retires all its packs.
	IsFinal bool `msg:"fi,omitempty"`
	// CollectionResult, from cluster version 4, is set if Effect has a collection that a client requested.
	CollectionResult *CollectionResult `msg:"c,omitempty"`
}

// CollectionResult is what the request with Nonce has removed.
type CollectionResult struct {
	Nonce       uint64 `msg:"n"`
	ObjectCount int64  `msg:"o"`
	Bytes       int64  `msg:"b"`
}

// Push is what the catalog records of an applied push.
type Push struct {
	Result            []byte             `msg:"r,omitempty"`
	Idempotency       *model.Idempotency `msg:"i,omitempty"`
	IdempotencyRecord []byte             `msg:"c,omitempty"`
}

// Revocation rejects Token until it expires by itself.
type Revocation struct {
	Token     model.TokenID `msg:"t"`
	ExpiresAt int64         `msg:"x"`
	// KeepsDerived and FailsIfKept need cluster version 3. FailsIfKept refuses a token that was revoked with KeepsDerived.
	KeepsDerived bool `msg:"k,omitempty"`
	FailsIfKept  bool `msg:"f,omitempty"`
	// IncludesFamily, from cluster version 5, also revokes the FamilyID of a namespace token.
	IncludesFamily bool `msg:"m,omitempty"`
}

// TokenIssuance records that the repository token Issuer obtained the token Derived by a fork.
type TokenIssuance struct {
	Issuer    model.TokenID `msg:"i"`
	Derived   model.TokenID `msg:"d"`
	ExpiresAt int64         `msg:"x"`
}

// ChargeFork counts Fork once. With Charge.IsCancelled it refunds that, and refuses a delayed copy.
type ChargeFork struct {
	Fork   model.RepoID     `msg:"f"`
	Charge model.ForkCharge `msg:"c"`
}

// Restore makes the newest restorable repository with Name live again.
type Restore struct {
	Name       string `msg:"n"`
	TTLSeconds int64  `msg:"t,omitempty"`
}

// PinRebuildPhase is the step that a shard has reached after a forced recovery.
type PinRebuildPhase uint8

// The phases, in order.
const (
	// RestoringRevocations refuses namespace tokens, whose revocations are being copied from other shards.
	RestoringRevocations PinRebuildPhase = iota
	// RestoredRevocations needs no work. Release 679e562 marks lost extents in it.
	RestoredRevocations
	// RebuildingPins has every shard claim the pins of its forks.
	RebuildingPins
	// AwaitingShards waits for the other recovered shards, whose claims may also concern this one.
	AwaitingShards
	// ReleasingPins removes the recovery pins, and the pins whose Unpin was dropped.
	ReleasingPins
	Recovered
)

// PinRebuild is a shard's progress in its latest epoch.
type PinRebuild struct {
	Epoch model.RecoveryEpoch `msg:"e"`
	Phase PinRebuildPhase     `msg:"p"`
}

// MayLackPins reports whether a fork may still claim a pin, or depend on a lost repository's pin.
func (r PinRebuild) MayLackPins() bool { return r.Phase < ReleasingPins }

// ExtentKey names an extent that Repo has published.
type ExtentKey struct {
	Repo   model.RepoID   `msg:"r"`
	Extent model.ExtentID `msg:"b"`
}

// PinClaim states that Key.Fork depends on Key.Parent at Seq. With Seq 0 it reads no layer of the
// parent, but needs the parent's pins.
type PinClaim struct {
	Key PinKey `msg:"k"`
	Seq uint64 `msg:"s"`
	// IsDirect, from cluster version 3, is set if the fork pins every ancestor that it needs itself.
	IsDirect bool `msg:"D,omitempty"`
}

// Encode returns the command as log entry data.
func (c *Command) Encode() []byte {
	return appendValue(append(make([]byte, 0, 1+c.Msgsize()), byte(c.Version.Normalize())), c)
}

// DecodeCommand parses log entry data.
func DecodeCommand(data []byte) (*Command, error) {
	if len(data) == 0 || data[0] == 0 || data[0] > byte(model.SupportedClusterVersion) {
		return nil, fmt.Errorf("log command starts with %#x, expected format version 1 to %d", data[:min(len(data), 1)], model.SupportedClusterVersion)
	}
	command := &Command{Version: model.ClusterVersion(data[0])}
	if _, err := command.UnmarshalMsg(data[1:]); err != nil {
		return nil, fmt.Errorf("decode log command: %w", err)
	}
	return command, nil
}

// GetEffect returns the effect that the command carries, or nil.
func (c *Command) GetEffect() *Effect {
	switch {
	case c.Commit != nil:
		return &c.Commit.Effect
	case c.FinishFork != nil:
		return c.FinishFork.Effect
	case c.Import != nil:
		return c.Import.Effect
	}
	return nil
}

// NamespaceDeletion continues the job Key by a page of names. It deletes the repositories of Namespace that have
// been live since MaxLiveIndex of Epoch, so no copy of it deletes a later one or undoes a restore.
type NamespaceDeletion struct {
	Key          [16]byte            `msg:"k"`
	Namespace    string              `msg:"n"`
	Epoch        model.RecoveryEpoch `msg:"e,omitempty"`
	MaxLiveIndex uint64              `msg:"i"`
	// EndsRestoreWindows, from cluster version 6, includes the restorable repositories that last became live by MaxLiveIndex.
	EndsRestoreWindows bool `msg:"w,omitempty"`
	// Audit is stored for each deleted repository.
	Audit *model.AuditRecord `msg:"a,omitempty"`
}

// DeletionProgress is the state of a NamespaceDeletion in one shard.
type DeletionProgress struct {
	AfterName    string `msg:"n,omitempty"`
	DeletedCount int    `msg:"d,omitempty"`
	SkippedCount int    `msg:"s,omitempty"`
	IsComplete   bool   `msg:"c,omitempty"`
}

// FeedLimits is how long a feed keeps new events, and how many bytes of the newest it keeps.
type FeedLimits struct {
	Retention time.Duration `msg:"r"`
	MaxBytes  int64         `msg:"b"`
}

// FeedDelivery is the newest cursor of the feeds of Shard when they acknowledged events.
type FeedDelivery struct {
	Shard  model.ShardID    `msg:"s"`
	Cursor model.FeedCursor `msg:"c"`
}

// CopyCredit sets Repository.CopiedBytes if that is 0.
type CopyCredit struct {
	Repo        model.RepoID `msg:"r"`
	CopiedBytes int64        `msg:"b"`
}
