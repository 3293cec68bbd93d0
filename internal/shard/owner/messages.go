package owner

import (
	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/worker/actorapi"
)

//go:generate go tool msgp -io=false -tests=false -unexported

// The methods that a shard's leader calls on other leaders and on its voters.
var (
	pinMethod       = transport.NewMethod[pinCall, pinResponse](110).WithTimeout(transport.WorkTimeout)
	unpinMethod     = transport.NewMethod[pinCall, actorapi.Empty](111).WithTimeout(transport.ShortTimeout)
	checkForkMethod = transport.NewMethod[checkForkCall, checkForkResponse](112).WithTimeout(transport.ShortTimeout)
	pinUpdateMethod = transport.NewMethod[pinCall, pinResponse](192).WithTimeout(transport.WorkTimeout)
	readForksMethod = transport.NewMethod[readForksCall, shardapi.Repositories](193).WithTimeout(transport.ShortTimeout)

	recordTokenIssuanceMethod = transport.NewMethod[tokenIssuanceCall, actorapi.Empty](187).WithTimeout(transport.ShortTimeout)
	appendEventsMethod        = transport.NewMethod[appendEventsCall, appendEventsResponse](204).WithTimeout(transport.ShortTimeout)
	listFeedDeliveriesMethod  = transport.NewMethod[feedDeliveriesCall, feedDeliveriesResponse](205).WithTimeout(transport.ShortTimeout)
	reclaimSpaceMethod        = transport.NewMethod[shardCall, actorapi.Empty](188).WithTimeout(transport.ShortTimeout)
)

type appendEventsCall struct {
	Shard  model.ShardID
	Events []*catalog.OutboxEvent
	// Senders has each shard of Events whose leader is in a recovery epoch.
	Senders []eventSender `msg:",omitempty"`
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

type eventSender struct {
	Shard model.ShardID
	Epoch model.RecoveryEpoch
}

func (c *appendEventsCall) FindShard(int) model.ShardID { return c.Shard }

type tokenIssuanceCall struct{ Derivation catalog.TokenIssuance }

func (c *tokenIssuanceCall) FindShard(int) model.ShardID { return c.Derivation.Issuer.Shard() }

type pinCall struct{ Key catalog.PinKey }

func (c *pinCall) FindShard(int) model.ShardID { return c.Key.Parent.Shard() }

type pinResponse struct {
	Pin catalog.Pin
	// Prefetch lists the parent's extents that the fork's actor is likely to read.
	Prefetch []model.Extent
}

type checkForkCall struct{ Fork model.RepoID }

func (c *checkForkCall) FindShard(int) model.ShardID { return c.Fork.Shard() }

type checkForkResponse struct{ Released bool }

// readForksCall selects those of Forks, which are in one shard, that are live forks of Parent.
type readForksCall struct {
	Parent model.RepoID
	Forks  []model.RepoID
}

func (c *readForksCall) FindShard(int) model.ShardID { return c.Forks[0].Shard() }
