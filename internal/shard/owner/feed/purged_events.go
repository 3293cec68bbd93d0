package feed

import (
	"cmp"
	"context"
	"math"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/replica"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
)

// A purge removes the database that has a repository's events. Each event is also in the shard's outbox
// or, once it has left that, in the feed of its namespace. An open stream reads the remaining ones there.

// InitialFeedSuffixLength is the number of positions that the first pass of searchFeed covers.
const InitialFeedSuffixLength = 1024

// EventCollector selects, from events in feed order, one page that continues search.AfterSeq without a gap.
// It advances search.AfterSeq to the last of events.
type EventCollector struct {
	Search    shardapi.EventSearch
	Events    []model.RefEvent
	byteCount int
	// partial has the first partCount parts of the next event.
	partial   model.RefEvent
	partCount uint32
}

func (e *EventCollector) isFull() bool { return e.byteCount >= feedBatchBytes }

func (e *EventCollector) VisitEvent(stored *model.FeedEvent) error {
	if stored.Repo != e.Search.Repo || stored.Type != model.RefUpdateEvent || e.isFull() {
		return nil
	}
	var event model.RefEvent
	if _, err := event.UnmarshalMsg(stored.Data); err != nil {
		return err
	}
	isNext := event.Seq > e.Search.AfterSeq && event.Seq <= e.Search.AfterSeq+stored.EventlessCount+1
	isDropped := stored.Epoch != e.Search.Epochs.FindEpoch(event.Seq)
	if !isNext || isDropped || stored.PartIndex != 0 && stored.PartIndex != e.partCount {
		return nil
	}
	if stored.PartIndex != 0 {
		event.Updates, event.Attributions = append(e.partial.Updates, event.Updates...), append(e.partial.Attributions, event.Attributions...)
	}
	if e.partial, e.partCount = event, stored.PartIndex+1; stored.PartIndex == stored.LastPartIndex {
		e.Events, e.Search.AfterSeq, e.partCount = append(e.Events, event), event.Seq, 0
		e.byteCount += event.Msgsize()
	}
	return nil
}

// readPurgedEvents answers a call whose read of the repository has failed with readErr. It returns
// readErr unless the repository was purged.
func (l Leader) readPurgedEvents(ctx context.Context, call *shardapi.EventsCall, readErr error) (*actorapi.EventsResponse, error) {
	target := &call.Target
	tombstone, err := replica.QueryCatalog(l.Replica, func(c *catalog.Catalog) *catalog.Tombstone { return c.GetTombstone(target.ID) })
	if err != nil {
		return nil, err
	}
	if tombstone == nil || tombstone.Name != target.Name || !target.TokenRepo.IsZero() && target.TokenRepo != target.ID {
		return nil, readErr
	}
	// NotFound implies that the token is still valid.
	if _, err := l.GetRepository(ctx, target); status.GetCode(err) != status.NotFound || tombstone.LastEventSeq <= call.AfterSeq {
		return nil, cmp.Or(err, readErr)
	}
	search := &shardapi.EventSearch{Repo: target.ID, Epochs: tombstone.Epochs, AfterSeq: call.AfterSeq}
	events, err := l.searchOutbox(search)
	if err != nil {
		return nil, err
	}
	if len(events) == 0 {
		filter := model.FeedFilter{PartitionIndex: model.ComputePartitionKey(target.Name) % math.MaxUint32, PartitionCount: math.MaxUint32}
		page, err := l.Router.ReadFeed(ctx, &shardapi.FeedCall{Namespace: model.GetNamespace(target.Name), Search: search, Filter: filter})
		if err != nil {
			return nil, err
		}
		events = page.SearchResults
	}
	if len(events) == 0 {
		return nil, status.Errorf(status.Invalid, "repository %s was purged, and the events after the cursor are no longer retained", target.Name)
	}
	return &actorapi.EventsResponse{Events: events, LastSeq: events[len(events)-1].Seq, Epochs: tombstone.Epochs}, nil
}

func (l Leader) searchOutbox(search *shardapi.EventSearch) ([]model.RefEvent, error) {
	collector := &EventCollector{Search: *search}
	for afterIndex := uint64(0); ; {
		events, err := replica.QueryCatalog(l.Replica, func(c *catalog.Catalog) []*catalog.OutboxEvent { return c.ListOutbox(afterIndex, OutboxPageSize) })
		for _, event := range events {
			afterIndex = event.Origin.Index
			err = cmp.Or(err, collector.VisitEvent(&event.Event))
		}
		if err != nil || len(events) < OutboxPageSize || collector.isFull() {
			return collector.Events, err
		}
	}
}

// searchFeed scans suffixes of the feed of doubling length, because the next event is usually recent.
func (l Leader) searchFeed(ctx context.Context, call *shardapi.FeedCall) (*shardapi.FeedPage, error) {
	var oldest, newest model.FeedCursor
	err := l.ViewConfirmedCatalog(ctx, func(c *catalog.Catalog) error {
		oldest, newest = c.GetFeedBounds(call.Namespace)
		return nil
	})
	if err != nil {
		return nil, err
	}
	collector, feedLength := &EventCollector{Search: *call.Search}, newest.Position-oldest.Position
	for suffixLength := uint64(InitialFeedSuffixLength); ; suffixLength *= 2 {
		err := l.scanFeed(ctx, call, collector, newest.Position-min(suffixLength, feedLength), newest.Position)
		if err != nil || len(collector.Events) > 0 || suffixLength >= feedLength {
			return &shardapi.FeedPage{SearchResults: collector.Events}, err
		}
	}
}

// scanFeed passes the events after afterPosition to collector, until that is full or has visited lastPosition.
func (l Leader) scanFeed(ctx context.Context, call *shardapi.FeedCall, collector *EventCollector, afterPosition, lastPosition uint64) error {
	for afterPosition < lastPosition && !collector.isFull() {
		page, err := replica.QueryCatalog(l.Replica, func(c *catalog.Catalog) catalog.FeedPage {
			return c.ReadFeedPage(call.Namespace, afterPosition, call.Filter, feedBatchBytes)
		})
		for _, event := range page.Events {
			err = cmp.Or(err, collector.VisitEvent(event))
		}
		if err := cmp.Or(err, chargeScan(ctx, call.Namespace, &page)); err != nil || !page.HasMore {
			return err
		}
		afterPosition = page.End.Position
	}
	return nil
}
