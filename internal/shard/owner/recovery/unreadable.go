package recovery

import (
	"context"
	"slices"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
)

// ListUnreadableRepositories returns the names of the live repositories of shard that have lost a pack, or whose
// database no replica has in the version at which a forced recovery has ended the log. ids also has the deleted ones.
func (s *Service) ListUnreadableRepositories(ctx context.Context, shard model.ShardID) (names []string, ids []model.RepoID, err error) {
	l, err := s.GetShardLeader(shard)
	if err != nil {
		return nil, nil, err
	}
	if model.GetRecoveryEpoch(l.Term) > 0 {
		if err = l.EnterEpoch(); err == nil {
			ids, err = l.Replica.ListLostDatabases(ctx)
		}
		if err != nil {
			return nil, nil, err
		}
	}
	extents, err := l.Replica.ListUnavailableExtents()
	if err != nil {
		return nil, nil, err
	}
	for _, extent := range extents {
		if extent.IsLost && !slices.Contains(ids, extent.Key.Repo) {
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
	return names, ids, err
}
