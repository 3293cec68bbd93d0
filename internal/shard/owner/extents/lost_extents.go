package extents

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"time"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/replica"
)

// An extent that is marked as lost no longer keeps replicas from counting as copies. Only the
// operator sets that mark, and the leader clears it when any node turns out to store the extent.

const (
	lostExtentSearchInterval = 2 * time.Second
	// extentPageSize bounds the extents of one call or log entry.
	extentPageSize = 512
)

// AcceptExtentLoss marks the extents of shard that no reachable replica holds as lost, and returns their number.
func (s *Service) AcceptExtentLoss(ctx context.Context, shard model.ShardID) (int, error) {
	l, err := s.GetShardLeader(shard)
	if err != nil {
		return 0, err
	}
	var required []catalog.ExtentKey
	err = l.Replica.VisitExtents(nil, func(extent catalog.PublishedExtent) {
		if !extent.IsLost {
			required = append(required, extent.Key)
		}
	})
	if err != nil {
		return 0, err
	}
	missing := s.Config.Replicas.SelectMissingExtents(required).Extents
	for _, node := range s.Config.Directory.GetReplicas(shard) {
		if remaining, err := l.findMissingExtents(ctx, node, missing); err == nil {
			missing = remaining
		}
	}
	if ctx.Err() != nil { // Every replica has then appeared unreachable.
		return 0, ctx.Err()
	}
	for page := range slices.Chunk(missing, extentPageSize) {
		if _, err := l.Propose(&catalog.Command{MarkLost: page}); err != nil {
			return 0, err
		}
	}
	l.RecoverySignal.Notify()
	l.logExtents(slog.LevelError, "a forced recovery lost a pack; start a node that has it, or delete the repository and its forks", missing)
	return len(missing), nil
}

func (l Leader) findMissingExtents(ctx context.Context, node model.NodeID, keys []catalog.ExtentKey) (missing []catalog.ExtentKey, err error) {
	const pageTimeout = 3 * time.Second
	for page := range slices.Chunk(keys, extentPageSize) {
		ctx, cancel := context.WithTimeout(ctx, pageTimeout)
		response, err := replica.FindMissingExtents.Call(ctx, l.Config.Network.Peer(node), &replica.ExtentList{Extents: page})
		cancel()
		if err != nil {
			return nil, err
		}
		missing = append(missing, response.Extents...)
	}
	return missing, nil
}

// SearchLostExtents restores the lost extents that a replica stores, and returns the time until the next search.
func (l Leader) SearchLostExtents() (time.Duration, error) {
	unavailable, err := l.Replica.ListUnavailableExtents()
	if err != nil {
		return lostExtentSearchInterval, nil //nolint:nilerr // The replica's first scan is still running.
	}
	if !slices.ContainsFunc(unavailable, func(extent catalog.PublishedExtent) bool { return extent.IsLost }) {
		return l.GetIdleInterval(), nil
	}
	for _, node := range l.Config.Directory.GetReplicas(l.ShardID) {
		_, restoreErr := l.restoreExtents(l.Context, node)
		err = errors.Join(err, restoreErr)
	}
	return lostExtentSearchInterval, err
}

// restoreExtents copies the unavailable extents that node stores to this replica, from which the
// other replicas then copy them. Without an error, node stores no other such extent.
func (l Leader) restoreExtents(ctx context.Context, node model.NodeID) (restoredCount int, failure error) {
	found, err := l.findUnavailableExtents(ctx, node)
	if err != nil {
		return 0, err
	}
	for key, published := range found {
		published.Extent.Node = node
		_, err := l.Config.Replicas.PullExtent(ctx, &replica.PullExtentCall{ID: key.Extent, Source: published.Extent, Repo: key.Repo})
		if err == nil && published.IsLost {
			_, err = l.Propose(&catalog.Command{ClearLost: []catalog.ExtentKey{key}})
		}
		if err == nil {
			restoredCount++
			l.logExtents(slog.LevelInfo, "restored a pack that no voter had", []catalog.ExtentKey{key})
		}
		failure = cmp.Or(failure, err)
	}
	return restoredCount, failure
}

// findUnavailableExtents returns those of this replica's unavailable extents that node stores.
func (l Leader) findUnavailableExtents(ctx context.Context, node model.NodeID) (map[catalog.ExtentKey]catalog.PublishedExtent, error) {
	unavailable, err := l.Replica.ListUnavailableExtents()
	if err != nil {
		return nil, err
	}
	found := make(map[catalog.ExtentKey]catalog.PublishedExtent, len(unavailable))
	for _, extent := range unavailable {
		found[extent.Key] = extent
	}
	missing, err := l.findMissingExtents(ctx, node, slices.Collect(maps.Keys(found)))
	if err != nil {
		return nil, err
	}
	for _, key := range missing {
		delete(found, key)
	}
	return found, nil
}

func (l Leader) logExtents(level slog.Level, message string, keys []catalog.ExtentKey) {
	for _, key := range keys {
		repository, _ := replica.QueryCatalog(l.Replica, func(c *catalog.Catalog) *model.Repository { return c.GetRepository(key.Repo) })
		if repository != nil {
			slog.Log(l.Context, level, message, "repository", repository.Name, "extent", key.Extent)
		}
	}
}
