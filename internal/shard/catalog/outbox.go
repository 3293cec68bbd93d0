package catalog

import (
	"cmp"
	"slices"

	"gitfleet/internal/model"
)

// The entry that commits a push also adds its event to the shard's outbox. The leader forwards the
// outbox to the shards that store the feeds (feed.go), and then removes what they have acknowledged.
// So an event is durable in one shard or both at every moment. See journal/design/namespace-feed.md.

// maxOutboxTail bounds the work of one command on the tail.
const maxOutboxTail = 2048

// outboxTail holds the newest events of the outbox. Most are removed before a checkpoint, so they never cost a row.
type outboxTail struct {
	// events is in log order. Each follows the entry at startIndex, and no row of outboxTable does.
	events     []*OutboxEvent
	startIndex uint64
}

// addToOutbox also updates repository.EventlessCount, which the caller then stores.
func (c *Catalog) addToOutbox(repository *model.Repository, command *Command) {
	if len(command.Commit.Event) == 0 {
		if command.Version >= model.ClusterVersion4 {
			repository.EventlessCount++
		}
		return
	}
	event := model.FeedEvent{Repo: repository.State.ID, Name: repository.Name, Time: command.Time, Data: command.Commit.Event}
	if command.Version >= model.ClusterVersion4 {
		event.Epoch, event.EventlessCount = c.recovery.Epoch, repository.EventlessCount
	}
	repository.EventlessCount = 0
	c.outbox.events = append(c.outbox.events, &OutboxEvent{Origin: Origin{Epoch: c.recovery.Epoch, Index: c.applied}, Event: event})
	if len(c.outbox.events) == maxOutboxTail {
		c.moveOutboxToRows()
	}
}

func (c *Catalog) moveOutboxToRows() {
	for _, event := range c.outbox.events {
		c.insertRow(appendNumber(outboxTable, event.Origin.Index), event)
	}
	c.outbox = outboxTail{startIndex: c.applied}
}

func (t *outboxTail) searchIndex(index uint64) (position int, found bool) {
	return slices.BinarySearchFunc(t.events, index, func(event *OutboxEvent, index uint64) int { return cmp.Compare(event.Origin.Index, index) })
}

// GetOutboxEvent returns the event of the entry at index, or nil if it has been removed.
func (c *Catalog) GetOutboxEvent(index uint64) *OutboxEvent {
	if position, found := c.outbox.searchIndex(index); found {
		return c.outbox.events[position]
	}
	return getRow[OutboxEvent](&c.overlay, appendNumber(outboxTable, index))
}

// ListOutbox returns, in log order, up to limit events of the entries after afterIndex.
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
	isTrimmed := make(map[uint64]bool, len(indexes))
	for _, index := range indexes {
		isTrimmed[index] = true
		if index <= c.outbox.startIndex {
			c.removeRow(appendNumber(outboxTable, index))
		}
	}
	c.outbox.events = slices.DeleteFunc(c.outbox.events, func(event *OutboxEvent) bool { return isTrimmed[event.Origin.Index] })
}
