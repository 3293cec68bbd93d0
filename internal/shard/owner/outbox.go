package owner

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"gitfleet/internal/cluster/router"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/replica"
	"gitfleet/internal/support/status"
	"gitfleet/internal/support/wait"
)

// outboxPageSize bounds the events that one round queues, and that one log entry removes.
const outboxPageSize = 1024

// outbox is the progress of one leader, in one term, in forwarding its shard's events to their feeds.
// The next leader starts again at the oldest event that was not trimmed; a feed ignores repetitions.
type outbox struct {
	leader    leader
	trimmedAt time.Time

	mutex            sync.Mutex
	queuedIndex      uint64
	deliveredIndexes []uint64
	// unrecordedDeliveries has the last cursor of each feed shard that acknowledged events of deliveredIndexes.
	unrecordedDeliveries map[model.ShardID]model.FeedCursor
	// isTrimRequested is set if a feed shard may refuse events until unrecordedDeliveries is in the log.
	isTrimRequested bool
}

// runOutbox queues what earlier leaders have left, and trims the outbox.
func (s *shard) runOutbox() {
	s.runLeaderLoop("outbox", s.observer.outboxSignal, func(l leader) (time.Duration, error) {
		current := s.outbox.Load()
		if current == nil || current.leader.term != l.term {
			current = &outbox{leader: l, trimmedAt: time.Now(), unrecordedDeliveries: map[model.ShardID]model.FeedCursor{}}
			s.outbox.Store(current)
		}
		queuedCount, queueErr := current.queueEvents()
		trimmedCount, trimErr := current.trimDelivered()
		if max(queuedCount, trimmedCount) == outboxPageSize {
			return 0, trimErr
		}
		return maintenanceInterval, errors.Join(queueErr, trimErr)
	})
}

// forwardNewEvents follows the proposal of a push. It usually wakes no goroutine, which would cost more than the rest of the feed.
func (l leader) forwardNewEvents() {
	if current := l.shard.outbox.Load(); current != nil && current.leader.term == l.term {
		queuedCount, err := current.queueEvents()
		if err == nil && queuedCount < outboxPageSize {
			return
		}
	}
	l.shard.observer.outboxSignal.Notify()
}

// queueEvents gives the forwarder the next page of the outbox.
func (o *outbox) queueEvents() (queuedCount int, err error) {
	service := o.leader.service
	shardCount := service.config.Directory.GetShardCount()
	if shardCount == 0 {
		return 0, errors.New("the node has no placement map yet")
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	events, err := replica.QueryCatalog(o.leader.replica, func(c *catalog.Catalog) []*catalog.OutboxEvent { return c.ListOutbox(o.queuedIndex, outboxPageSize) })
	for _, event := range events {
		namespace := model.GetNamespace(event.Event.Name)
		o.queuedIndex = event.Origin.Index
		service.forwarder.addEvent(model.FindFeedShard(namespace, shardCount), queuedEvent{outbox: o, index: o.queuedIndex})
	}
	return len(events), err
}

// trimDelivered waits for a full page or for maintenanceInterval, so that its entry is shared by many pushes.
func (o *outbox) trimDelivered() (trimmedCount int, err error) {
	o.mutex.Lock()
	indexes := o.deliveredIndexes[:min(len(o.deliveredIndexes), outboxPageSize)]
	if len(indexes) == 0 || len(indexes) < outboxPageSize && time.Since(o.trimmedAt) < maintenanceInterval && !o.isTrimRequested {
		o.mutex.Unlock()
		return 0, nil
	}
	command := &catalog.Command{TrimOutbox: indexes}
	for shard, cursor := range o.unrecordedDeliveries {
		command.FeedDeliveries = append(command.FeedDeliveries, catalog.FeedDelivery{Shard: shard, Cursor: cursor})
	}
	o.mutex.Unlock()
	if _, err := o.leader.propose(command); err != nil {
		return 0, err
	}
	o.trimmedAt = time.Now()
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.deliveredIndexes, o.isTrimRequested = o.deliveredIndexes[len(indexes):], false
	for _, recorded := range command.FeedDeliveries {
		if o.unrecordedDeliveries[recorded.Shard] == recorded.Cursor {
			delete(o.unrecordedDeliveries, recorded.Shard)
		}
	}
	return len(indexes), nil
}

func (o *outbox) getUnrecordedDelivery(feedShard model.ShardID) (cursor model.FeedCursor, found bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	cursor, found = o.unrecordedDeliveries[feedShard]
	return cursor, found
}

func (o *outbox) requestTrim() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.isTrimRequested = true
	o.leader.shard.observer.outboxSignal.Notify()
}

