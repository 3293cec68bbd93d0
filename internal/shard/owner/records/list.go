package records

import (
	"context"

	"gitfleet/internal/cluster/multiraft"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/owner/kernel"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
)

func (s *Service) handleListCalls(host *multiraft.Host) {
	mux := s.Config.Network.Mux()
	shardapi.ListEachShard.Handle(mux, func(ctx context.Context, call *shardapi.ListCall) (*shardapi.Repositories, error) {
		return s.listRepositories(ctx, host, call)
	})
	shardapi.List.Handle(mux, func(ctx context.Context, call *shardapi.ListCall) (*shardapi.Repositories, error) {
		if len(call.Shards) != 1 {
			// A gateway of release 679e562 then calls each shard separately.
			return nil, status.Errorf(status.Unavailable, "a list call names %d shards, expected 1", len(call.Shards))
		}
		return s.listRepositories(ctx, host, call)
	})
}

// listRepositories concatenates the pages of the shards of call. It fails unless this node leads them all.
func (s *Service) listRepositories(ctx context.Context, host *multiraft.Host, call *shardapi.ListCall) (*shardapi.Repositories, error) {
	leaders, groups, err := s.FindLeaders(call.Shards)
	if err != nil {
		return nil, err
	}
	if err := host.ConfirmLeaderships(ctx, groups); err != nil {
		return nil, err
	}
	var repositories shardapi.Repositories
	for _, l := range leaders {
		page, err := s.Bind(l).readPage(call)
		if err != nil {
			return nil, err
		}
		repositories = append(repositories, page...)
	}
	return &repositories, nil
}

func (l Leader) readPage(call *shardapi.ListCall) (page shardapi.Repositories, err error) {
	err = l.Replica.ViewCatalog(func(c *catalog.Catalog) error {
		page = listRecords(c, call)
		return kernel.CheckToken(c, call.Token)
	})
	return page, err
}

func listRecords(c *catalog.Catalog, call *shardapi.ListCall) (page shardapi.Repositories) {
	if call.IncludesRestorable {
		return c.ListWithRestorable(call.Prefix, call.AfterName, call.Limit)
	}
	for repository := range c.ListByLabels(call.Labels, call.Prefix, call.AfterName) {
		if page = append(page, repository); len(page) >= call.Limit {
			break
		}
	}
	return page
}
