package actor

import (
	"errors"

	"gitfleet/internal/git/pack"
	"gitfleet/internal/worker/layer"
)

//go:generate go tool msgp -io=false -tests=false -unexported

// pendingPack is the result of Ingest or Compact, which Prepare decides on a later version.
//
// A pushed pack needs no second check: no effect removes a visible object, so its links
// and delta bases still resolve.
type pendingPack struct {
	// Pack is nil if there are no objects to store.
	Pack       *layer.Pack
	Compaction *compaction
	// RowBytes is the size of StageResponse.Rows. Unless it is 0, Pack has only its index.
	RowBytes int64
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
}

func newRejectedPack(err error) *pendingPack {
	return &pendingPack{UnpackError: err.Error(), LacksObjects: errors.Is(err, pack.ErrMissingObject)}
}
