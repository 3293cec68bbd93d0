package shard

import (
	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/worker/actorapi"
)

//go:generate go tool msgp -io=false -tests=false -unexported

// The methods that replicas and shard leaders call on each other.
var (
	pinMethod           = transport.NewMethod[pinCall, pinResponse](110).WithTimeout(transport.WorkTimeout)
	unpinMethod         = transport.NewMethod[pinCall, actorapi.Empty](111).WithTimeout(transport.ShortTimeout)
	checkForkMethod     = transport.NewMethod[checkForkCall, checkForkResponse](112).WithTimeout(transport.ShortTimeout)
	replicaStatusMethod = transport.NewMethod[model.ShardID, replicaStatus](113).WithTimeout(transport.ShortTimeout)
	clockMethod         = transport.NewMethod[actorapi.Empty, unixMilliseconds](114).WithTimeout(transport.ShortTimeout)
	pullExtentMethod    = transport.NewMethod[pullExtentCall, actorapi.Empty](115)
	exportLayerMethod   = transport.NewMethod[actorapi.LayerRequest, actorapi.Payload](116).WithTimeout(transport.WorkTimeout)
	buildDerivedMethod  = transport.NewMethod[actorapi.DeriveRequest, actorapi.DeriveResponse](117)

	getCachedLayerMethod = transport.NewMethod[actorapi.LayerRequest, actorapi.Payload](125).WithTimeout(transport.WorkTimeout)
)

type pinCall struct{ Key catalog.PinKey }

func (c *pinCall) FindShard(int) model.ShardID { return c.Key.Parent.Shard() }

type pinResponse struct {
	Pin catalog.Pin
	// Prefetch lists the parent's extents that the fork's actor is likely to read.
	Prefetch []model.Extent
}

type checkForkCall struct{ Fork model.RepoID }

func (c *checkForkCall) FindShard(int) model.ShardID { return c.Fork.Shard() }

type checkForkResponse struct{ Released bool }

type replicaStatus struct {
	AppliedIndex uint64
	// Complete is set if the replica holds every extent that is published at AppliedIndex.
	Complete bool
	// IsDiskFull is set if the replica may lack the space to become complete.
	IsDiskFull bool
}

type unixMilliseconds int64

type pullExtentCall struct {
	ID     model.ExtentID
	Source model.Extent
	// Repo is the repository of the stage. Release 0b2bdf3 omits it.
	Repo model.RepoID
}
