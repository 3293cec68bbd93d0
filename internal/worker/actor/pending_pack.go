package actor

import (
	"errors"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/pack"
	"gitfleet/internal/model"
	"gitfleet/internal/worker/layer"
)

//go:generate go tool msgp -io=false -tests=false -unexported

// pendingPack is the result of Ingest or Compact, which Prepare decides on a later version.
type pendingPack struct {
	// Pack is nil if there are no objects to store.
	Pack       *layer.Pack
	Compaction *compaction
	// Collection is set, beside Compaction, if Pack lacks objects of its input.
	Collection *collection
	// CollectedSeq is model.RepoState.Collected.End of the version that Pack was validated or merged on.
	// A later collection may remove its links, its delta bases and the older copies of the objects that a merge
	// has omitted. A pushed pack is then checked again, and a merged one is discarded.
	CollectedSeq uint64
	// RowBytes is the size of StageResponse.Rows. Unless it is 0, Pack has only its index.
	RowBytes int64
	// IsReduced is set if Ingest has tried the merge that Pack is the source of. ReducedPack then has
	// the objects of Pack that its result needed, or is nil if there were none.
	IsReduced   bool
	ReducedPack *layer.Pack
	// PushCount is the number of pushes in a batch pack.
	PushCount int
	// UnpackError is the reason why a pushed pack is invalid. LacksObjects is set if that
	// is a link or delta base that the repository does not have.
	UnpackError  string
	LacksObjects bool
}

// compaction names the input of a merge, which another compaction may have replaced since.
type compaction struct {
	// A merge of own packs replaces PackCount packs from FirstOrdinal, whose keys have KeyDigest.
	FirstOrdinal int64
	PackCount    int
	KeyDigest    uint64
	// Flattening shortens a lineage of AncestorCount layers to KeptAncestorCount.
	AncestorCount     int
	KeptAncestorCount int
	// IsPartial is set if the flattening only copies some of the refs, and keeps the lineage.
	IsPartial bool
	// CopiedTargets is that of model.Change.
	CopiedTargets *model.TargetList `msg:",omitempty"`
}

// collection describes what a garbage collection changes besides the own packs.
type collection struct {
	// OldLineage is that of the collected version. NewLineage is nil if that stays.
	OldLineage model.Lineage
	NewLineage *model.Lineage
	// CopiedBytes, without refs, and ForkPoint are those of model.Change.
	CopiedBytes int64
	ForkPoint   *object.ID
	// FirstSeq is that of model.CollectionChange.
	FirstSeq uint64
	// Seq is that of the collected version.
	Seq         uint64
	IsImmediate bool
}

func newRejectedPack(err error) *pendingPack {
	return &pendingPack{UnpackError: err.Error(), LacksObjects: errors.Is(err, pack.ErrMissingObject)}
}
