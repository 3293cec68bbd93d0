package kernel

import (
	"context"
	"sync"
	"time"

	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/worker/actorapi"
)

const requestWindow = 5 * time.Second

// requestCounter counts clients' requests by repository in consecutive windows. The counts are exact,
// because the highest estimates from a sample of many repositories are mostly noise.
type requestCounter struct {
	mutex     sync.Mutex
	windowEnd time.Time
	// previous is immutable.
	current, previous map[string]int
}

func (c *requestCounter) recordRequest(target *shardapi.Target) {
	if target.IsAuxiliary {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.advanceWindow()
	c.current[target.Name]++
}

func (c *requestCounter) advanceWindow() {
	switch overdue := time.Since(c.windowEnd); {
	case overdue >= requestWindow:
		c.previous, c.current, c.windowEnd = nil, map[string]int{}, time.Now().Add(requestWindow)
	case overdue >= 0:
		c.previous, c.current, c.windowEnd = c.current, make(map[string]int, len(c.current)), c.windowEnd.Add(requestWindow)
	}
}

// listHighestRates describes the last complete window.
func (c *requestCounter) listHighestRates(context.Context, *actorapi.Empty) (*shardapi.RepoRates, error) {
	c.mutex.Lock()
	c.advanceWindow()
	requestCounts := c.previous
	c.mutex.Unlock()
	rates := make(shardapi.RepoRates, 0, len(requestCounts))
	for name, requestCount := range requestCounts {
		rates = append(rates, shardapi.RepoRate{Name: name, RequestsPerSecond: float64(requestCount) / requestWindow.Seconds()})
	}
	return new(rates.KeepHighest()), nil
}

// RecordRequest counts a request to target for shardapi.ListHotRepositories.
func (l Leader) RecordRequest(target *shardapi.Target) { l.node.requests.recordRequest(target) }
