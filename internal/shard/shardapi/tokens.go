package shardapi

import (
	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
	"gitfleet/internal/worker/actorapi"
)

// These methods are safe to repeat, and need cluster version 5.
var (
	CheckToken       = transport.NewMethod[CheckTokenCall, actorapi.Empty](121).WithTimeout(transport.ShortTimeout)
	RecordPushGrants = transport.NewMethod[PushGrantsCall, actorapi.Empty](122).WithTimeout(transport.ShortTimeout)
)

// CheckTokenCall holds the argument of Backend.CheckToken for one shard.
type CheckTokenCall struct {
	Shard model.ShardID
	Token model.TokenID
}

// FindShard implements Routable.
func (c *CheckTokenCall) FindShard(int) model.ShardID { return c.Shard }

// PushGrantsCall makes a revocation of the repository token Token also reach the shards of Repos.
type PushGrantsCall struct {
	Token model.TokenID
	Repos []model.RepoID
	// ExpiresAt is a time after which no node accepts Token, in Unix milliseconds.
	ExpiresAt int64
}

// FindShard implements Routable.
func (c *PushGrantsCall) FindShard(int) model.ShardID { return c.Token.Shard() }
