package owner

import (
	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
)

//go:generate go tool msgp -io=false -tests=false -unexported

// The methods that a shard's leader calls after a forced recovery.
var (
	getRecoveryMethod     = transport.NewMethod[shardCall, catalog.PinRebuild](180)
	listRevocationsMethod = transport.NewMethod[revocationsCall, revocationsResponse](181)
	claimPinsMethod       = transport.NewMethod[claimPinsCall, claimPinsResponse](182)
	rebuildPinsMethod     = transport.NewMethod[rebuildPinsCall, rebuildPinsResponse](183)
)

type shardCall struct{ Shard model.ShardID }

func (c *shardCall) FindShard(int) model.ShardID { return c.Shard }

type revocationsCall struct {
	Shard model.ShardID
	After model.TokenID
}

func (c *revocationsCall) FindShard(int) model.ShardID { return c.Shard }

type revocationsResponse struct {
	Recovery catalog.PinRebuild
	Tokens   []model.TokenID
}

// claimPinsCall asks Shard to claim, for its forks after After, the pins that Recovered may have lost.
type claimPinsCall struct {
	Shard, Recovered model.ShardID
	After            model.RepoID
}

func (c *claimPinsCall) FindShard(int) model.ShardID { return c.Shard }

type claimPinsResponse struct {
	// Last is the After of the next call, unless IsComplete.
	Last       model.RepoID
	IsComplete bool
}

type rebuildPinsCall struct {
	Shard  model.ShardID
	Claims []catalog.PinClaim
}

func (c *rebuildPinsCall) FindShard(int) model.ShardID { return c.Shard }

type rebuildPinsResponse struct {
	// WithoutAncestors lists the claimed repositories that keep no ancestor pinned.
	WithoutAncestors []model.RepoID
}
