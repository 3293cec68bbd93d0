package replica

import (
	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/worker/actorapi"
)

//go:generate go tool msgp -io=false -tests=false -unexported

// The methods that a shard's owner calls on its replicas.
var (
	GetStatus          = transport.NewMethod[model.ShardID, Status](113).WithTimeout(transport.ShortTimeout)
	PullExtent         = transport.NewMethod[PullExtentCall, actorapi.Empty](115)
	FindMissingExtents = transport.NewMethod[ExtentList, ExtentList](184)
)

// Status is the response of GetStatus.
type Status struct {
	AppliedIndex uint64
	// Complete is set if the replica holds every database, and every extent that is published at AppliedIndex and not lost.
	Complete bool
	// CompleteIndex is 0 unless the replica lacks only extents that it is copying or repairing. Each was published after this log index.
	// Releases that do not support cluster version 4 omit it.
	CompleteIndex uint64
	// IsStalled is set if the replica is not complete, and has repeatedly failed to copy each missing file.
	IsStalled bool
	// IsUnverified is set if the replica is not complete only because it has not compared all its databases with the
	// catalog since it loaded that. Releases that do not support cluster version 5 omit it.
	IsUnverified bool
	// IsDiskFull is set if the replica may lack the space to become complete.
	IsDiskFull bool
}

// PullExtentCall asks a replica to store a copy of Source as ID.
type PullExtentCall struct {
	ID     model.ExtentID
	Source model.Extent
	// Repo is the repository of the stage.
	Repo model.RepoID
	// MinFreeBytes replaces diskspace.MinForExtents unless it is 0.
	MinFreeBytes int64 `msg:",omitempty"`
}

// ExtentList is the request and the response of FindMissingExtents.
type ExtentList struct {
	Extents []catalog.ExtentKey `msg:"Blobs"`
}
