package owner

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/worker/actorapi"
)

const (
	sampleWindow     = 5 * time.Second
	samplesPerWindow = 512
)

// requestSampler estimates request rates by repository from a reservoir sample per time window.
type requestSampler struct {
	mutex             sync.Mutex
	current, previous requestSample
}

type requestSample struct {
	start        time.Time
	requestCount int
	names        []string
}

func (s *requestSampler) recordRequest(name string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if time.Since(s.current.start) > sampleWindow {
		s.previous, s.current = s.current, requestSample{start: time.Now()}
	}
	s.current.requestCount++
	if len(s.current.names) < samplesPerWindow {
		s.current.names = append(s.current.names, name)
	} else if index := rand.N(s.current.requestCount); index < samplesPerWindow {
		s.current.names[index] = name
	}
}

func (s *requestSampler) listHighestRates(context.Context, *actorapi.Empty) (*shardapi.RepoRates, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	requestCounts, elapsed := map[string]float64{}, time.Second
	for _, sample := range []requestSample{s.current, s.previous} {
		if age := time.Since(sample.start); age <= 2*sampleWindow {
			elapsed = max(elapsed, age)
			for _, name := range sample.names {
				requestCounts[name] += float64(sample.requestCount) / float64(len(sample.names))
			}
		}
	}
	var rates shardapi.RepoRates
	for name, requestCount := range requestCounts {
		rates = append(rates, shardapi.RepoRate{Name: name, RequestsPerSecond: requestCount / elapsed.Seconds()})
	}
	return new(rates.KeepHighest()), nil
}
