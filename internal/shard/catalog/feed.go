package catalog

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

//go:generate go tool msgp -io=false -tests=false -unexported

// Without Command.FeedLimits, a feed keeps its events for feedRetention, and only the newest maxFeedBytes of them.
const (
	feedRetention = 24 * time.Hour
	maxFeedBytes  = 256 << 20
	// Expiry times are multiples of feedExpiryStep, so that few Expire commands remove many rows.
	feedExpiryStep = time.Minute
	// feedShrinkBytes is how much more a command removes from a feed than it adds, after the limit was lowered.
	feedShrinkBytes = 4 << 20
	// maxUnsavedFeedBytes of new rows request a checkpoint, which frees their memory.
	maxUnsavedFeedBytes = 32 << 20
)

// Origin orders the events of the shard of their repositories. Index is that of addToOutbox.
type Origin struct {
	Epoch model.RecoveryEpoch `msg:"e,omitempty"`
	Index uint64              `msg:"i"`
}

// OutboxEvent is an event on its way to its namespace's feed.
type OutboxEvent struct {
	Origin Origin          `msg:"o"`
	Event  model.FeedEvent `msg:"e"`
}

// feedRow holds the events that one command added to one feed. They have consecutive positions,
// and the row's key has the last.
type feedRow struct {
	Events    []model.FeedEvent `msg:"e"`
	SizeBytes int64             `msg:"z"`
	ExpiresAt int64             `msg:"x"`
	// Encoded replaces Events from cluster version 5. No ref update is among its last TrailingLifecycleCount events.
	Encoded                []byte `msg:"d,omitempty"`
	EncodedCount           uint64 `msg:"n,omitempty"`
	TrailingLifecycleCount uint64 `msg:"l,omitempty"`
}

// feedSummary describes a feed that has rows or, from cluster version 4, has had some.
type feedSummary struct {
	// Floor is at least the position of each ref update that was removed from the feed, and LifecycleFloor that of each other event.
	Floor          uint64 `msg:"f"`
	LifecycleFloor uint64 `msg:"l,omitempty"`
	SizeBytes      int64  `msg:"z"`
}

// feedPositions is common to the feeds of a shard.
type feedPositions struct {
	Last uint64 `msg:"l"`
	// Floor is that of every feed without a feedSummary.
	Floor uint64 `msg:"f"`
}

func makeFeedPrefix(namespace string) string { return feedTable + namespace + "/" }

func (c *Catalog) getFeedPositions() feedPositions {
	return *cmp.Or(getRow[feedPositions](&c.overlay, feedPositionsKey), new(feedPositions))
}

func (c *Catalog) getFeedSummary(namespace string) feedSummary {
	if summary := getRow[feedSummary](&c.overlay, feedSummaryTable+namespace); summary != nil {
		return *summary
	}
	return feedSummary{Floor: c.getFeedPositions().Floor}
}

func (c *Catalog) appendToFeeds(command *Command) {
	limits := cmp.Or(command.FeedLimits, &FeedLimits{Retention: feedRetention, MaxBytes: maxFeedBytes})
	expiresAt := time.UnixMilli(command.Time).Add(limits.Retention).Add(feedExpiryStep).Truncate(feedExpiryStep).UnixMilli()
	rows := map[string]*feedRow{}
	for _, sent := range command.AppendEvents {
		if !c.advanceOrigin(sent) {
			continue
		}
		namespace := model.GetNamespace(sent.Event.Name)
		if rows[namespace] == nil {
			rows[namespace] = &feedRow{ExpiresAt: expiresAt}
		}
		rows[namespace].addEvent(&sent.Event, c.version)
	}
	for _, namespace := range slices.Sorted(maps.Keys(rows)) {
		c.addFeedRow(namespace, rows[namespace], limits.MaxBytes)
	}
}

// advanceOrigin reports whether event is new. Every leader of a shard sends its events in log order,
// from one that is not after the first missing one, so the last origin of an epoch identifies all its repetitions.
// The row of a shard has its highest epoch. A recreated shard can have any lower one but 0, so from cluster
// version 4 each of those has a row too.
func (c *Catalog) advanceOrigin(event *OutboxEvent) bool {
	key, origin := appendNumber(feedOriginTable, uint64(event.Event.Repo.Shard())), event.Origin
	last := getRow[Origin](&c.overlay, key)
	if c.version >= model.ClusterVersion4 && last != nil && last.Epoch != 0 && origin.Epoch != 0 {
		if origin.Epoch > last.Epoch {
			c.putRow(appendNumber(key, uint64(last.Epoch)), last)
		} else if origin.Epoch < last.Epoch {
			key = appendNumber(key, uint64(origin.Epoch))
			last = getRow[Origin](&c.overlay, key)
		}
	}
	if last != nil && cmp.Or(cmp.Compare(origin.Epoch, last.Epoch), cmp.Compare(origin.Index, last.Index)) <= 0 {
		return false
	}
	c.putRow(key, &origin)
	return true
}

