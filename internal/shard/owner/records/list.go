package records

import (
	"container/heap"
	"context"
	"slices"
	"strings"

	"gitfleet/internal/cluster/multiraft"
	"gitfleet/internal/model"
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
// It reads the shards in the order of their next names, until the rest cannot change the first call.PageSize results.
func (s *Service) listRepositories(ctx context.Context, host *multiraft.Host, call *shardapi.ListCall) (*shardapi.Repositories, error) {
	set, err := s.ConfirmShards(ctx, host, call.Shards)
	if err != nil {
		return nil, err
	}
	sources, err := s.listBounds.findSources(set, call)
	if err != nil {
		return nil, err
	}
	var repositories shardapi.Repositories
	var lastName string
	for heap.Init(&sources); len(sources) > 0 && (lastName == "" || sources[0].bound <= lastName); {
		page, err := readPage(&set.Leaders[heap.Pop(&sources).(listSource).leaderIndex], call, lastName)
		if err != nil {
			return nil, err
		}
		repositories = append(repositories, page...)
		if call.PageSize > 0 && !call.IncludesRestorable && len(repositories) > call.PageSize+call.PageSize/8 {
			slices.SortFunc(repositories, func(a, b *model.Repository) int { return strings.Compare(a.Name, b.Name) })
			repositories, lastName = repositories[:call.PageSize], repositories[call.PageSize-1].Name
		}
	}
	return &repositories, nil
}

func readPage(l *kernel.Leader, call *shardapi.ListCall, lastName string) (page shardapi.Repositories, err error) {
	err = l.Replica.ViewCatalog(func(c *catalog.Catalog) error {
		page = listRecords(c, call, lastName)
		return kernel.CheckTokenAndFamily(c, call.Token, call.TokenFamily)
	})
	return page, err
}

// listRecords may omit the names after lastName, unless that is empty.
func listRecords(c *catalog.Catalog, call *shardapi.ListCall, lastName string) (page shardapi.Repositories) {
	if call.IncludesRestorable {
		return c.ListWithRestorable(call.Prefix, call.AfterName, call.Limit)
	}
	for repository := range c.ListByLabels(call.Labels, call.Prefix, call.AfterName) {
		if lastName != "" && repository.Name > lastName {
			break
		}
		if page = append(page, repository); len(page) >= call.Limit {
			break
		}
	}
	return page
}
