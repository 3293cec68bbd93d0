package router

import (
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
)

//go:generate go tool msgp -io=false -tests=false -unexported

// subtree is the part of a broadcast that one node answers for.
//
//msgp:tuple subtree
type subtree struct {
	Node model.NodeID
	// Shards are those that Node presumably leads.
	Shards   []model.ShardID
	Children []*subtree
}

// broadcastCall asks the root of Tree to run the encoded Request on every shard of Tree.
type broadcastCall struct {
	Request []byte
	Tree    *subtree
}

// broadcastResponse is the encoded, merged response of the shards that answered.
type broadcastResponse struct {
	Response []byte
	// FailedShards includes those that were not called because of FinalError.
	FailedShards []model.ShardID
	// FinalError, if not nil, is an error that no repetition can avoid.
	FinalError *status.Error `msg:",omitempty"`
	// IsUnapplied is set if no shard can have run the request.
	IsUnapplied bool `msg:",omitempty"`
}

// listRound asks each shard for Call.Limit repositories, of which the first PageSize are kept.
type listRound struct {
	Call     shardapi.ListCall
	PageSize int
}
