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

// estimateCost returns the CPU time of a call that no owner charges, because it has no repository yet or has many.
func (s *Server) estimateCost(c *call) time.Duration {
	if c.request.Method != http.MethodGet {
		return gitservice.CreationEntryCount * limiter.RequestCost
	}
	recordCount, _ := api.ParseLimit(c.query.Get("limit")) // The handler reports an invalid one.
	// Each shard reads its index and the token's revocation, even if it has no result.
	recordCount += 2 * s.config.Directory.GetShardCount()
	return limiter.RequestCost + limiter.EstimateMessageCost(recordCount*listedRecordBytes)
}
