package catalog

import "gitfleet/internal/model"

// The entry that commits a push also adds its event to the shard's outbox. The leader forwards the
// outbox to the shards that store the feeds (feed.go), and then removes what they have acknowledged.
// So an event is durable in one shard or both at every moment. See journal/namespace-feed.md.

func (c *Catalog) addToOutbox(repository *model.Repository, command *Command) {
	if len(command.Commit.Event) == 0 {
		return
	}
	c.insertRow(appendNumber(outboxTable, c.applied), &OutboxEvent{
		Origin: Origin{Epoch: c.recovery.Epoch, Index: c.applied},
		Event:  model.FeedEvent{Repo: repository.State.ID, Name: repository.Name, Time: command.Time, Data: command.Commit.Event},
	})
}

// GetOutboxEvent returns the event of the entry at index, or nil if it has been removed.
func (c *Catalog) GetOutboxEvent(index uint64) *OutboxEvent {
	return getRow[OutboxEvent](&c.overlay, appendNumber(outboxTable, index))
}

// ListOutbox returns, in log order, up to limit events of the entries after afterIndex.
func (c *Catalog) ListOutbox(afterIndex uint64, limit int) (events []*OutboxEvent) {
	for _, event := range scanRows[OutboxEvent](&c.overlay, outboxTable, appendNumber("", afterIndex+1)) {
		events = append(events, event)
		if len(events) == limit {
			break
		}
	}
	return events
}

func (c *Catalog) trimOutbox(indexes []uint64) {
	for _, index := range indexes {
		c.removeRow(appendNumber(outboxTable, index))
	}
}
