package worker

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"gitfleet/internal/model"
	"gitfleet/internal/support/budget"
	"gitfleet/internal/support/wait"
	"gitfleet/internal/worker/actorapi"
)

const (
	resizeInterval = time.Second
	// A third of the workers is stopped after maxSparseCount checks in a row find less than sparseResidentBytes
	// in the newest. That is as long as an idle actor stays, so a new worker has received its share by then.
	sparseResidentBytes = budget.ResidentBytes * 2 / 5
	maxSparseCount      = 180
)

// sharedSet spreads repositories over the shared workers. Few workers batch more calls, but reloading
// an evicted actor costs more than its push. So the set doubles while the actors do not fit, and
// shrinks after they have left. See journal/measurements/many-sessions.md.
type sharedSet struct {
	// The first activeCount of workers take calls. That is never less than minCount.
	workers     []*sharedWorker
	minCount    int
	activeCount atomic.Int32
	stop        context.CancelFunc
}

func startSharedSet(processes *supervisor, config settings, counts Counts) (*sharedSet, error) {
	s := &sharedSet{minCount: counts.minShared}
	s.activeCount.Store(int32(s.minCount))
	var starts errgroup.Group
	for index := range counts.Shared {
		shared := newSharedWorker(processes, config, index < s.minCount)
		if s.workers = append(s.workers, shared); index < s.minCount {
			starts.Go(func() error {
				_, err := shared.getProcess()
				return err
			})
		}
	}
	var ctx context.Context
	if ctx, s.stop = context.WithCancel(context.Background()); s.minCount < len(s.workers) {
		go s.runResizeLoop(ctx)
	}
	return s, starts.Wait()
}

// getWorker keeps the database work of a busy repository off the thread of its actor.
func (s *sharedSet) getWorker(repo model.RepoID, usesActor bool) *sharedWorker {
	count := int(s.activeCount.Load())
	index := computeJumpHash(xxhash.Sum64(repo[:]), count)
	if !usesActor {
		index = (index + 1) % count
	}
	return s.workers[index]
}

// computeJumpHash is the consistent hash of Lamping and Veach: raising count by one moves keys
// only to the new index.
func computeJumpHash(key uint64, count int) (index int) {
	for next := 0; next < count; {
		index, key = next, key*2862933555777941757+1
		next = int(uint64(index+1) << 31 / (key>>33 + 1))
	}
	return index
}

// runResizeLoop watches only the newest worker. It has its share of the actors like any other,
// and unlike the others it holds none that have moved away.
func (s *sharedSet) runResizeLoop(ctx context.Context) {
	var policy resizePolicy
	for wait.Sleep(ctx, resizeInterval) {
		count := int(s.activeCount.Load())
		newest, current := s.workers[count-1].current.Load(), new(actorStatistics)
		if newest.isConnected() {
			var err error
			if current, err = statisticsMethod.Call(ctx, newest.conn, &actorapi.Empty{}); err != nil {
				continue
			}
		}
		switch newCount := min(max(policy.computeCount(count, newest, current), s.minCount), len(s.workers)); {
		case newCount > count:
			s.addWorkers(ctx, count, newCount)
		case newCount < count:
			s.removeWorkers(ctx, count, newCount)
		}
	}
}

// addWorkers keeps the workers that have started before a failure.
func (s *sharedSet) addWorkers(ctx context.Context, count, newCount int) {
	for ; count < newCount && ctx.Err() == nil; count++ {
		if _, err := s.workers[count].getProcess(); err != nil {
			slog.Warn("cannot add a shared worker", "worker_count", count, "error", err)
			break
		}
	}
	s.activeCount.Store(int32(count))
}

func (s *sharedSet) removeWorkers(ctx context.Context, count, newCount int) {
	s.activeCount.Store(int32(newCount))
	// A call that still runs there afterwards is repeated in another worker.
	wait.Sleep(ctx, resizeInterval)
	for _, removed := range s.workers[newCount:count] {
		if running := removed.current.Load(); running != nil {
			running.stop()
		}
	}
}

// resizePolicy decides from the statistics of the newest worker.
type resizePolicy struct {
	watched       *process
	evictionCount int64
	sparseCount   int
}

// computeCount returns the number of workers that should replace count. A new worker must fill up before
// it shows that more are needed, which takes up to minutes, so adding one at a time would not keep up.
func (p *resizePolicy) computeCount(count int, newest *process, current *actorStatistics) int {
	if newest != p.watched {
		*p = resizePolicy{watched: newest, evictionCount: current.EvictionCount}
	}
	hasEvicted := current.EvictionCount > p.evictionCount
	p.evictionCount = current.EvictionCount
	if p.sparseCount++; hasEvicted || current.ResidentBytes >= sparseResidentBytes {
		p.sparseCount = 0
	}
	switch {
	case hasEvicted:
		return 2 * count
	case p.sparseCount >= maxSparseCount:
		return count * 2 / 3
	}
	return count
}