// GetHighestOriginEpoch returns the highest epoch among the events of source that this shard's feeds have stored.
func (c *Catalog) GetHighestOriginEpoch(source model.ShardID) model.RecoveryEpoch {
	return cmp.Or(getRow[Origin](&c.overlay, appendNumber(feedOriginTable, uint64(source))), new(Origin)).Epoch
}

func (c *Catalog) addFeedRow(namespace string, row *feedRow, maxBytes int64) {
	positions, summary, prefix := c.getFeedPositions(), c.getFeedSummary(namespace), makeFeedPrefix(namespace)
	positions.Last += row.countEvents()
	summary.SizeBytes += row.SizeBytes
	key := appendNumber(prefix, positions.Last)
	c.putRow(feedPositionsKey, &positions)
	c.putRow(feedSummaryTable+namespace, &summary)
	c.insertRow(key, row)
	c.scheduleExpiry(row.ExpiresAt, key)
	c.unsavedFeedBytes += row.SizeBytes
	c.needsCheckpoint = c.needsCheckpoint || c.unsavedFeedBytes >= maxUnsavedFeedBytes
	// The new row stays, so that a reader at the end of the feed never misses it.
	maxBytes = max(maxBytes, row.SizeBytes, summary.SizeBytes-row.SizeBytes-feedShrinkBytes)
	for c.getFeedSummary(namespace).SizeBytes > maxBytes {
		suffix, oldest := findFirstRow[feedRow](&c.overlay, prefix, "")
		c.removeFeedRow(prefix+suffix, oldest)
	}
}

func (c *Catalog) removeFeedRow(key string, row *feedRow) {
	namespace, suffix, _ := strings.Cut(key[len(feedTable):], "/")
	lastPosition, summary := parseNumber(suffix), c.getFeedSummary(namespace)
	c.removeRow(key)
	c.cancelExpiry(row.ExpiresAt, key)
	if row.TrailingLifecycleCount < row.countEvents() {
		summary.Floor = max(summary.Floor, lastPosition-row.TrailingLifecycleCount)
	}
	if row.TrailingLifecycleCount > 0 {
		summary.LifecycleFloor = max(summary.LifecycleFloor, lastPosition)
	}
	summary.SizeBytes -= row.SizeBytes
	// The common Floor also rises with other feeds, which would invalidate the last cursor of this one.
	if summary.SizeBytes > 0 || c.version >= model.ClusterVersion4 {
		c.putRow(feedSummaryTable+namespace, &summary)
		return
	}
	positions := c.getFeedPositions()
	positions.Floor = max(positions.Floor, summary.Floor)
	c.putRow(feedPositionsKey, &positions)
	c.removeRow(feedSummaryTable + namespace)
}

// GetFeedBounds returns the oldest and the newest valid cursor of a namespace's feed.
func (c *Catalog) GetFeedBounds(namespace string) (oldest, newest model.FeedCursor) {
	epoch, summary := c.recovery.Epoch, c.getFeedSummary(namespace)
	return model.FeedCursor{Epoch: epoch, Position: max(summary.Floor, summary.LifecycleFloor)}, model.FeedCursor{Epoch: epoch, Position: c.getFeedPositions().Last}
}

// CheckFeedCursor fails unless the feed has every event after cursor that has a type of filter.
func (c *Catalog) CheckFeedCursor(namespace string, cursor model.FeedCursor, filter model.FeedFilter) error {
	const remedy = "follow the feed without a cursor, and list the repositories to find earlier pushes"
	switch oldest, newest := c.GetFeedBounds(namespace); {
	case cursor.Epoch != newest.Epoch:
		return status.Errorf(status.Conflict, "a recovery of the feed's shard may have dropped events after the cursor; %s", remedy)
	case cursor.Position > newest.Position:
		return status.Errorf(status.Invalid, "the cursor is not one of the feed of namespace %s", namespace)
	case cursor.Position < oldest.Position && (filter.ToggledTypes != 0 || cursor.Position < c.getFeedSummary(namespace).Floor):
		return status.Errorf(status.Invalid, "the cursor has expired; %s", remedy)
	}
	return nil
}
