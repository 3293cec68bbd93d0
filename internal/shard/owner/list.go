package owner

import (
	"context"

	"gitfleet/internal/cluster/multiraft"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/shardapi"
)

// listRepositories fails unless this node leads every shard of call.
func (s *Service) listRepositories(ctx context.Context, host *multiraft.Host, call *shardapi.ListCall) (*shardapi.Repositories, error) {
	leaders := make(map[model.ShardID]leader, len(call.Shards))
	groups := make([]*multiraft.Group, len(call.Shards))
	for index, shard := range call.Shards {
		l, err := s.findLeader(func(int) model.ShardID { return shard })
		if err != nil {
			return nil, err
		}
		leaders[shard], groups[index] = l, l.group
	}
	if err := host.ConfirmLeaderships(ctx, groups); err != nil {
		return nil, err
	}
	page, err := call.MergeParts(call.SplitShards(), func(calls []shardapi.ListCall) (parts []shardapi.Repositories, err error) {
		parts = make([]shardapi.Repositories, len(calls))
		for index := 0; index < len(calls) && err == nil; index++ {
			parts[index], err = leaders[calls[index].Shards[0]].readPage(&calls[index])
		}
		return parts, err
	})
	return &page, err
}

func (l leader) readPage(call *shardapi.ListCall) (page shardapi.Repositories, err error) {
	err = l.replica.ViewCatalog(func(c *catalog.Catalog) error {
		for repository := range c.ListByName(call.Prefix, call.AfterName) {
			if page = append(page, repository); len(page) >= call.Limit {
				break
			}
		}
		return checkToken(c, call.Token)
	})
	return page, err
}
