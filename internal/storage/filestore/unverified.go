package filestore

import (
	"context"
	"fmt"
	"maps"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"gitfleet/internal/model"
	"gitfleet/internal/storage/chunkfile"
)

// A file is unverified until its content is known to be that of the extent whose name it has. Those
// are the files from before cluster version 5, and the copies of those. An unverified file
// is served like any other. The replica verifies it with the candidates of candidates.go.

var unverifiedFiles = promauto.NewGauge(prometheus.GaugeOpts{
	Name: "gitfleet_blob_unverified_files", Help: "Extent files that have not been checked against their pack records yet.",
})

// ScanUnverified finds the unverified files that earlier processes have stored.
func (s *Store) ScanUnverified(ctx context.Context) error {
	shards, err := s.listShards()
	if err != nil {
		return err
	}
	for _, shard := range shards {
		ids, err := s.listFiles(shard)
		if err != nil {
			return err
		}
		for _, id := range ids {
			if err := ctx.Err(); err != nil {
				return err
			}
			// The scrub or a read replaces a file that cannot be opened, and install records that copy.
			if file, err := chunkfile.Open(s.getPath(id), nil); err == nil {
				if !file.IsVerified() {
					s.recordVerification(id, file.Size(), false)
				}
				file.Release()
			}
		}
	}
	return nil
}

func (s *Store) recordVerification(id model.ExtentID, size int64, isVerified bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isVerified {
		delete(s.unverified, id)
	} else {
		s.unverified[id] = size
		s.unverifiedSignal.Notify()
	}
	unverifiedFiles.Set(float64(len(s.unverified)))
}

// ListUnverified maps the id of each unverified file to the size of its content.
func (s *Store) ListUnverified() map[model.ExtentID]int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	unverifiedFiles.Set(float64(len(s.unverified)))
	return maps.Clone(s.unverified)
}

// WaitForUnverified removes the displaced files that no unverified one can need, so it must follow
// ScanUnverified. It returns true when there may be an unverified file, and false when ctx ends.
func (s *Store) WaitForUnverified(ctx context.Context) bool {
	unverified := s.ListUnverified()
	s.removeDisplaced(unverified)
	return len(unverified) > 0 || s.unverifiedSignal.Wait(ctx)
}

// OpenVerified fails unless the local file of id is verified. The caller releases it.
func (s *Store) OpenVerified(id model.ExtentID) (*chunkfile.File, error) {
	file, err := s.openFile(id, false)
	if err == nil && !file.IsVerified() {
		file.Release()
		return nil, fmt.Errorf("extent %s is unverified", id)
	}
	return file, err
}
