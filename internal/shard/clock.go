package shard

import (
	"context"
	"slices"
	"sync"
	"time"

	"gitfleet/internal/actorapi"
	"gitfleet/internal/model"
	"gitfleet/internal/transport"
)

const (
	clockSampleLifetime = 30 * time.Second
	clockSampleTimeout  = 250 * time.Millisecond
)

// timeRange bounds the current time in Unix milliseconds, provided that a majority of the
// shard's voters have a correct clock. Expiry times count from latest and are compared with
// earliest, so one node's clock jump cannot delete a repository early.
type timeRange struct{ earliest, latest int64 }

// quorumClock extrapolates a sampled timeRange with the monotonic clock.
type quorumClock struct {
	mutex     sync.Mutex
	sampledAt time.Time
	sample    timeRange
}

func readWallClock(context.Context, *actorapi.Empty) (*unixMilliseconds, error) {
	return new(unixMilliseconds(time.Now().UnixMilli())), nil
}

// readClock returns the current time. Only its first call waits for the voters.
func (l leader) readClock(ctx context.Context) timeRange {
	clock := &l.clock
	clock.mutex.Lock()
	defer clock.mutex.Unlock()
	if clock.sampledAt.IsZero() {
		sample, ok := l.sampleClocks(ctx)
		if !ok {
			return timeRange{latest: time.Now().UnixMilli()}
		}
		clock.sampledAt, clock.sample = time.Now(), sample
	}
	elapsed := time.Since(clock.sampledAt)
	now := timeRange{earliest: clock.sample.earliest + elapsed.Milliseconds(), latest: clock.sample.latest + elapsed.Milliseconds()}
	if elapsed > clockSampleLifetime {
		clock.sampledAt, clock.sample = time.Now(), now
		go func() {
			if sample, ok := l.sampleClocks(l.ctx); ok {
				clock.mutex.Lock()
				defer clock.mutex.Unlock()
				clock.sampledAt, clock.sample = time.Now(), sample
			}
		}()
	}
	return now
}

// sampleClocks reads the voters' clocks. It fails unless a majority answers.
func (l leader) sampleClocks(ctx context.Context) (timeRange, bool) {
	ctx, cancel := context.WithTimeout(ctx, clockSampleTimeout)
	defer cancel()
	start, voters := time.Now(), l.group.GetStatus().Voters
	times := callNodes(ctx, l.config.Network, voters, clockMethod, &actorapi.Empty{})
	quorum := len(voters)/2 + 1
	if len(times) < quorum {
		return timeRange{}, false
	}
	slices.Sort(times)
	return timeRange{earliest: int64(times[len(times)-quorum]), latest: int64(times[quorum-1]) + time.Since(start).Milliseconds()}, true
}

// callNodes calls method on all nodes at once and returns the successful responses.
func callNodes[Q, R any](ctx context.Context, network *transport.Network, nodes []model.NodeID, method transport.Method[Q, R], request *Q) []R {
	results := make(chan *R, len(nodes))
	for _, node := range nodes {
		go func() {
			response, err := method.Call(ctx, network.Peer(node), request)
			if err != nil {
				response = nil
			}
			results <- response
		}()
	}
	var responses []R
	for range nodes {
		if response := <-results; response != nil {
			responses = append(responses, *response)
		}
	}
	return responses
}
