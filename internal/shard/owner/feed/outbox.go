package feed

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
	"gitfleet/internal/shard/owner/kernel"
	"gitfleet/internal/shard/replica"
	"gitfleet/internal/support/status"
	"gitfleet/internal/support/wait"
)

// OutboxPageSize bounds the events that one round queues, and that one log entry removes.
const OutboxPageSize = 1024

// Delivered events leave the outbox with a push or another command that may add events, at most once in
// minTrimInterval or half a page. Only a full page, or maxTrimInterval without such a command, costs an entry.
const (
	minTrimInterval = 10 * time.Second
	maxTrimInterval = 10 * time.Minute
)

// outbox is the progress of one leader, in one term, in forwarding its shard's events to their feeds.
// The next leader starts again at the oldest event that was not trimmed; a feed ignores repetitions.
type outbox struct {
	Leader Leader

	Mutex sync.Mutex
	// waitingSince is when the first of DeliveredIndexes was delivered.
	waitingSince     time.Time
	queuedIndex      uint64
	DeliveredIndexes []uint64
	// unrecordedDeliveries has the last cursor of each feed shard that acknowledged events of DeliveredIndexes.
	unrecordedDeliveries map[model.ShardID]model.FeedCursor
	// isTrimRequested is set if a feed shard may refuse events until unrecordedDeliveries is in the log.
	isTrimRequested bool
}

// startOutbox queues what earlier leaders have left, and trims the outbox.
func (s *shardState) startOutbox() {
	s.service.StartLeaderLoop(s.Shard, "outbox", &s.outboxSignal, func(l Leader) (time.Duration, error) {
		current := s.Outbox.Load()
		if current == nil || current.Leader.Term != l.Term {
			current = &outbox{Leader: l, unrecordedDeliveries: map[model.ShardID]model.FeedCursor{}}
			s.Outbox.Store(current)
		}
		queuedCount, queueErr := current.queueEvents()
		trimmedCount, trimErr := current.trimDelivered()
		if max(queuedCount, trimmedCount) == OutboxPageSize {
			return 0, trimErr
		}
		return l.GetIdleInterval(), errors.Join(queueErr, trimErr)
	})
}

// proposeWithEvents adds a due trim to command, and forwards its events. It usually wakes no goroutine, which
// would cost more than the rest of the feed.
func (l Leader) proposeWithEvents(command *catalog.Command) (catalog.Outcome, error) {
	current := l.State.Outbox.Load()
	if current == nil || current.Leader.Term != l.Term {
		defer l.State.outboxSignal.Notify()
		return l.CommitCommand(command)
	}
	hasTrim := current.beginTrim(command, OutboxPageSize/2, minTrimInterval)
	outcome, err := l.CommitCommand(command)
	if hasTrim {
		current.endTrim(command, err == nil)
	}
	if queuedCount, queueErr := current.queueEvents(); queueErr != nil || queuedCount == OutboxPageSize {
		l.State.outboxSignal.Notify()
	}
	return outcome, err
}

// queueEvents gives the forwarder the next page of the outbox.
func (o *outbox) queueEvents() (queuedCount int, err error) {
	service := o.Leader.service
	shardCount := service.Config.Directory.GetShardCount()
	if shardCount == 0 {
		return 0, errors.New("the node has no placement map yet")
	}
	o.Mutex.Lock()
	defer o.Mutex.Unlock()
	events, err := replica.QueryCatalog(o.Leader.Replica, func(c *catalog.Catalog) []*catalog.OutboxEvent { return c.ListOutbox(o.queuedIndex, OutboxPageSize) })
	for _, event := range events {
		namespace := model.GetNamespace(event.Event.Name)
		o.queuedIndex = event.Origin.Index
		service.forwarder.addEvent(model.FindFeedShard(namespace, shardCount), queuedEvent{outbox: o, index: o.queuedIndex})
	}
	return len(events), err
}

func (o *outbox) trimDelivered() (trimmedCount int, err error) {
	command := new(catalog.Command)
	if !o.beginTrim(command, OutboxPageSize, maxTrimInterval) {
		return 0, nil
	}
	if _, err = o.Leader.Propose(command); err == nil {
		trimmedCount = len(command.TrimOutbox)
	}
	o.endTrim(command, err == nil)
	return trimmedCount, err
}

// beginTrim moves a page of delivered events to command, if there are minCount or the first has waited for minAge.
func (o *outbox) beginTrim(command *catalog.Command, minCount int, minAge time.Duration) (hasBegun bool) {
	o.Mutex.Lock()
	defer o.Mutex.Unlock()
	count := min(len(o.DeliveredIndexes), OutboxPageSize)
	if count == 0 || count < minCount && time.Since(o.waitingSince) < minAge && !o.isTrimRequested {
		return false
	}
	command.TrimOutbox, o.DeliveredIndexes, o.isTrimRequested = o.DeliveredIndexes[:count:count], o.DeliveredIndexes[count:], false
	for shard, cursor := range o.unrecordedDeliveries {
		command.FeedDeliveries = append(command.FeedDeliveries, catalog.FeedDelivery{Shard: shard, Cursor: cursor})
	}
	return true
}

