package wait

import (
	"context"
	"sync"
	"time"

	"gitfleet/internal/support/panics"
	"gitfleet/internal/support/status"
)

// Flights shares one computation among the concurrent callers with the same key, and cancels it when they have all left.
// The zero value is ready for use.
type Flights[K comparable, V any] struct {
	// GracePeriod is how long a computation continues without a caller.
	GracePeriod time.Duration

	mutex   sync.Mutex
	running map[K]*flight[V]
}

type flight[V any] struct {
	cancel context.CancelFunc
	// Flights.mutex guards these. joinCount never decreases.
	callerCount, joinCount int

	done  chan struct{}
	value V
	err   error
}

// Run returns the result of the running computation of key, or else of compute, or the error of ctx.
// The context of compute has no values, because it can outlive ctx.
func (f *Flights[K, V]) Run(ctx context.Context, key K, compute func(context.Context) (V, error)) (value V, err error) {
	joined := f.joinFlight(key, compute)
	select {
	case <-joined.done:
		return joined.value, joined.err
	case <-ctx.Done():
		f.leaveFlight(key, joined)
		return value, ctx.Err()
	}
}

func (f *Flights[K, V]) joinFlight(key K, compute func(context.Context) (V, error)) *flight[V] {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	joined := f.running[key]
	if joined == nil {
		ctx, cancel := context.WithCancel(context.Background())
		joined = &flight[V]{cancel: cancel, done: make(chan struct{})}
		if f.running == nil {
			f.running = map[K]*flight[V]{}
		}
		f.running[key] = joined
		go f.runFlight(ctx, key, joined, compute)
	}
	joined.callerCount++
	joined.joinCount++
	return joined
}

func (f *Flights[K, V]) runFlight(ctx context.Context, key K, started *flight[V], compute func(context.Context) (V, error)) {
	defer func() {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.endFlight(key, started)
		close(started.done)
	}()
	defer panics.Recover(&started.err, status.Internal)
	started.value, started.err = compute(ctx)
}

func (f *Flights[K, V]) leaveFlight(key K, left *flight[V]) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if left.callerCount--; left.callerCount > 0 {
		return
	}
	joinCount := left.joinCount
	time.AfterFunc(f.GracePeriod, func() {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		if left.joinCount == joinCount {
			f.endFlight(key, left)
		}
	})
}

// endFlight makes the next caller start another computation. The caller holds f.mutex.
func (f *Flights[K, V]) endFlight(key K, ended *flight[V]) {
	ended.cancel()
	if f.running[key] == ended {
		delete(f.running, key)
	}
}
