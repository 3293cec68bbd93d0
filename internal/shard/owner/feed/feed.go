package feed

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"gitfleet/internal/limiter"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/owner/kernel"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/scheduler"
	"gitfleet/internal/support/status"
	"gitfleet/internal/support/wait"
)

// The leader of a feed shard holds the forwarders' calls and commits them in one entry. A forwarder
// has one call at a time, so the delay also sets the rate of calls. See journal/design/namespace-feed.md.
const (
	followedFeedDelay   = 25 * time.Millisecond
	unfollowedFeedDelay = 5 * time.Second
	// A small call lasts callInterval for each call that is being held, up to maxCallDuration. So 1,000
	// senders make 4,000 calls a second, however early full entries end the delay.
	callInterval    = 250 * time.Microsecond
	maxCallDuration = 250 * time.Millisecond
	// feedBatchBytes ends a call, an entry's delay and a page.
	feedBatchBytes  = 256 << 10
	feedWaitTimeout = 5 * time.Second
	// feedStartDelay lets the events of earlier pushes arrive, so that a stream without a cursor can skip them.
	feedStartDelay = 200 * time.Millisecond
)

// feedBuffer holds the events that wait for the next entry of a feed shard, and the readers that wait for it.
type feedBuffer struct {
	mutex      sync.Mutex
	pending    *feedBatch
	lastReadAt time.Time
	// changed is closed by wakeReaders. It is nil if no reader waits.
	changed chan struct{}
	// senderEpochs has the highest epoch of each EventSender, whose events may be uncommitted.
	senderEpochs map[model.ShardID]model.RecoveryEpoch
	// gapResults maps a cursor's epoch and the current one to the result of findFeedGap.
	gapResults    sync.Map
	gapSearches   singleflight.Group
	heldCallCount atomic.Int64
}

type feedBatch struct {
	events    []*catalog.OutboxEvent
	byteCount int
	flush     wait.Signal
	// done is closed once err is final.
	done chan struct{}
	err  error
}

// addEvents returns the batch that commit will be called with.
func (b *feedBuffer) addEvents(ctx context.Context, call *AppendEventsCall, commit func([]*catalog.OutboxEvent) error) *feedBatch {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.pending == nil {
		delay := unfollowedFeedDelay
		if time.Since(b.lastReadAt) < 2*feedWaitTimeout {
			delay = followedFeedDelay
		}
		b.pending = &feedBatch{flush: wait.NewSignal(), done: make(chan struct{})}
		go b.commitAfterDelay(ctx, b.pending, delay, commit)
	}
	batch := b.pending
	batch.events = append(batch.events, call.Events...)
	batch.byteCount += call.Msgsize()
	if batch.byteCount >= feedBatchBytes {
		b.pending = nil
		batch.flush.Notify()
	}
	return batch
}

func (b *feedBuffer) commitAfterDelay(ctx context.Context, batch *feedBatch, delay time.Duration, commit func([]*catalog.OutboxEvent) error) {
	defer close(batch.done)
	batch.flush.WaitWithTimeout(ctx, delay)
	b.mutex.Lock()
	if b.pending == batch {
		b.pending = nil
	}
	b.mutex.Unlock()
	batch.err = commit(batch.events)
	b.wakeReaders()
}

// RegisterReader ends the long delay of a feed that had no reader, and returns a signal of the next change.
func (b *feedBuffer) RegisterReader() wait.Signal {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.pending != nil && time.Since(b.lastReadAt) >= 2*feedWaitTimeout {
		b.pending.flush.Notify()
	}
	b.lastReadAt = time.Now()
	if b.changed == nil {
		b.changed = make(chan struct{})
	}
	return b.changed
}

func (b *feedBuffer) wakeReaders() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.changed != nil {
		close(b.changed)
		b.changed = nil
	}
}

// endWaits lets held calls and readers find a new leader without delay.
func (b *feedBuffer) endWaits() {
	b.wakeReaders()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.pending != nil {
		b.pending.flush.Notify()
	}
}

func (l Leader) appendEvents(ctx context.Context, call *AppendEventsCall) (*appendEventsResponse, error) {
	// After newer events, the feed would take the dropped ones that a sender's next leader repeats for duplicates.
	if slices.ContainsFunc(call.UnrecordedEpochs, func(epoch model.RecoveryEpoch) bool { return epoch != model.GetRecoveryEpoch(l.Term) }) {
		return nil, status.Errorf(status.Conflict, "a sender has not recorded its deliveries to another epoch of shard %d", l.ShardID)
	}
	for _, sender := range call.Senders {
		if err := l.checkEventSender(ctx, sender); err != nil {
			return nil, err
		}
	}
	feeds := &l.State.Feeds
	releaseTime := time.Now().Add(min(time.Duration(feeds.heldCallCount.Add(1))*callInterval, maxCallDuration))
	defer feeds.heldCallCount.Add(-1)
	batch := feeds.addEvents(l.Context, call, l.commitEvents)
	<-batch.done
	if batch.err != nil {
		return nil, batch.err
	}
	if remaining := time.Until(releaseTime); remaining > 0 && call.Msgsize() < feedBatchBytes/2 {
		wait.Sleep(ctx, remaining)
	}
	response := &appendEventsResponse{Cursor: new(model.FeedCursor)}
	return response, l.Replica.ViewCatalog(func(c *catalog.Catalog) error {
		_, *response.Cursor = c.GetFeedBounds("")
		return nil
	})
}

