package owner

import (
	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/worker/actorapi"
)

//go:generate go tool msgp -io=false -tests=false -unexported

// The methods with which the leaders of a fork and of its ancestors release layers. They need cluster version 3.
var (
	describeAncestorMethod = transport.NewMethod[pinCall, ancestorState](152).WithTimeout(transport.ShortTimeout)
	requestReviewMethod    = transport.NewMethod[checkForkCall, actorapi.Empty](153).WithTimeout(transport.ShortTimeout)
	visitRetainingMethod   = transport.NewMethod[retainingCall, retainingResponse](155).WithTimeout(transport.ShortTimeout)
)

// checkLayerMethod fails with status.SnapshotLost if a layer no longer exists.
var checkLayerMethod = transport.NewMethod[checkLayerCall, actorapi.Empty](243).WithTimeout(transport.WorkTimeout)

// findLayerMethod is answered by any replica. It succeeds only if that has the layer, and needs cluster version 5.
var findLayerMethod = transport.NewMethod[findLayerCall, actorapi.Empty](244).WithTimeout(transport.WorkTimeout)

// listFormerTargetsMethod needs cluster version 4.
var listFormerTargetsMethod = transport.NewMethod[checkLayerCall, model.TargetList](158).WithTimeout(transport.WorkTimeout)

type checkLayerCall struct{ Layer model.LayerID }

func (c *checkLayerCall) FindShard(int) model.ShardID { return c.Layer.Repo.Shard() }

type findLayerCall struct {
	Layer model.LayerID
	// MinEpoch excludes a replica whose history a forced recovery has dropped.
	MinEpoch model.RecoveryEpoch
}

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
}

// scanUnlinkedMethod answers with retainingResponse.Children. It needs cluster version 5.
var scanUnlinkedMethod = transport.NewMethod[unlinkedCall, retainingResponse](160).WithTimeout(transport.ShortTimeout)

// unlinkedCall asks for the records of Shard that may descend from a repository without a pin.
type unlinkedCall struct {
	Shard model.ShardID
	// Namespace pays for the scan.
	Namespace string
	// RootID is the model.Repository.GetRootID of that repository.
	RootID model.RepoID
	// IsRestored is set if that repository was restored from a backup.
	IsRestored bool
}

func (c *unlinkedCall) FindShard(int) model.ShardID { return c.Shard }
