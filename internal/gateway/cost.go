package gateway

import (
	"net/http"
	"time"

	"gitfleet/api"
	"gitfleet/internal/gateway/gitservice"
	"gitfleet/internal/limiter"
)

// listedRecordBytes is the size of a repository in a listing.
const listedRecordBytes = 400

// nodeCallRecordCount records cost as much as the calls with which one node takes part in a listing.
const nodeCallRecordCount = 32

// estimateCost returns the CPU time of a call that no owner charges, because it has no repository yet or has many.
func (s *Server) estimateCost(c *call) time.Duration {
	if c.request.Method != http.MethodGet {
		return gitservice.CreationEntryCount * limiter.RequestCost
	}
	recordCount, _ := api.ParseLimit(c.query.Get("limit")) // The handler reports an invalid one.
	visitCount := 2 * s.config.Directory.GetShardCount()
	if c.request.Pattern == "GET /v1/repos" {
		// Each node reads a page, from the shards that have its names. The other calls visit every shard.
		visitCount = min(visitCount, len(s.config.Directory.ListLiveNodes())*(recordCount+nodeCallRecordCount))
	}
	recordCount += visitCount
	return limiter.RequestCost + limiter.EstimateMessageCost(recordCount*listedRecordBytes)
}
