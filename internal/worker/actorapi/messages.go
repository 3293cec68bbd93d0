// Package actorapi defines the calls between a node and its workers.
//
// An actor's state is a function of the repository's committed effects. Every call
// carries the committed model.RepoState. An actor that is one effect behind and holds
// the prepared effect with that EffectID applies it; otherwise it catches up from its
// database and ReadEffects. An actor never proposes, so its death loses nothing.
package actorapi

import (
	"gitfleet/internal/git/lfs"
	"gitfleet/internal/git/object"
	"gitfleet/internal/model"
)

//go:generate go tool msgp -io=false -tests=false

// MaxCachedRefs is the largest ref set that PrepareResponse carries to the node.
const MaxCachedRefs = 512

// MaxAncestors is the longest lineage without a large layer that Compact does not flatten.
const MaxAncestors = 16

// MinBatchPackPushes is the least number of pushes for which Ingest writes a batch pack.
const MinBatchPackPushes = 2

// Empty is a response without content.
type Empty struct{}

// Payload is a response that the node stores or forwards without decoding.
type Payload struct{ Data []byte }

// ListRefsRequest asks for a model.RefList. A Limit of 0 means no limit.
type ListRefsRequest struct {
	Repo  model.RepoState
	Limit int
	// NeedsRunData asks for the Data of every run that is not in KnownRuns. Otherwise only small runs have theirs.
	NeedsRunData bool
	KnownRuns    []model.RefRunHash
	// Candidates, unless it is empty, asks for no refs, and for those of these commits as Haves that the repository has.
	Candidates []object.ID `msg:",omitempty"`
}

// SearchRequest asks whether a repository in the state Repo serves one of IDs, which may have any object format.
type SearchRequest struct {
	Repo model.RepoState
	IDs  []object.ID
}

// SearchResponse answers a SearchRequest.
type SearchResponse struct{ IsFound bool }

// FetchRequest is one inflated git-upload-pack request body.
type FetchRequest struct {
	Repo       model.RepoState
	ProtocolV2 bool
	Body       []byte
	// OmitsPack ends the response before any object is selected. Its SideBand then says
	// whether a pack in side-band frames would follow.
	OmitsPack bool `msg:",omitempty"`
	// ResumedVersion, unless it is nil, is the FetchResponse.Version of an earlier answer, which the plan has to repeat.
	ResumedVersion *FetchVersion `msg:",omitempty"`
}

// FetchVersion identifies the state of a repository that a plan was computed from.
type FetchVersion struct {
	LayerID       model.LayerID `msg:"s"`
	LineageDigest uint64        `msg:"l"`
}

// FetchResponse is the answer to a git-upload-pack request: Prefix verbatim, then the
// pack if Plan is set. With SideBand, the pack is sent on band 1 and followed by a flush.
type FetchResponse struct {
	Prefix   []byte
	Plan     *model.Plan
	SideBand bool
	// IsListDeferred replaces the answer to an ls-refs request that selects more than MaxCachedRefs.
	IsListDeferred bool `msg:",omitempty"`
	// ClonedTips lists commits at which the client starts a history. Only the owner reads it.
	ClonedTips []object.ID `msg:",omitempty"`
	// Version is set if Plan reads an extent.
	Version *FetchVersion `msg:",omitempty"`
	// Metadata is set by the owner.
	Metadata model.ReadMetadata `msg:"rm"`
}

// Mutation is one push or one finished compaction.
type Mutation struct {
	Updates []model.RefUpdate
	Atomic  bool
	// FromShallow is set if the client sent shallow lines.
	FromShallow bool
	// AdmittedObjects lists the objects of Pack that may fail a check.
	AdmittedObjects []object.ID `msg:",omitempty"`
	// RequiresNoRefs rejects the updates if the repository has a ref.
	RequiresNoRefs bool `msg:",omitempty"`
	// KeepsDefaultBranch lets no other branch become the default branch.
	KeepsDefaultBranch bool `msg:",omitempty"`
	// Pusher is nil for a compaction, and before cluster version 3.
	Pusher *model.Pusher `msg:",omitempty"`
	// Landing is nil for the push of a Git client.
	Landing *model.LandingOptions `msg:",omitempty"`
	// Parent is set if Landing.SharesParent, unless the parent has refused the pin.
	Parent *ParentVersion `msg:",omitempty"`
	// LFS is set instead of Updates. Its content is in Pack or in LFSExtent.
	LFS       *lfs.Write    `msg:",omitempty"`
	LFSExtent *model.Extent `msg:",omitempty"`
	// At most one of Pack (a complete pack that travels in the log) and PendingPack (StageResponse.PendingPack) is set.
	Pack        []byte
	PendingPack []byte `msg:"Staged"`
}

