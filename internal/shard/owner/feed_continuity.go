package owner

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"gitfleet/internal/cluster/router"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/replica"
	"gitfleet/internal/support/status"
)

// translateFeedCursor returns cursor in the current epoch if no recovery has dropped an event before or after it.
// Otherwise it returns cursor, which catalog.CheckFeedCursor refuses.
func (l leader) translateFeedCursor(cursor model.FeedCursor) (model.FeedCursor, error) {
	epoch := model.GetRecoveryEpoch(l.term)
	if cursor.Epoch == epoch {
		return cursor, nil
	}
	if isKept, err := replica.QueryCatalog(l.replica, func(c *catalog.Catalog) bool { return c.HasKeptFeedsUntil(cursor) }); !isKept {
		return cursor, err
	}
	feeds, key := &l.shard.observer.feeds, fmt.Sprint(cursor.Epoch, epoch)
	hasGap, err, _ := feeds.gapSearches.Do(key, func() (any, error) {
		if hasGap, found := feeds.gapResults.Load(key); found {
			return hasGap, nil
		}
		hasGap, err := l.findFeedGap(cursor.Epoch)
		if err == nil {
			feeds.gapResults.Store(key, hasGap)
		}
		return hasGap, err
	})
	if err != nil {
		return cursor, status.Errorf(status.Unavailable, "check whether a recovery dropped events after the cursor: %v", err)
	}
	if !hasGap.(bool) {
		cursor.Epoch = epoch
	}
	return cursor, nil
}

// findFeedGap reports whether any shard has delivered an event that the feeds lost at the end of firstEpoch or a later epoch.
func (l leader) findFeedGap(firstEpoch model.RecoveryEpoch) (bool, error) {
	var hasGap atomic.Bool
	err := l.service.router.CallEachShard(l.ctx, func(ctx context.Context, source model.ShardID) error {
		delivered, err := router.Call(ctx, l.service.router, listFeedDeliveriesMethod, &feedDeliveriesCall{Shard: source, FeedShard: l.shard.id})
		if err != nil {
			return err
		}
		return l.replica.ViewCatalog(func(c *catalog.Catalog) error {
			if slices.ContainsFunc(delivered.Cursors, func(cursor model.FeedCursor) bool {
				return cursor.Epoch >= firstEpoch && cursor.Epoch != model.GetRecoveryEpoch(l.term) && !c.HasKeptFeedsUntil(cursor)
			}) {
				hasGap.Store(true)
			}
			return nil
		})
	})
	return hasGap.Load(), err
}

func (l leader) listFeedDeliveries(ctx context.Context, call *feedDeliveriesCall) (*feedDeliveriesResponse, error) {
	response := new(feedDeliveriesResponse)
	if current := l.shard.outbox.Load(); current != nil { // A trim moves the cursor to the catalog, so that is read last.
		if cursor, found := current.getUnrecordedDelivery(call.FeedShard); found {
			response.Cursors = append(response.Cursors, cursor)
		}
	}
	return response, l.viewConfirmedCatalog(ctx, func(c *catalog.Catalog) error {
		response.Cursors = append(response.Cursors, c.ListFeedDeliveries(call.FeedShard)...)
		return nil
	})
}

// recordFirstFeedDelivery makes catalog.HasFeedDeliveries true before a stream hands out cursors.
func (l leader) recordFirstFeedDelivery() error {
	isRecorded, err := replica.QueryCatalog(l.replica, (*catalog.Catalog).HasFeedDeliveries)
	if isRecorded {
		return err
	}
	_, proposalErr := l.propose(&catalog.Command{FeedDeliveries: []catalog.FeedDelivery{{Shard: l.shard.id, Cursor: model.FeedCursor{Epoch: model.GetRecoveryEpoch(l.term)}}}})
	return cmp.Or(err, proposalErr)
}
