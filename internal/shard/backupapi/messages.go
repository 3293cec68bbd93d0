// Package backupapi defines the requests with which a backup reads layers from a cluster, and a
// restore imports them. A client posts them to a gateway, which forwards most to a shard's leader.
// All need cluster version 3.
package backupapi

import (
	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
	"gitfleet/internal/support/scheduler"
	"gitfleet/internal/worker/layer"
)

//go:generate go tool msgp -io=false -tests=false

// The operations, which are the last segment of the REST path /v1/backup/OPERATION.
const (
	ListOperation    = "list-records"
	ExportOperation  = "export-layer"
	ReadOperation    = "read-extent"
	BeginOperation   = "begin-import"
	StepOperation    = "import-step"
	FinishOperation  = "finish-import"
	ReleaseOperation = "release-import"
	// DescribeAncestorOperation is status.Invalid before cluster version 4.
	DescribeAncestorOperation = "describe-ancestor"
	// LinkOperation is status.Invalid before cluster version 5.
	LinkOperation = "link-fork"
)

// The methods that a shard's leader serves. Each is safe to repeat.
var (
	Export  = transport.NewMethod[ExportCall, ExportResponse](230).WithTimeout(transport.WorkTimeout)
	Begin   = transport.NewMethod[BeginCall, BeginResponse](231).WithTimeout(transport.WorkTimeout)
	Step    = transport.NewMethod[StepCall, Empty](232)
	Finish  = transport.NewMethod[FinishCall, Empty](233).WithTimeout(transport.WorkTimeout)
	Release = transport.NewMethod[ReleaseCall, Empty](234).WithTimeout(transport.ShortTimeout)
	Link    = transport.NewMethod[LinkCall, Empty](140).WithTimeout(transport.WorkTimeout)
	// DescribeAncestor reads only ExportCall.LayerID.Repo and ExportCall.Fork.
	DescribeAncestor = transport.NewMethod[ExportCall, Ancestor](229).WithTimeout(transport.ShortTimeout)
)

// LimiterKey is the share of all backups and restores among the elastic work of a node.
var LimiterKey = scheduler.NewKey(".backup/")

const (
	// MaxListedRecords bounds ListCall.Limit.
	MaxListedRecords = 4096
	// MaxReadBytes is the length of the ranges in which an extent is read.
	MaxReadBytes = 4 << 20
	// MaxRequestBytes bounds an encoded request.
	MaxRequestBytes = 15 << 20
)

// Empty is a response without content.
type Empty struct{}

// Hash is a SHA-256.
type Hash [32]byte

// ListCall asks for up to Limit records of live repositories, in name order.
type ListCall struct {
	Prefix, AfterName string
	Limit             int
}

// ExportCall asks for a pinned layer or, if Name is set, for the current layer of that live repository.
// A layer that no longer exists is status.NotFound.
type ExportCall struct {
	LayerID model.LayerID `msg:"Snapshot"`
	Name    string
	// Fork selects the pin that Ancestor.IsEmpty describes.
	Fork model.RepoID `msg:",omitzero"`
	// KnownHashes lists the parts whose Data the caller has.
	KnownHashes []Hash
}

// ExportResponse is a layer and the record of its repository.
type ExportResponse struct {
	Repository model.Repository
	LayerID    model.LayerID `msg:"Snapshot"`
	Totals     layer.Totals
	// Each of RefParts is an encoded layer.Contents with consecutive refs, and each of Packs an encoded layer.Pack.
	RefParts, Packs []Part
	// HasLostPack is set if an extent of Packs is marked as lost.
	HasLostPack bool `msg:",omitempty"`
}

// Ancestor has the name of a live repository, or the repositories that a deleted one pins.
type Ancestor struct {
	LiveName    string
	PinnedRepos []model.RepoID
	// IsEmpty is set if the live repository is no fork, and ExportCall.Fork pins only its version 0.
	IsEmpty bool
}

// Part is a piece of a layer that its other versions are likely to have too.
//
//msgp:tuple Part
type Part struct {
	Hash Hash
	Data []byte
}

// ReadCall asks for up to MaxReadBytes of an extent. Offset is a multiple of MaxReadBytes.
type ReadCall struct {
	Extent model.Extent
	Offset int64
}

// BeginCall starts the import of the backed-up repository Source. Name selects the shard.
type BeginCall struct {
	// Key is equal for the repetitions of one restore of Source.
	Key    [16]byte
	Source model.RepoID
	Name   string
	// IsPublished is false if only forks need the repository.
	IsPublished bool
	// SharedVersions lists the layers of Source that forks are going to inherit.
	SharedVersions []model.LayerID
}

