package filestore

import (
	"cmp"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"gitfleet/internal/model"
	"gitfleet/internal/support/wait"
)

const (
	// scrubChunksPerSecond is 4 MiB/s, or a terabyte in three days.
	scrubChunksPerSecond = 8
	firstScrubDelay      = time.Minute
	// scrubPause separates two passes, and scrubRetryPause follows one that left damage.
	scrubPause      = 6 * time.Hour
	scrubRetryPause = 5 * time.Minute
)

var scrubbedBytes = promauto.NewCounter(prometheus.CounterOpts{
	Name: "gitfleet_blob_scrubbed_bytes_total", Help: "Size of the extents that the scrub has found intact or has repaired.",
})

// runScrub verifies the extents that nobody reads, so that damage is repaired while the other
// copies are intact.
func (s *Store) runScrub() {
	limiter := rate.NewLimiter(scrubChunksPerSecond, 1)
	for pause := firstScrubDelay; wait.Sleep(s.lifetime, pause); {
		pause = scrubPause
		if err := s.scrubExtents(limiter); err != nil && s.lifetime.Err() == nil {
			slog.Warn("extent scrub will be repeated", "error", err)
			pause = scrubRetryPause
		}
	}
}

// scrubExtents makes one pass and returns its first error. The order is random, so that a node
// that restarts during every pass still reaches every extent.
func (s *Store) scrubExtents(limiter *rate.Limiter) error {
	shards, firstErr := s.listShards()
	for _, shardIndex := range rand.Perm(len(shards)) {
		ids, err := s.listFiles(shards[shardIndex])
		firstErr = cmp.Or(firstErr, err)
		for _, index := range rand.Perm(len(ids)) {
			if s.lifetime.Err() != nil {
				return s.lifetime.Err()
			}
			if id := ids[index]; !s.isHidden(id) {
				// An extent that was retired meanwhile, or is being replaced, needs no further pass.
				if err := s.scrubExtent(id, limiter); s.Has(id) {
					firstErr = cmp.Or(firstErr, err)
				}
			}
		}
	}
	return firstErr
}

// scrubExtent opens a file of its own, because a scrub must not delay the removal of a retired extent.
func (s *Store) scrubExtent(id model.ExtentID, limiter *rate.Limiter) error {
	file, err := s.openFile(id, false)
	if err != nil {
		return err
	}
	defer file.Release()
	if err := file.Scrub(s.lifetime, limiter); err != nil {
		return err
	}
	scrubbedBytes.Add(float64(file.Size()))
	return nil
}
