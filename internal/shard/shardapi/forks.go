package shardapi

import (
	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
)

// ListForks is served by the owner of the parent. It needs cluster version 3.
var ListForks = transport.NewMethod[ListForksCall, ForkPage](191).WithTimeout(transport.WorkTimeout)

// ListForksCall asks for the live forks among the first Limit that pin Parent and whose id sorts after After.
type ListForksCall struct {
	Parent Target
	After  model.RepoID
	Limit  int
}

// FindShard implements Routable.
func (c *ListForksCall) FindShard(shardCount int) model.ShardID {
	return c.Parent.FindShard(shardCount)
}

// ForkPage answers a ListForksCall, in id order. Last is the After of the next page, or zero at the end.
type ForkPage struct {
	Forks Repositories
	Last  model.RepoID
}
