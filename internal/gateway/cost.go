package gateway

import (
	"net/http"
	"time"

	"gitfleet/api"
	"gitfleet/internal/limiter"
	"gitfleet/internal/support/scheduler"
)

// This file tells the limiter what REST requests cost. See journal/design/uncharged-work.md.

const (
	// creationEntryCount is the number of log entries of a fork, and listedRecordBytes the size of a repository in a listing.
	creationEntryCount = 3
	listedRecordBytes  = 400
	// feedStartCallCount counts the connection of a feed, the read of its position and its first poll.
	feedStartCallCount = 3
	// A content request crosses two HTTP connections between the gateway and a worker, which costs contentCallCount calls.
	contentCallCount = 3
)

// callCounts has, by pattern, the calls to owners and workers of the requests that make the most.
var callCounts = map[string]int{
	"POST " + repositoryPath + "/commits": 6,
	"POST " + repositoryPath + "/merges":  16,
	"POST " + repositoryPath + "/gc":      8,
	"DELETE " + repositoryPath:            creationEntryCount,
}

func (c *call) countCalls() int {
	if count, isListed := callCounts[c.request.Pattern]; isListed {
		return count
	}
	if c.metrics == contentMetrics {
		return contentCallCount
	}
	return 1
}

// estimateCost returns the CPU time of a call that no owner charges, because it has no repository yet or has many.
func (s *Server) estimateCost(c *call) time.Duration {
	if c.request.Method != http.MethodGet {
		return creationEntryCount * limiter.RequestCost
	}
	recordCount, _ := api.ParseLimit(c.query.Get("limit")) // The handler reports an invalid one.
	// Each shard reads its index and the token's revocation, even if it has no result.
	recordCount += 2 * s.config.Directory.GetShardCount()
	return limiter.RequestCost + limiter.EstimateMessageCost(recordCount*listedRecordBytes)
}

// getFeedKey gives all feeds of one kind in a namespace one account.
func (c *call) getFeedKey() scheduler.Key {
	return scheduler.NewKey(c.request.PathValue("namespace") + "/" + c.request.Pattern)
}
