package fork

import (
	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/worker/actorapi"
)

//go:generate go tool msgp -io=false -tests=false -unexported

// The methods with which the leaders of a fork and of its ancestors release layers. They need cluster version 3.
var (
	DescribeAncestorMethod = transport.NewMethod[PinCall, ancestorState](152).WithTimeout(transport.ShortTimeout)
	RequestReviewMethod    = transport.NewMethod[CheckForkCall, actorapi.Empty](153).WithTimeout(transport.ShortTimeout)
	visitRetainingMethod   = transport.NewMethod[retainingCall, retainingResponse](155).WithTimeout(transport.ShortTimeout)
)

// ancestorState describes the Parent of a catalog.PinKey to its Fork.
type ancestorState struct {
	// Phase is model.Deleted for a repository that has no record.
	Phase model.Phase
	Seq   uint64
	// CreatedAt is 0 if the repository has no record or was restored from a backup.
	CreatedAt int64
	// PinnedRepos lists the repositories that this one may pin.
	PinnedRepos []model.RepoID
	// PinnedSeqs lists the versions that the fork pins.
	PinnedSeqs []uint64
	// Forks is set for a deleted repository, and has one element more than catalog.MaxReviewedForks if it is incomplete.
	Forks []model.RepoID
}

// retainingCall names Forks of one shard that pin one of the versions Collected of Ancestor, or inherit it.
type retainingCall struct {
	Ancestor  model.RepoID
	Collected model.CollectedVersions
	Forks     []model.RepoID
	// HasCandidates is set if no pin leads from such a version to Forks. They count if they may have a copy, and
	// are not named.
	HasCandidates bool `msg:",omitempty"`
}

func (c *retainingCall) FindShard(int) model.ShardID { return c.Forks[0].Shard() }

type retainingResponse struct {
	// ReadableCount is the number of the call's forks that count, and are not finally deleted.
	ReadableCount int
	// LiveNames omits the restorable forks, whose names may belong to other repositories by now.
	LiveNames []string
	// DeletedForks has those.
	DeletedForks []shardapi.RepositoryReference `msg:",omitempty"`
	// Children lists their own forks that inherit such a version, or all of them with retainingCall.HasCandidates.
	Children []model.RepoID
	// Candidates lists all their own forks, without retainingCall.HasCandidates.
	Candidates []model.RepoID `msg:",omitempty"`
	// Listings has an element for each of the call's forks. Release 06eae7c omits it.
	Listings []listing `msg:",omitempty"`
}

// listing states that the children of ID were listed while its catalog.Catalog.GetClaimIndex was ClaimIndex.
type listing struct {
	ID         model.RepoID
	ClaimIndex uint64
	// IsLeaf is set if ID had no descendant. Then only a later fork can claim a pin on it.
	IsLeaf bool
}

// scanUnlinkedMethod answers with retainingResponse.Children. It needs cluster version 5.
var scanUnlinkedMethod = transport.NewMethod[UnlinkedCall, retainingResponse](160).WithTimeout(transport.ShortTimeout)

// UnlinkedCall asks for the records of Shard that may descend from a repository without a pin.
type UnlinkedCall struct {
	Shard model.ShardID
	// Namespace pays for the scan.
	Namespace string
	// RootID is the model.Repository.GetRootID of that repository.
	RootID model.RepoID
	// IsRestored is set if that repository was restored from a backup.
	IsRestored bool
}

func (c *UnlinkedCall) FindShard(int) model.ShardID { return c.Shard }

var PinMethod = transport.NewMethod[PinCall, pinResponse](110).WithTimeout(transport.WorkTimeout)

var UnpinMethod = transport.NewMethod[PinCall, actorapi.Empty](111).WithTimeout(transport.ShortTimeout)

// unpinVersionsMethod needs cluster version 6.
var unpinVersionsMethod = transport.NewMethod[unpinVersionsCall, actorapi.Empty](149).WithTimeout(transport.ShortTimeout)

type unpinVersionsCall struct{ Command catalog.UnpinVersions }

func (c *unpinVersionsCall) FindShard(int) model.ShardID { return c.Command.Key.Parent.Shard() }

var CheckForkMethod = transport.NewMethod[CheckForkCall, checkForkResponse](112).WithTimeout(transport.ShortTimeout)

var pinUpdateMethod = transport.NewMethod[PinCall, pinResponse](192).WithTimeout(transport.WorkTimeout)

var ReadForksMethod = transport.NewMethod[ReadForksCall, shardapi.Repositories](193).WithTimeout(transport.ShortTimeout)

var RecordTokenIssuanceMethod = transport.NewMethod[TokenIssuanceCall, actorapi.Empty](187).WithTimeout(transport.ShortTimeout)

type TokenIssuanceCall struct{ Derivation catalog.TokenIssuance }

func (c *TokenIssuanceCall) FindShard(int) model.ShardID { return c.Derivation.Issuer.Shard() }

// RestoreChargeMethod is ChargeMethod for a model.Repository.CountedCharge. It needs cluster version 6.
var RestoreChargeMethod = transport.NewMethod[ChargeCall, actorapi.Empty](245).WithTimeout(transport.ShortTimeout)

// ChargeMethod needs cluster version 5.
var ChargeMethod = transport.NewMethod[ChargeCall, actorapi.Empty](123).WithTimeout(transport.ShortTimeout)

type ChargeCall struct{ Command catalog.ChargeFork }

func (c *ChargeCall) FindShard(int) model.ShardID { return c.Command.Charge.Limits[0].Token.Shard() }

type PinCall struct{ Key catalog.PinKey }

func (c *PinCall) FindShard(int) model.ShardID { return c.Key.Parent.Shard() }

type pinResponse struct {
	Pin catalog.Pin
	// Prefetch lists the parent's extents that the fork's actor is likely to read.
	Prefetch []model.Extent
}

type CheckForkCall struct{ Fork model.RepoID }

func (c *CheckForkCall) FindShard(int) model.ShardID { return c.Fork.Shard() }

type checkForkResponse struct{ Released bool }

// ReadForksCall selects those of Forks, which are in one shard, that are live forks of Parent.
type ReadForksCall struct {
	Parent model.RepoID
	Forks  []model.RepoID
}

func (c *ReadForksCall) FindShard(int) model.ShardID { return c.Forks[0].Shard() }

var RebuildPinsMethod = transport.NewMethod[RebuildPinsCall, rebuildPinsResponse](183)

type RebuildPinsCall struct {
	Shard  model.ShardID
	Claims []catalog.PinClaim
}

func (c *RebuildPinsCall) FindShard(int) model.ShardID { return c.Shard }

type rebuildPinsResponse struct {
	// WithoutAncestors lists the claimed repositories that keep no ancestor pinned.
	WithoutAncestors []model.RepoID
}
