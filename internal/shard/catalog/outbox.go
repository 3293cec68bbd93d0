package catalog

import (
	"cmp"
	"slices"

	"gitfleet/internal/model"
)

// The entry that commits a push, a creation or a deletion also adds its event to the shard's outbox. The leader forwards the
// outbox to the shards that store the feeds (feed.go), and then removes what they have acknowledged.
// So an event is durable in one shard or both at every moment. See journal/design/namespace-feed.md.

// maxOutboxTail bounds the work of one command on the tail.
const maxOutboxTail = 2048

// outboxTail holds the newest events of the outbox. Most are removed before a checkpoint, so they never cost a row.
type outboxTail struct {
	// events is in log order. The index of each exceeds startIndex, and that of no row of outboxTable does.
	events []*OutboxEvent
	// No event so far has an index above lastIndex.
	startIndex, lastIndex uint64
}

func (c *Catalog) loadOutbox() {
	lastIndex := max(c.applied, c.getNumber(outboxIndexKey))
	c.outbox = outboxTail{startIndex: lastIndex, lastIndex: lastIndex}
}

// MayAddEvents reports whether the command can add to the outbox.
func (c *Command) MayAddEvents() bool {
	return c.Commit != nil || c.Create != nil || c.FinishFork != nil || c.Delete != nil || c.Restore != nil || c.Import != nil || c.Expire ||
		c.DeleteNamespace != nil
}

// addLifecycleEvent reports that repository has become live, or has ceased to be.
func (c *Catalog) addLifecycleEvent(eventType model.FeedEventType, repository *model.Repository, now int64) {
	if c.version >= model.ClusterVersion5 {
		c.addToOutbox(model.FeedEvent{Type: eventType, Repo: repository.State.ID, Name: repository.Name, Time: now, Labels: repository.Labels})
	}
}

// addRefEvent also updates repository.EventlessCount, which the caller then stores.
func (c *Catalog) addRefEvent(repository *model.Repository, command *Command) {
	if len(command.Commit.Event) == 0 {
		if command.Version >= model.ClusterVersion4 {
			repository.EventlessCount++
		}
		return
	}
	event := model.FeedEvent{Repo: repository.State.ID, Name: repository.Name, Time: command.Time}
	if command.Version >= model.ClusterVersion4 {
		event.Epoch, event.EventlessCount = c.recovery.Epoch, repository.EventlessCount
	}
	if command.Version >= model.ClusterVersion5 {
		event.Labels = repository.Labels
	}
	repository.EventlessCount = 0
	parts := listEventParts(command)
	for index, data := range parts {
		event.Data, event.PartIndex, event.LastPartIndex = data, uint32(index), uint32(len(parts)-1)
		c.addToOutbox(event)
	}
}

// addToOutbox gives event the index of its log entry, or the next free one if an entry had several events.
func (c *Catalog) addToOutbox(event model.FeedEvent) {
	index := max(c.applied, c.outbox.lastIndex+1)
	if c.outbox.lastIndex = index; index > c.applied {
		c.putRow(outboxIndexKey, new(numberRow(index)))
	}
	c.outbox.events = append(c.outbox.events, &OutboxEvent{Origin: Origin{Epoch: c.recovery.Epoch, Index: index}, Event: event})
	if len(c.outbox.events) == maxOutboxTail {
		c.moveOutboxToRows()
	}
}

func (c *Catalog) moveOutboxToRows() {
	for _, event := range c.outbox.events {
		c.insertRow(appendNumber(outboxTable, event.Origin.Index), event)
	}
	c.outbox.events, c.outbox.startIndex = nil, c.outbox.lastIndex
}

func (t *outboxTail) searchIndex(index uint64) (position int, found bool) {
	return slices.BinarySearchFunc(t.events, index, func(event *OutboxEvent, index uint64) int { return cmp.Compare(event.Origin.Index, index) })
}

// GetOutboxEvent returns the event at index, or nil if it has been removed.
func (c *Catalog) GetOutboxEvent(index uint64) *OutboxEvent {
	if position, found := c.outbox.searchIndex(index); found {
		return c.outbox.events[position]
	}
	return getRow[OutboxEvent](&c.overlay, appendNumber(outboxTable, index))
}

// ListOutbox returns, in log order, up to limit events after afterIndex.
func (c *Catalog) ListOutbox(afterIndex uint64, limit int) (events []*OutboxEvent) {
	if afterIndex < c.outbox.startIndex {
		for _, event := range scanRows[OutboxEvent](&c.overlay, outboxTable, appendNumber("", afterIndex+1)) {
			events = append(events, event)
			if len(events) == limit {
				break
			}
		}
	}
	position, _ := c.outbox.searchIndex(afterIndex + 1)
	tail := c.outbox.events[position:]
	return append(events, tail[:min(len(tail), limit-len(events))]...)
}

func (c *Catalog) trimOutbox(indexes []uint64) {
	if len(indexes) == 0 {
		return
	}
	isTrimmed := make(map[uint64]bool, len(indexes))
	for _, index := range indexes {
		isTrimmed[index] = true
		if index <= c.outbox.startIndex {
			c.removeRow(appendNumber(outboxTable, index))
		}
	}
	c.outbox.events = slices.DeleteFunc(c.outbox.events, func(event *OutboxEvent) bool { return isTrimmed[event.Origin.Index] })
}
