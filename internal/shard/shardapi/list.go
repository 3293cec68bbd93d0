package shardapi

import (
	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
)

// ListEachShard concatenates what List returns for each of the shards, which have the same leader.
var ListEachShard = transport.NewMethod[ListCall, Repositories](144).WithTimeout(transport.ShortTimeout)

// ListRequest selects, in name order, up to Limit repositories whose name starts with Prefix and
// sorts after AfterName.
type ListRequest struct {
	Token, TokenFamily model.TokenID
	Prefix, AfterName  string
	Limit              int
	// Labels lists the labels that each repository must have.
	Labels model.Labels
	// IncludesRestorable adds one record for each name that only restorable repositories have. It excludes Labels,
	// and needs cluster version 5.
	IncludesRestorable bool
	// AllowsIncomplete makes an unavailable shard no error.
	AllowsIncomplete bool
}

// ListPage answers a ListRequest.
type ListPage struct {
	Repositories Repositories
	// UnavailableShards lists, in ascending order, the shards whose repositories may be missing.
	UnavailableShards []model.ShardID
}