// ParentVersion is what a new fork of a repository's parent would inherit. The repository has pinned it.
type ParentVersion struct {
	Lineage   model.Lineage
	SizeBytes int64
}

// PrepareRequest asks the actor to validate and decide Mutations, in order, on the
// state at exactly Repo.Seq. A repository has at most one in progress per leader.
type PrepareRequest struct {
	Repo      model.RepoState
	Mutations []Mutation
	// SizeBytes is that of the repository's record.
	SizeBytes int64
	// ClusterVersion selects the formats of the effect.
	ClusterVersion model.ClusterVersion
	// Time is that of the events and of the commits that the actor makes, in Unix milliseconds. With 0, the worker reads its own clock.
	Time int64
	// TimeError is that of model.RefEvent.
	TimeError int64 `msg:",omitempty"`
	// KeepsLineage is that of StageRequest. The mutations then wait for no flattening.
	KeepsLineage bool
	// BatchPack, unless it is nil, is the StageResponse.PendingPack that has the objects of Mutations. These then have no packs.
	BatchPack []byte `msg:",omitempty"`
}

// PrepareResponse is the decision on a PrepareRequest.
type PrepareResponse struct {
	// Results has one element per mutation.
	Results []model.PushResult
	// Effect produces sequence number Repo.Seq+1. It is nil if nothing was accepted.
	Effect []byte
	Change model.Change
	// RefBytes is what the refs count against the quota before Effect, which changes that by AddedRefBytes.
	RefBytes, AddedRefBytes int64
	// Event is model.FeedEvent.Data, or nil if Effect has no event for its namespace's feed.
	Event []byte `msg:",omitempty"`
	// RowMutations has, for each row extent of Effect, the index of the mutation whose pack that is.
	RowMutations []int
	// Refs is the ref list after Effect, or nil if it exceeds MaxCachedRefs and there is only one mutation.
	Refs *model.RefList
	// CommitDiffs describes some of the packs that Effect stores, oldest first.
	CommitDiffs []CommitDiff
	// NeedsMinorCompaction and NeedsMajorCompaction ask the node to run Compact after Effect has committed.
	NeedsMinorCompaction, NeedsMajorCompaction bool
	// Backlogged reports that nothing was decided, and Results is empty, because too
	// many packs await compaction. A batch that contains the compaction is never refused.
	Backlogged bool
	// RefusesBatchPack reports that nothing was decided, because PrepareRequest.BatchPack cannot be stored.
	RefusesBatchPack bool `msg:",omitempty"`
}

// CommitDiff states that the Pack of a mutation is exactly Commit and the objects in which that
// differs from Parent, its only parent. All of them are new, and Parent has every external delta base.
//
//msgp:tuple CommitDiff
type CommitDiff struct {
	MutationIndex  int
	Commit, Parent object.ID
	// Index is the encoded index of the pack.
	Index []byte
}

// StageRequest starts Ingest or Compact. For Ingest, the pack is arriving as the
// stage's extent 0. The worker writes further extents with ordinals from 1.
type StageRequest struct {
	Repo  model.RepoState
	Stage model.UploadID
	// ClusterVersion selects the formats of the result.
	ClusterVersion model.ClusterVersion
	// SizeBytes, CopiedBytes and CopiedRefBytes are those of the repository's record. MaxBytes is its quota, or 0 for none.
	SizeBytes, CopiedBytes, CopiedRefBytes, MaxBytes int64
	// HasSeparateRefCredit is that of the record.
	HasSeparateRefCredit bool
	// ExpiredLayerCount is the number of oldest ancestors whose layers were inherited before the retention of unreachable objects began.
	ExpiredLayerCount int
	// FormerTargets has the recent former targets of each ancestor, and then model.Repository.CopiedTargets. If it is empty, all are unknown.
	FormerTargets []*model.TargetList `msg:",omitempty"`
	// IsRestrictionExpired is set if Lineage.Root is known to be as old as the expired layers.
	IsRestrictionExpired bool
	// IsMajor makes Compact merge older, larger packs instead of flattening or merging the newest ones.
	IsMajor bool
	// MinOrdinal, unless it is nil, limits Compact to the own packs from that ordinal, because a collection is reading the others.
	MinOrdinal *int64
	// KeepsLineage makes Compact merge own packs although a flattening is due.
	KeepsLineage bool
	// CollectsAncestors makes flattening leave out the unreachable objects of the flattened layers.
	CollectsAncestors bool
	// Collection, unless it is nil, makes Compact collect garbage.
	Collection *CollectionRequest
	// AdmittedObjects lists the objects that may fail a check of Ingest.
	AdmittedObjects []object.ID `msg:",omitempty"`
	// Merge is the landing that Ingest receives the pack for, if that has HidesReplacedCommits.
	Merge *Mutation `msg:",omitempty"`
	// Batch, unless it is empty, makes Ingest merge the packs of these pushes, which are no landings, into a batch pack.
	Batch []Mutation `msg:",omitempty"`
}

