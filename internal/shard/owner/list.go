package owner

import (
	"context"

	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
)

func (l leader) listRepositories(ctx context.Context, call *shardapi.ListCall) (*shardapi.Repositories, error) {
	if len(call.Shards) != 1 {
		// A gateway of release 679e562 then calls each shard separately.
		return nil, status.Errorf(status.Unavailable, "a list call names %d shards, expected 1", len(call.Shards))
	}
	var page shardapi.Repositories
	return &page, l.viewConfirmedCatalog(ctx, func(c *catalog.Catalog) error {
		for repository := range c.ListByLabels(call.Labels, call.Prefix, call.AfterName) {
			page = append(page, repository)
			if len(page) >= call.Limit {
				break
			}
		}
		return checkToken(c, call.Token)
	})
}
