package recovery

import (
	"context"
	"slices"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
)

// ListUnreadableRepositories returns the names of the live repositories of shard that have lost a pack, or whose
// database no replica has in the version at which a forced recovery has ended the log. It first repeats recoverLostDatabases.
func (s *Service) ListUnreadableRepositories(ctx context.Context, shard model.ShardID) (names []string, err error) {
	l, err := s.GetShardLeader(shard)
	if err != nil {
		return nil, err
	}
	var ids []model.RepoID
	if model.GetRecoveryEpoch(l.Term) > 0 {
		if ids, err = l.recoverLostDatabases(ctx); err != nil {
			return nil, err
		}
	}
	extents, err := l.Replica.ListUnavailableExtents()
	if err != nil {
		return nil, err
	}
	for _, extent := range extents {
		if extent.IsLost {
			ids = append(ids, extent.Key.Repo)
		}
	}
	err = l.ViewConfirmedCatalog(ctx, func(c *catalog.Catalog) error {
		for _, id := range ids {
			if repository := c.GetRepository(id); repository != nil && repository.Phase == model.Live {
				names = append(names, repository.Name)
			}
		}
		return nil
	})
	return slices.Compact(slices.Sorted(slices.Values(names))), err
}