// CollectionRequest selects the unreachable objects to remove.
type CollectionRequest struct {
	// IsImmediate selects all. Otherwise only those are removed that were unreachable at MarkSeq, which is pinned or 0.
	IsImmediate bool
	MarkSeq     uint64
	// HasExpiredMark tells a MarkSeq of 0 that is the Seq of an expired model.GarbageMark from the absence of one.
	HasExpiredMark bool
	// DependentCounts has an element for each of the newest ancestors that may be absorbed, newest first:
	// the number of repositories, with this one, that have to copy from its layer before that is freed.
	DependentCounts []int
	// PinnedSeqs is in ascending order.
	PinnedSeqs []uint64
	// PinnedVersions has, in ascending order, the versions that forks may read. It is set only if the repository has ancestors.
	PinnedVersions []PinnedVersion `msg:",omitempty"`
	// RestoredSeq is the last version that a restore from a backup has written, or 0.
	RestoredSeq uint64
	// Time has certainly passed, in Unix milliseconds. The protections of LFS objects that ended by then do not apply.
	Time int64
}

// PinnedVersion is a version of a repository. Lineage is nil if no pin records it.
type PinnedVersion struct {
	Seq     uint64
	Lineage *model.Lineage
}

// MaxFormerTargets bounds an element of StageRequest.FormerTargets.
const MaxFormerTargets = 10_000

// OrdinalResponse is the ordinal after those of a repository's packs.
type OrdinalResponse struct{ Ordinal int64 }

// StageResponse describes extents that are durable on this node and not yet published.
type StageResponse struct {
	// PendingPack is the input of Mutation.PendingPack. It is nil if there is nothing to publish.
	PendingPack []byte         `msg:"Staged"`
	Extents     []model.Extent `msg:"Blobs"`
	// Rows is the merged pack if that is to be a row extent. No other mutation may share its batch,
	// because the actor cannot read it before it has committed.
	Rows []byte
	// IsPartial asks for another Compact after PendingPack has committed.
	IsPartial bool
	// FlatteningError is the limit that the due flattening exceeds.
	FlatteningError string
	// RemovedObjectCount and RemovedBytes describe the result of a collection.
	RemovedObjectCount, RemovedBytes int64
	// DefersGarbage asks for a later collection, because only a protection has kept an LFS object.
	DefersGarbage bool
	// IncludedPushes has, in ascending order, the indexes in StageRequest.Batch of the pushes whose objects the pack has.
	IncludedPushes []int `msg:",omitempty"`
	// UnpackError is the reason why Ingest rejected the pack.
	UnpackError string
}

// ForkPointRequest restricts a pending fork, whose Repo has Seq 0 and the complete
// lineage of the pinned snapshot, to Ref, to Commit, or to Commit under the name Ref.
type ForkPointRequest struct {
	Repo   model.RepoState
	Ref    string
	Commit string
	// Refs, in name order, replaces Ref and Commit. Each names a commit.
	Refs []model.Ref `msg:",omitempty"`
	// ForkPoint is empty, or the id of the commit that becomes model.RepoState.ForkPoint.
	ForkPoint string `msg:",omitempty"`
	// KeepsTags adds the tags of the commits in that history.
	KeepsTags bool
	// ClusterVersion selects the formats of the result.
	ClusterVersion model.ClusterVersion
}

