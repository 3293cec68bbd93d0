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
	// The newest worker is stopped after maxSparseCount checks in a row with less than
	// sparseResidentBytes. The others then stay below two thirds of their budget.
	sparseResidentBytes = budget.ResidentBytes * 2 / 5
	maxSparseCount      = 60
)

// sharedSet spreads repositories over the shared workers. Few workers batch more calls, but reloading
// an evicted actor costs more than its push. So the set grows while the actors do not fit, and
// shrinks after they have left. See journal/measurements/fleet-scenario.md.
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
		switch change := policy.recordCheck(newest, current); {
		case change > 0 && count < len(s.workers):
			if _, err := s.workers[count].getProcess(); err != nil {
				slog.Warn("cannot add a shared worker", "worker_count", count, "error", err)
				continue
			}
			s.activeCount.Add(1)
		case change < 0 && count > s.minCount:
			s.activeCount.Add(-1)
			// A call that still runs there afterwards is repeated in another worker.
			wait.Sleep(ctx, resizeInterval)
			if last := s.workers[count-1].current.Load(); last != nil {
				last.stop()
			}
		}
	}
}

// resizePolicy decides from the statistics of the newest worker.
type resizePolicy struct {
	watched       *process
	evictionCount int64
	sparseCount   int
}

// recordCheck returns the change of the number of workers: 1, 0 or -1.
func (p *resizePolicy) recordCheck(newest *process, current *actorStatistics) int {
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
		return 1
	case p.sparseCount >= maxSparseCount:
		return -1
	}
	return 0
}