func (l Leader) commitEvents(events []*catalog.OutboxEvent) error {
	command := &catalog.Command{AppendEvents: events}
	if l.Config.FeedLimits != (catalog.FeedLimits{}) {
		command.FeedLimits = &l.Config.FeedLimits
	}
	_, err := l.Propose(command)
	return err
}

func (l Leader) readFeed(ctx context.Context, call *shardapi.FeedCall) (*shardapi.FeedPage, error) {
	if call.Search != nil {
		return l.searchFeed(ctx, call)
	}
	if call.Start == 0 || call.Start == shardapi.StartAtCursor {
		cursor, err := l.TranslateFeedCursor(call.Cursor)
		if err != nil {
			return nil, err
		}
		call = new(*call)
		call.Cursor = cursor
	}
	if call.Start != 0 {
		_ = l.RecordFirstFeedDelivery() // Without it, a recovery invalidates the stream's cursors.
		return l.startFeed(ctx, call)
	}
	for deadline := time.Now().Add(feedWaitTimeout); ; {
		changed := l.State.Feeds.RegisterReader()
		page, err := l.readFeedPage(ctx, call)
		if err != nil {
			return nil, err
		}
		if len(page.Events) > 0 || time.Now().After(deadline) || !page.HasMore && !changed.WaitWithTimeout(ctx, time.Until(deadline)) {
			return &shardapi.FeedPage{Events: page.Events, Positions: page.Positions, Next: page.End}, nil
		}
		call.Cursor = page.End
	}
}

func (l Leader) readFeedPage(ctx context.Context, call *shardapi.FeedCall) (page catalog.FeedPage, err error) {
	err = l.ViewConfirmedCatalog(ctx, func(c *catalog.Catalog) error {
		if err := cmp.Or(kernel.CheckTokenAndFamily(c, call.Token, call.TokenFamily), c.CheckFeedCursor(call.Namespace, call.Cursor, call.Filter)); err != nil {
			return err
		}
		page = c.ReadFeedPage(call.Namespace, call.Cursor.Position, call.Filter, feedBatchBytes)
		return nil
	})
	if err != nil {
		return page, err
	}
	return page, chargeScan(ctx, call.Namespace, &page)
}

// chargeScan charges a reader that is behind for the rows that it skips. Its gateway charges the events that it gets.
func chargeScan(ctx context.Context, namespace string, page *catalog.FeedPage) error {
	cost := limiter.EstimateStreamCost(page.ScannedBytes)
	if !page.HasMore || limiter.IsWithinQuantum(cost) {
		return nil
	}
	return limiter.Get().WaitForCPU(ctx, scheduler.NewKey(namespace+"/"), cost)
}

// startFeed returns the first cursor of a stream as Next. For StartAtOldest it adds the events after that cursor,
// which a full feed may remove before the next call. For StartNow it skips only events that were committed
// before it returns, so a wrong clock cannot hide a push that follows the start of the stream.
func (l Leader) startFeed(ctx context.Context, call *shardapi.FeedCall) (*shardapi.FeedPage, error) {
	start, err := l.ReadClock()
	if err != nil {
		return nil, err
	}
	page := &shardapi.FeedPage{Next: call.Cursor}
	l.State.Feeds.RegisterReader()
	err = l.ViewConfirmedCatalog(ctx, func(c *catalog.Catalog) error {
		switch oldest, newest := c.GetFeedBounds(call.Namespace); call.Start {
		case shardapi.StartAtOldest:
			first := c.ReadFeedPage(call.Namespace, oldest.Position, call.Filter, feedBatchBytes)
			page.Next, page.Events, page.Positions, page.FirstPageEnd = oldest, first.Events, first.Positions, first.End.Position
		case shardapi.StartNow:
			page.Next = newest
		}
		return cmp.Or(kernel.CheckTokenAndFamily(c, call.Token, call.TokenFamily), c.CheckFeedCursor(call.Namespace, page.Next, call.Filter))
	})
	if err != nil || call.Start != shardapi.StartNow {
		return page, err
	}
	wait.Sleep(ctx, feedStartDelay)
	return page, l.Replica.ViewCatalog(func(c *catalog.Catalog) error {
		for position, event := range c.ListFeed(call.Namespace, page.Next.Position) {
			if event.Time > start.Latest {
				break
			}
			page.Next.Position = position
		}
		return nil
	})
}
