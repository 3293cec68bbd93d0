package shardapi

import (
	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
	"gitfleet/internal/worker/actorapi"
)

// The methods that a shard's leader serves to gateways.
var (
	Create            = transport.NewMethod[CreateCall, WriteResponse](90).WithTimeout(transport.WorkTimeout)
	Get               = transport.NewMethod[Target, model.Repository](91).WithTimeout(transport.ShortTimeout)
	GetPlacement      = transport.NewMethod[Target, Placement](92).WithTimeout(transport.ShortTimeout)
	Update            = transport.NewMethod[ChangeCall, WriteResponse](93).WithTimeout(transport.ShortTimeout)
	Delete            = transport.NewMethod[ChangeCall, WriteResponse](94).WithTimeout(transport.ShortTimeout)
	List              = transport.NewMethod[ListCall, Repositories](95).WithTimeout(transport.ShortTimeout)
	Advertise         = transport.NewMethod[AdvertiseCall, AdvertiseResponse](96).WithTimeout(transport.WorkTimeout)
	Fetch             = transport.NewMethod[FetchCall, actorapi.FetchResponse](97)
	Upload            = transport.NewMethod[PushCall, UploadResponse](98)
	Push              = transport.NewMethod[PushCall, WriteResponse](99).WithTimeout(transport.WorkTimeout)
	Resolve           = transport.NewMethod[ResolveCall, WriteResponse](100).WithTimeout(transport.ShortTimeout)
	ReadEvents        = transport.NewMethod[EventsCall, actorapi.EventsResponse](101).WithTimeout(transport.WorkTimeout)
	RevokeToken       = transport.NewMethod[RevokeCall, actorapi.Empty](102).WithTimeout(transport.ShortTimeout)
	IdempotencyRecord = transport.NewMethod[IdempotencyRecordCall, IdempotencyRecordResponse](103).WithTimeout(transport.ShortTimeout)
)

// GetBaseIndex returns only WriteResponse.Index, and ignores ResolveCall.Attempt.
var GetBaseIndex = transport.NewMethod[ResolveCall, WriteResponse](106).WithTimeout(transport.ShortTimeout)

// These methods need cluster version 3.
var (
	Restore           = transport.NewMethod[ChangeCall, WriteResponse](185).WithTimeout(transport.ShortTimeout)
	ListDerivedTokens = transport.NewMethod[DerivedTokensCall, TokenIDs](186).WithTimeout(transport.ShortTimeout)
)

// ListHotRepositories returns the busiest repositories that one node owns.
var ListHotRepositories = transport.NewMethod[actorapi.Empty, RepoRates](104).WithTimeout(transport.ShortTimeout)

// GetRequestCounters returns the api.NodeTraffic of one node as JSON. It replaces method 140.
var GetRequestCounters = transport.NewMethod[actorapi.Empty, actorapi.Payload](145).WithTimeout(transport.ShortTimeout)

// GetTermReport returns the term of any replica, or zero if it may not answer a ReadIndex round.
var GetTermReport = transport.NewMethod[TermReportCall, model.TermReport](105)

// ContentPath is the internal HTTP path that takes an encoded ContentCall.
const ContentPath = "/browse"

// FamilyHeader is AdvertiseResponse.Family in a response to ContentPath, as a decimal number. An owner of release 06eae7c omits it.
const FamilyHeader = "Gitfleet-Family"

// Routable is a pointer to a request that belongs to one shard.
type Routable[Request any] interface {
	*Request
	// FindShard returns the request's shard in a cluster with shardCount data shards.
	FindShard(shardCount int) model.ShardID
}

// FindShard implements Routable.
func (t *Target) FindShard(shardCount int) model.ShardID { return model.FindShard(t.Name, shardCount) }

// FindShard implements Routable.
func (c *CreateCall) FindShard(shardCount int) model.ShardID {
	return c.Request.Target.FindShard(shardCount)
}

// FindShard implements Routable.
func (c *ChangeCall) FindShard(shardCount int) model.ShardID { return c.Target.FindShard(shardCount) }

// FindShard implements Routable.
func (c *PushCall) FindShard(shardCount int) model.ShardID {
	return c.Request.Target.FindShard(shardCount)
}

// FindShard implements Routable.
func (c *AdvertiseCall) FindShard(shardCount int) model.ShardID {
	return c.Target.FindShard(shardCount)
}

// FindShard implements Routable.
func (c *FetchCall) FindShard(shardCount int) model.ShardID { return c.Target.FindShard(shardCount) }

// FindShard implements Routable.
func (c *EventsCall) FindShard(shardCount int) model.ShardID { return c.Target.FindShard(shardCount) }

// FindShard implements Routable.
func (c *IdempotencyRecordCall) FindShard(shardCount int) model.ShardID {
	return model.FindShard(c.Name, shardCount)
}

// FindShard implements Routable.
func (c *DerivedTokensCall) FindShard(int) model.ShardID { return c.Issuer.Shard() }

// FindShard implements Routable.
func (c *ResolveCall) FindShard(int) model.ShardID { return c.Shard }

// FindShard implements Routable.
func (c *ListCall) FindShard(int) model.ShardID { return c.Shards[0] }

// FindShard implements Routable.
func (c *RevokeCall) FindShard(int) model.ShardID { return c.Shard }

// ListUnrevokedShards returns those of the shards for which a revocation needs RevokeToken. Only the broadcast of the same node calls it.
var ListUnrevokedShards = transport.NewMethod[RevocationShards, RevocationShards](146).WithTimeout(transport.ShortTimeout)
