package feed

import (
	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
)

//go:generate go tool msgp -io=false -tests=false -unexported

// The methods that a shard's leader calls on other leaders and on its voters.
var (
	AppendEventsMethod       = transport.NewMethod[AppendEventsCall, appendEventsResponse](204).WithTimeout(transport.ShortTimeout)
	listFeedDeliveriesMethod = transport.NewMethod[feedDeliveriesCall, feedDeliveriesResponse](205).WithTimeout(transport.ShortTimeout)
)

type AppendEventsCall struct {
	Shard  model.ShardID
	Events []*catalog.OutboxEvent
	// Senders has each shard of Events whose leader is in a recovery epoch.
	Senders []EventSender `msg:",omitempty"`
	// UnrecordedEpochs has the epochs of Shard in which the senders have made deliveries that their logs lack.
	UnrecordedEpochs []model.RecoveryEpoch `msg:",omitempty"`
}

type appendEventsResponse struct {
	// Cursor, from cluster version 4, is not before any of the events.
	Cursor *model.FeedCursor `msg:",omitempty"`
}

type feedDeliveriesCall struct{ Shard, FeedShard model.ShardID }

func (c *feedDeliveriesCall) FindShard(int) model.ShardID { return c.Shard }

type feedDeliveriesResponse struct{ Cursors []model.FeedCursor }

type EventSender struct {
	Shard model.ShardID
	Epoch model.RecoveryEpoch
}

func (c *AppendEventsCall) FindShard(int) model.ShardID { return c.Shard }