// queuedEvent only locates an event, so the queue of an unavailable feed takes little memory.
type queuedEvent struct {
	outbox *outbox
	index  uint64
}

// readEvent returns nil, for this and every later event of the outbox, once its leader's term has ended.
func (e queuedEvent) readEvent() *catalog.OutboxEvent {
	if e.outbox.leader.hasTermEnded() {
		return nil
	}
	event, _ := replica.QueryCatalog(e.outbox.leader.replica, func(c *catalog.Catalog) *catalog.OutboxEvent { return c.GetOutboxEvent(e.index) })
	return event
}

func (e queuedEvent) markDelivered(feedShard model.ShardID, cursor *model.FeedCursor) {
	e.outbox.mutex.Lock()
	defer e.outbox.mutex.Unlock()
	if cursor != nil {
		e.outbox.unrecordedDeliveries[feedShard] = *cursor
	}
	e.outbox.deliveredIndexes = append(e.outbox.deliveredIndexes, e.index)
	if len(e.outbox.deliveredIndexes) == outboxPageSize {
		e.outbox.leader.shard.observer.outboxSignal.Notify()
	}
}

// forwarder sends the events of all shards that a node leads, with one call at a time to each feed shard.
type forwarder struct {
	mutex sync.Mutex
	// queues has a key for each feed shard whose runQueue is running.
	queues map[model.ShardID][]queuedEvent
}

func (f *forwarder) addEvent(feedShard model.ShardID, event queuedEvent) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.queues == nil {
		f.queues = map[model.ShardID][]queuedEvent{}
	}
	if f.queues[feedShard] == nil {
		go f.runQueue(event.outbox.leader.service.router, feedShard)
	}
	f.queues[feedShard] = append(f.queues[feedShard], event)
}

// advanceQueue removes the first count events and returns the rest. If there are none, runQueue must end.
func (f *forwarder) advanceQueue(feedShard model.ShardID, count int) []queuedEvent {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.queues[feedShard] = f.queues[feedShard][count:]
	if len(f.queues[feedShard]) == 0 {
		delete(f.queues, feedShard)
	}
	return f.queues[feedShard]
}

func (f *forwarder) runQueue(r *router.Router, feedShard model.ShardID) {
	backoff := wait.Backoff{Initial: retryInterval, Max: maintenanceInterval}
	for queue := f.advanceQueue(feedShard, 0); len(queue) > 0; {
		count, err := sendEvents(r, feedShard, queue)
		if err == nil {
			backoff.Reset()
		} else {
			slog.Warn("cannot forward ref events to their namespace's feed", "feed_shard", feedShard, "event_count", len(queue), "error", err)
			backoff.Wait(queue[0].outbox.leader.ctx)
		}
		queue = f.advanceQueue(feedShard, count)
	}
}

// sendEvents returns the number of events at the start of queue that it has delivered or left to a later leader.
func sendEvents(r *router.Router, feedShard model.ShardID, queue []queuedEvent) (count int, err error) {
	call := &appendEventsCall{Shard: feedShard}
	var sent []queuedEvent
	var ctx context.Context
	for byteCount := 0; count < len(queue) && byteCount < feedBatchBytes; count++ {
		if event := queue[count].readEvent(); event != nil {
			call.Events = append(call.Events, event)
			sent = append(sent, queue[count])
			l := queue[count].outbox.leader
			sender := eventSender{Shard: l.shard.id, Epoch: model.GetRecoveryEpoch(l.term)}
			if sender.Epoch != 0 && !slices.Contains(call.Senders, sender) {
				call.Senders = append(call.Senders, sender)
			}
			if cursor, found := queue[count].outbox.getUnrecordedDelivery(feedShard); found && !slices.Contains(call.UnrecordedEpochs, cursor.Epoch) {
				call.UnrecordedEpochs = append(call.UnrecordedEpochs, cursor.Epoch)
			}
			ctx = l.ctx
			byteCount += event.Msgsize()
		}
	}
	if len(sent) == 0 {
		return count, nil
	}
	response, err := router.Call(ctx, r, appendEventsMethod, call)
	if status.GetCode(err) == status.Conflict {
		for _, event := range sent {
			event.outbox.requestTrim()
		}
	}
	if err != nil {
		return 0, err
	}
	for _, event := range sent {
		event.markDelivered(feedShard, response.Cursor)
	}
	return count, nil
}