// ForkPointResponse is the fork's first effect. Change.Lineage holds the restriction.
type ForkPointResponse struct {
	Effect        []byte
	Change        model.Change
	DefaultBranch string
}

// CheckpointRequest durably applies consecutive effects, starting at FirstSeq, to a
// repository's database. Effects that the database already contains are skipped.
type CheckpointRequest struct {
	Repo     model.RepoID
	FirstSeq uint64
	Effects  [][]byte
	// RowIndexes locates the effects that add row extents.
	RowIndexes []SeqIndex
	// PinnedSeqs lists, in ascending order, the snapshots that must stay exportable
	// in addition to the one that the last effect produces.
	PinnedSeqs []uint64
	// Collected is that of the repository's current state.
	Collected model.CollectedVersions
	// GarbageMark is that of the repository. The database keeps the targets that refs have lost since its Seq.
	GarbageMark *model.GarbageMark
	// SizeBytes is that of the repository's record.
	SizeBytes      int64
	ClusterVersion model.ClusterVersion
}

// SeqIndex is the log index of the effect at Seq.
//
//msgp:tuple SeqIndex
type SeqIndex struct{ Seq, Index uint64 }

// LoggedRowsRequest names a row extent and the log index of the effect that adds it.
type LoggedRowsRequest struct {
	Extent model.Extent `msg:"Blob"`
	Index  uint64
}

// EventsRequest asks for up to Limit ref events after AfterSeq.
type EventsRequest struct {
	Repo     model.RepoState
	AfterSeq uint64
	Limit    int
	// IncludesSurplus also allows the events that are kept only for their age. Those of a busy repository fit in no worker's memory.
	IncludesSurplus bool `msg:",omitempty"`
}

// EventsResponse contains every ref event after the requested AfterSeq up to LastSeq.
type EventsResponse struct {
	Events  []model.RefEvent
	LastSeq uint64
	// Epochs is set by the owner.
	Epochs model.EpochStarts
}

// DeriveRequest names a result that depends only on immutable snapshots, such as the
// pack of a shallow clone. One worker computes it for the whole cluster.
type DeriveRequest struct {
	// Key identifies the result. Requests with equal keys are interchangeable, even if
	// their Spec reaches the same packs through different snapshots.
	Key  [16]byte
	Spec []byte
	// IsLeaf is set if the computation never calls Derive. Other computations may
	// derive only leaves, which have their own exclusive workers and so cannot deadlock.
	IsLeaf          bool
	HistoryPosition HistoryPosition `msg:"Vicinity"`
	// Neighbors has the Data of the building node's nearest results before and after HistoryPosition.
	Neighbors [][]byte
	// The scheduler.Key of the first call that needed the result.
	Namespace, Family, Repository uint64
}

// HistoryPosition locates the depth-1 clone of a commit in its history, and is zero for other results.
// Clones with one FirstPack and close generations have most of their objects in common.
type HistoryPosition struct {
	FirstPack  [16]byte
	Generation uint32
}

// DeriveResponse is a derived result and the node-local extents that it refers to.
type DeriveResponse struct {
	HistoryPosition HistoryPosition `msg:"Vicinity"`
	Data            []byte
	Extents         []model.Extent `msg:"Blobs"`
}

// EffectsRequest asks the node for the committed effects in (AfterSeq, UntilSeq].
type EffectsRequest struct {
	Repo     model.RepoID
	AfterSeq uint64
	UntilSeq uint64
	// MaxBytes bounds the effects of the response, unless it is 0.
	MaxBytes int64
}

// EffectsResponse contains consecutive effects from FirstSeq, about a megabyte or one effect.
// Every effect before FirstSeq is in the repository's database; there is no database
// to read if FirstSeq is 1.
type EffectsResponse struct {
	FirstSeq uint64
	Effects  [][]byte
	// OmittedBytes replaces Effects by their size if that exceeds MaxBytes.
	OmittedBytes int64
}

// InheritRequest is a worker's LayerRequest. MaxBytes bounds the response, unless it is 0.
type InheritRequest struct {
	LayerID  model.LayerID `msg:"Snapshot"`
	Base     model.LayerID
	MaxBytes int64
}

// InheritResponse has an encoded layer.Delta or, if that exceeds MaxBytes, only its size.
type InheritResponse struct {
	Data         []byte
	OmittedBytes int64
}
