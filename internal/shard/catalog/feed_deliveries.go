package catalog

import "gitfleet/internal/model"

// No replica can tell whether a recovery has dropped events of its feeds, but the senders can. From cluster version 4
// each shard stores the last position that a feed shard has acknowledged to it in each epoch, and a feed shard
// stores the position at which each of its epochs ended. See journal/bugs/feed-cursor-after-removal.md.

func (c *Catalog) recordFeedDeliveries(deliveries []FeedDelivery) {
	for _, delivery := range deliveries {
		key := appendNumber(appendNumber(feedDeliveryTable, uint64(delivery.Shard)), uint64(delivery.Cursor.Epoch))
		if stored := getRow[numberRow](&c.overlay, key); stored == nil || uint64(*stored) < delivery.Cursor.Position {
			c.putRow(key, new(numberRow(delivery.Cursor.Position)))
		}
	}
}

// ListFeedDeliveries returns the last cursor that feedShard has acknowledged to this shard in each of its epochs.
func (c *Catalog) ListFeedDeliveries(feedShard model.ShardID) (cursors []model.FeedCursor) {
	for epoch, position := range scanRows[numberRow](&c.overlay, appendNumber(feedDeliveryTable, uint64(feedShard)), "") {
		cursors = append(cursors, model.FeedCursor{Epoch: model.RecoveryEpoch(parseNumber(epoch)), Position: uint64(*position)})
	}
	return cursors
}

// HasFeedDeliveries reports whether the shard has stored any delivery. Its log has then reached
// cluster version 4, so the senders record the delivery of every event that its feeds add later.
func (c *Catalog) HasFeedDeliveries() bool {
	_, first := findFirstRow[numberRow](&c.overlay, feedDeliveryTable, "")
	return first != nil
}

// recordFeedEpochEnd precedes a change of the recovery epoch.
func (c *Catalog) recordFeedEpochEnd() {
	if c.HasFeedDeliveries() {
		c.putRow(appendNumber(feedEpochEndTable, uint64(c.recovery.Epoch)), new(numberRow(c.getFeedPositions().Last)))
	}
}

// HasKeptFeedsUntil reports whether cursor.Epoch has ended, and the feeds are known to have kept its events up to cursor.
func (c *Catalog) HasKeptFeedsUntil(cursor model.FeedCursor) bool {
	end := getRow[numberRow](&c.overlay, appendNumber(feedEpochEndTable, uint64(cursor.Epoch)))
	return end != nil && cursor.Position <= uint64(*end)
}
