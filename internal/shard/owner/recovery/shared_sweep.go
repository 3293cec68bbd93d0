package recovery

import (
	"context"
	"sync"

	"gitfleet/internal/model"
)

// sharedSweep lets the recovering shards of a node share one call to every shard. With a sweep each, the
// recovery of 8,192 shards would take 67 million calls for each phase. It is safe for concurrent use.
type sharedSweep[Result any] struct {
	// running is full while a sweep runs.
	running chan struct{}

	mutex sync.Mutex
	// next is nil or has not begun.
	next *sweep[Result]
}

type sweep[Result any] struct {
	shards []model.ShardID
	// done is closed once result and err are set.
	done   chan struct{}
	result Result
	err    error
}

func newSharedSweep[Result any]() *sharedSweep[Result] {
	return &sharedSweep[Result]{running: make(chan struct{}, 1)}
}

// join returns the outcome of a sweep that began after the call, and whose shards include shard. The
// first caller's run performs it, so the failure can be that of another caller.
func (s *sharedSweep[Result]) join(ctx context.Context, shard model.ShardID, run func([]model.ShardID) (Result, error)) (result Result, err error) {
	s.mutex.Lock()
	isFirst := s.next == nil
	if isFirst {
		s.next = &sweep[Result]{done: make(chan struct{})}
	}
	joined := s.next
	joined.shards = append(joined.shards, shard)
	s.mutex.Unlock()

	if isFirst {
		s.runSweep(ctx, joined, run)
	}
	select {
	case <-joined.done:
		return joined.result, joined.err
	case <-ctx.Done():
		return result, ctx.Err()
	}
}

func (s *sharedSweep[Result]) runSweep(ctx context.Context, next *sweep[Result], run func([]model.ShardID) (Result, error)) {
	defer close(next.done)
	select {
	case s.running <- struct{}{}:
		defer func() { <-s.running }()
	case <-ctx.Done():
		next.err = ctx.Err()
	}
	s.mutex.Lock()
	s.next = nil
	s.mutex.Unlock()
	if next.err == nil {
		next.result, next.err = run(next.shards)
	}
}