// endTrim removes what beginTrim has added from command, which its caller may propose again.
func (o *outbox) endTrim(command *catalog.Command, isApplied bool) {
	o.Mutex.Lock()
	defer o.Mutex.Unlock()
	if !isApplied {
		o.DeliveredIndexes = append(o.DeliveredIndexes, command.TrimOutbox...)
	}
	for _, recorded := range command.FeedDeliveries {
		if isApplied && o.unrecordedDeliveries[recorded.Shard] == recorded.Cursor {
			delete(o.unrecordedDeliveries, recorded.Shard)
		}
	}
	command.TrimOutbox, command.FeedDeliveries = nil, nil
}

func (o *outbox) getUnrecordedDelivery(feedShard model.ShardID) (cursor model.FeedCursor, found bool) {
	o.Mutex.Lock()
	defer o.Mutex.Unlock()
	cursor, found = o.unrecordedDeliveries[feedShard]
	return cursor, found
}

func (o *outbox) requestTrim() {
	o.Mutex.Lock()
	defer o.Mutex.Unlock()
	o.isTrimRequested = true
	o.Leader.State.outboxSignal.Notify()
}

// queuedEvent only locates an event, so the queue of an unavailable feed takes little memory.
type queuedEvent struct {
	outbox *outbox
	index  uint64
}

// readEvent returns nil, for this and every later event of the outbox, once its leader's term has ended.
func (e queuedEvent) readEvent() *catalog.OutboxEvent {
	if e.outbox.Leader.HasTermEnded() {
		return nil
	}
	event, _ := replica.QueryCatalog(e.outbox.Leader.Replica, func(c *catalog.Catalog) *catalog.OutboxEvent { return c.GetOutboxEvent(e.index) })
	return event
}

func (e queuedEvent) markDelivered(feedShard model.ShardID, cursor *model.FeedCursor) {
	e.outbox.Mutex.Lock()
	defer e.outbox.Mutex.Unlock()
	if cursor != nil {
		e.outbox.unrecordedDeliveries[feedShard] = *cursor
	}
	if len(e.outbox.DeliveredIndexes) == 0 {
		e.outbox.waitingSince = time.Now()
	}
	e.outbox.DeliveredIndexes = append(e.outbox.DeliveredIndexes, e.index)
	if len(e.outbox.DeliveredIndexes) == OutboxPageSize {
		e.outbox.Leader.State.outboxSignal.Notify()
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
		go f.runQueue(event.outbox.Leader.Router, feedShard)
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
	backoff := wait.Backoff{Initial: kernel.RetryInterval, Max: kernel.MaintenanceInterval}
	for queue := f.advanceQueue(feedShard, 0); len(queue) > 0; {
		count, err := sendEvents(r, feedShard, queue)
		if err == nil {
			backoff.Reset()
		} else {
			slog.Warn("cannot forward ref events to their namespace's feed", "feed_shard", feedShard, "event_count", len(queue), "error", err)
			backoff.Wait(queue[0].outbox.Leader.Context)
		}
		queue = f.advanceQueue(feedShard, count)
	}
}

// sendEvents returns the number of events at the start of queue that it has delivered or left to a later leader.
func sendEvents(r *router.Router, feedShard model.ShardID, queue []queuedEvent) (count int, err error) {
	call := &AppendEventsCall{Shard: feedShard}
	var sent []queuedEvent
	var ctx context.Context
	for byteCount := 0; count < len(queue) && byteCount < feedBatchBytes; count++ {
		if event := queue[count].readEvent(); event != nil {
			call.Events = append(call.Events, event)
			sent = append(sent, queue[count])
			l := queue[count].outbox.Leader
			sender := EventSender{Shard: l.ShardID, Epoch: model.GetRecoveryEpoch(l.Term)}
			if sender.Epoch != 0 && !slices.Contains(call.Senders, sender) {
				call.Senders = append(call.Senders, sender)
			}
			if cursor, found := queue[count].outbox.getUnrecordedDelivery(feedShard); found && !slices.Contains(call.UnrecordedEpochs, cursor.Epoch) {
				call.UnrecordedEpochs = append(call.UnrecordedEpochs, cursor.Epoch)
			}
			ctx = l.Context
			byteCount += event.Msgsize()
		}
	}
	if len(sent) == 0 {
		return count, nil
	}
	response, err := router.Call(ctx, r, AppendEventsMethod, call)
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
