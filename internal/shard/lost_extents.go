package shard

import (
	"context"
	"log/slog"
	"slices"

	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/support/status"
)

// markLostExtents records the published extents that no survivor of a forced recovery holds. Otherwise
// no replica would count as complete, and the shard could never add a voter.
func (l leader) markLostExtents() error {
	var required []catalog.ExtentKey
	err := l.visitExtents(nil, func(extent catalog.PublishedExtent) {
		if !extent.IsLost {
			required = append(required, extent.Key)
		}
	})
	if err != nil {
		return err
	}
	membership := l.group.GetStatus()
	missing := l.selectMissingExtents(required)
	for _, node := range slices.Concat(membership.Voters, membership.Learners) {
		if len(missing.Extents) == 0 {
			return nil
		}
		response, err := findMissingExtentsMethod.Call(l.ctx, l.config.Network.Peer(node), missing)
		if err == nil {
			missing = response
		} else if slices.Contains(membership.Voters, node) {
			return status.Errorf(status.Unavailable, "ask a voter of shard %d for its extents: %v", l.id, err)
		}
	}
	for page := range slices.Chunk(missing.Extents, claimPageSize) {
		if _, err := l.propose(&catalog.Command{MarkLost: page}); err != nil {
			return err
		}
	}
	return l.viewCatalog(func(c *catalog.Catalog) error {
		for _, key := range missing.Extents {
			if repository := c.GetRepository(key.Repo); repository != nil {
				slog.Error("a forced recovery lost a pack; delete the repository and its forks", "repository", repository.Name, "extent", key.Extent)
			}
		}
		return nil
	})
}

func (s *Service) findMissingExtents(_ context.Context, call *extentList) (*extentList, error) {
	return s.selectMissingExtents(call.Extents), nil
}

// selectMissingExtents modifies keys.
func (s *Service) selectMissingExtents(keys []catalog.ExtentKey) *extentList {
	return &extentList{Extents: slices.DeleteFunc(keys, func(key catalog.ExtentKey) bool { return s.config.Extents.Has(key.Extent) })}
}