// BeginResponse answers a BeginCall.
type BeginResponse struct {
	// Holder is the live repository that has the name, or nil. With one, the import cannot be published.
	Holder *model.Repository
	// Import is nil if there is nothing to copy. Versions then locates BeginCall.SharedVersions.
	Import   *model.ImportID
	Versions []model.VersionMapping
	// Time is the cluster's time in Unix milliseconds, if Import is set. Release 06eae7c omits it.
	Time int64
}

// StepCall adds one effect to an import. A repetition succeeds and changes nothing.
type StepCall struct {
	Import model.ImportID
	// Seq and EffectID are those of the new effect.
	Seq, EffectID uint64
	Totals        layer.Totals
	SizeBytes     int64
	Refs          []layer.RefEntry
	// Packs replace the packs in Ordinals. RetiredSeqs lists the steps that added the files of those.
	Ordinals    layer.OrdinalRange
	RetiredSeqs []uint64
	Packs       []ImportedPack
	// SharedVersion, unless it is nil, is the backed-up layer that this step completes. It stays pinned until Release.
	SharedVersion *model.LayerID
	// Spools is set by the gateway, and parallels ListFileSizes.
	Spools []model.Extent
}

// ImportedPack is a pack and its index. If FileBytes or IndexFileBytes is set, the pack is the only one
// of its step, and those bytes follow the request in place of Data or Index.
type ImportedPack struct {
	Ordinal                   int64
	Data, Index               []byte
	IsRows                    bool
	FileBytes, IndexFileBytes int64
}

// ListFileSizes returns the sizes of the files that follow the request.
func (c *StepCall) ListFileSizes() (sizes []int64) {
	for _, imported := range c.Packs {
		for _, size := range []int64{imported.FileBytes, imported.IndexFileBytes} {
			if size != 0 {
				sizes = append(sizes, size)
			}
		}
	}
	return sizes
}

// FinishCall ends the steps of an import.
type FinishCall struct {
	Import model.ImportID
	// Repository, unless it is nil, has the settings and the lineage with which the import becomes live.
	Repository *model.Repository
	// AllowsBrokenRefs publishes Repository although a ref names a missing object, which is otherwise Invalid.
	AllowsBrokenRefs bool `msg:",omitempty"`
	// PinsVersionZero is set for a fork that inherits no layer of its parent, but may have objects that the parent
	// has collected. Only a node of release 0.5 reads it. Later ones always pin version 0, and no other.
	PinsVersionZero bool `msg:",omitempty"`
	// CopySources is model.Repository.CopySources with the ids in this cluster. The import pins their versions 0.
	CopySources []model.CopySource `msg:",omitempty"`
	// Audit is stored if Repository becomes live. The gateway replaces what a client sends.
	Audit *model.AuditRecord `msg:",omitempty"`
}

// ReleaseCall unpins the versions of the imports that a BeginCall with these fields has started.
type ReleaseCall struct {
	Key  [16]byte
	Name string
}

// LinkCall makes Parent the parent of the restored repository Fork. It changes nothing unless Parent is
// live, and the present parent is either SourceParent, or neither live nor restorable.
type LinkCall struct {
	Fork, Parent model.RepoID
	// SourceParent is the parent in the backup, which a fork gets if its cluster still has that repository.
	SourceParent model.RepoID
	// PinsVersionZero and Audit are those of FinishCall.
	PinsVersionZero bool
	Audit           *model.AuditRecord
}

// FindShard implements shardapi.Routable.
func (c *LinkCall) FindShard(int) model.ShardID { return c.Fork.Shard() }

// FindShard implements shardapi.Routable.
func (c *ExportCall) FindShard(int) model.ShardID { return c.LayerID.Repo.Shard() }

// FindShard implements shardapi.Routable.
func (c *BeginCall) FindShard(shardCount int) model.ShardID {
	return model.FindShard(c.Name, shardCount)
}

// FindShard implements shardapi.Routable.
func (c *StepCall) FindShard(int) model.ShardID { return c.Import.Repo.Shard() }

// FindShard implements shardapi.Routable.
func (c *FinishCall) FindShard(int) model.ShardID { return c.Import.Repo.Shard() }

// FindShard implements shardapi.Routable.
func (c *ReleaseCall) FindShard(shardCount int) model.ShardID {
	return model.FindShard(c.Name, shardCount)
}
