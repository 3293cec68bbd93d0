package owner

import (
	"log/slog"
	"slices"

	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/replica"
	"gitfleet/internal/support/status"
)

// markLostExtents records the published extents that no survivor of a forced recovery holds. Otherwise
// no replica would count as complete, and the shard could never add a voter.
func (l leader) markLostExtents() error {
	var required []catalog.ExtentKey
	err := l.replica.VisitExtents(nil, func(extent catalog.PublishedExtent) {
		if !extent.IsLost {
			required = append(required, extent.Key)
		}
	})
	if err != nil {
		return err
	}
	membership := l.group.GetStatus()
	missing := l.service.config.Replicas.SelectMissingExtents(required)
	for _, node := range slices.Concat(membership.Voters, membership.Learners) {
		if len(missing.Extents) == 0 {
			return nil
		}
		response, err := replica.FindMissingExtents.Call(l.ctx, l.service.config.Network.Peer(node), missing)
		if err == nil {
			missing = response
		} else if slices.Contains(membership.Voters, node) {
			return status.Errorf(status.Unavailable, "ask a voter of shard %d for its extents: %v", l.shard.id, err)
		}
	}
	for page := range slices.Chunk(missing.Extents, claimPageSize) {
		if _, err := l.propose(&catalog.Command{MarkLost: page}); err != nil {
			return err
		}
	}
	return l.replica.ViewCatalog(func(c *catalog.Catalog) error {
		for _, key := range missing.Extents {
			if repository := c.GetRepository(key.Repo); repository != nil {
				slog.Error("a forced recovery lost a pack; delete the repository and its forks", "repository", repository.Name, "extent", key.Extent)
			}
		}
		return nil
	})
}
