package feed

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

// TranslateFeedCursor returns cursor in the current epoch if no recovery has dropped an event before or after it.
// Otherwise it returns cursor, which catalog.CheckFeedCursor refuses.
func (l Leader) TranslateFeedCursor(cursor model.FeedCursor) (model.FeedCursor, error) {
	epoch := model.GetRecoveryEpoch(l.Term)
	if cursor.Epoch == epoch {
		return cursor, nil
	}
	if isKept, err := replica.QueryCatalog(l.Replica, func(c *catalog.Catalog) bool { return c.HasKeptFeedsUntil(cursor) }); !isKept {
		return cursor, err
	}
	feeds, key := &l.State.Feeds, fmt.Sprint(cursor.Epoch, epoch)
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
func (l Leader) findFeedGap(firstEpoch model.RecoveryEpoch) (bool, error) {
	var hasGap atomic.Bool
	err := l.Router.CallEachShard(l.Context, func(ctx context.Context, source model.ShardID) error {
		delivered, err := router.Call(ctx, l.Router, listFeedDeliveriesMethod, &feedDeliveriesCall{Shard: source, FeedShard: l.ShardID})
		if err != nil {
			return err
		}
		return l.Replica.ViewCatalog(func(c *catalog.Catalog) error {
			if slices.ContainsFunc(delivered.Cursors, func(cursor model.FeedCursor) bool {
				return cursor.Epoch >= firstEpoch && cursor.Epoch != model.GetRecoveryEpoch(l.Term) && !c.HasKeptFeedsUntil(cursor)
			}) {
				hasGap.Store(true)
			}
			return nil
		})
	})
	return hasGap.Load(), err
}

func (l Leader) listFeedDeliveries(ctx context.Context, call *feedDeliveriesCall) (*feedDeliveriesResponse, error) {
	response := new(feedDeliveriesResponse)
	if current := l.State.Outbox.Load(); current != nil { // A trim moves the cursor to the catalog, so that is read last.
		if cursor, found := current.getUnrecordedDelivery(call.FeedShard); found {
			response.Cursors = append(response.Cursors, cursor)
		}
	}
	return response, l.ViewConfirmedCatalog(ctx, func(c *catalog.Catalog) error {
		response.Cursors = append(response.Cursors, c.ListFeedDeliveries(call.FeedShard)...)
		return nil
	})
}

// RecordFirstFeedDelivery makes catalog.HasFeedDeliveries true before a stream hands out cursors.
func (l Leader) RecordFirstFeedDelivery() error {
	isRecorded, err := replica.QueryCatalog(l.Replica, (*catalog.Catalog).HasFeedDeliveries)
	if isRecorded {
		return err
	}
	_, proposalErr := l.Propose(&catalog.Command{FeedDeliveries: []catalog.FeedDelivery{{Shard: l.ShardID, Cursor: model.FeedCursor{Epoch: model.GetRecoveryEpoch(l.Term)}}}})
	return cmp.Or(err, proposalErr)
}
