package gateway

import (
	"cmp"
	"context"
	"net/http"
	"time"

	"gitfleet/internal/gateway/gitservice"
	"gitfleet/internal/gateway/httpserver"
	"gitfleet/internal/limiter"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/scheduler"
)

// A call visits many shards only after admitBroadcastRead or admitBroadcastWrite. See journal/design/broadcast-admission.md.

// listedRecordBytes is the size of a repository in a listing. Visiting a shard costs as much as such a record.
const listedRecordBytes = 400

// nodeCallRecordCount records cost as much as the calls with which one node takes part in a listing.
const nodeCallRecordCount = 32

// estimateCost returns the CPU time of a call that no owner charges, apart from its broadcasts.
func estimateCost(c *call) time.Duration {
	if c.request.Method == http.MethodGet {
		return limiter.RequestCost
	}
	return gitservice.CreationEntryCount * limiter.RequestCost
}

// listShards returns one page of a listing.
func (s *Server) listShards(c *call, request shardapi.ListRequest) (*shardapi.ListPage, error) {
	visitCount := s.config.Directory.GetShardCount()
	if !request.IncludesRestorable {
		// Each node reads a page, from the shards that have its names.
		visitCount = min(2*visitCount, len(s.config.Directory.ListLiveNodes())*(request.Limit+nodeCallRecordCount))
	}
	if err := s.admitBroadcastRead(c, request.Limit+visitCount); err != nil {
		return nil, err
	}
	return s.backend.List(c.ctx, request)
}

// readUsage returns the usage of the call's namespace.
func (s *Server) readUsage(c *call, listsPositions bool) (shardapi.Usage, error) {
	if err := s.admitBroadcastRead(c, s.config.Directory.GetShardCount()); err != nil {
		return shardapi.Usage{}, err
	}
	return s.backend.GetUsage(c.ctx, &shardapi.UsageCall{Namespace: c.Subject, Token: c.Claims.ID, TokenFamily: c.Claims.Family, ListsPositions: listsPositions})
}

// admitBroadcastRead charges the caller for recordCount records and visits of shards. The call then
// holds a slot for broadcasts until it responds.
func (s *Server) admitBroadcastRead(c *call, recordCount int) error {
	cost := limiter.RequestCost + limiter.EstimateMessageCost(recordCount*listedRecordBytes)
	if c.request.Method == http.MethodGet { // A change does not end with its connection.
		defer httpserver.CancelOnDisconnect(c.writer)()
	}
	return c.Reservation.EnterBroadcast(c.ctx, s.git.Admission.BroadcastReads, c.getCallerKey(), func(ctx context.Context) error {
		return limiter.Get().AdmitSharedRequest(ctx, scheduler.NewKey(c.getCallerName()+"/broadcast "+c.Endpoint), cost)
	})
}

// admitBroadcastWrite precedes a log entry in every shard. That is charged to the caller's next such request,
// so that a revocation after a leak does not wait for the capacity that other work leaves.
func (s *Server) admitBroadcastWrite(c *call) (chargeEntries func(), err error) {
	key := c.getCallerKey()
	if err := c.Reservation.EnterBroadcast(c.ctx, s.git.Admission.BroadcastWrites, key, func(context.Context) error { return nil }); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(c.ctx, limiter.MaxGatewayWait/2)
	defer cancel()
	cost := time.Duration(s.config.Directory.GetShardCount()) * limiter.RequestCost
	return func() { limiter.Get().ChargeLongCall(key, cost) }, limiter.Get().AdmitLongCall(ctx, key)
}

// getCallerName returns the namespace of the call's token, or the id of a token that has none.
func (c *call) getCallerName() string {
	return cmp.Or(model.GetNamespace(c.Claims.Subject), c.Claims.ID.String())
}

// getCallerKey gives all tokens of a namespace one share, of which each gets an equal part.
func (c *call) getCallerKey() scheduler.Key {
	key := scheduler.NewKey(c.getCallerName() + "/ " + c.Claims.ID.String())
	key.Family = key.Namespace
	return key
}
