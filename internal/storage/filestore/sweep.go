package filestore

import (
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"slices"
	"time"

	"gitfleet/internal/model"
	"gitfleet/internal/storage/chunkfile"
	"gitfleet/internal/storage/durable"
	"gitfleet/internal/support/wait"
)

const (
	sweepInterval = 5 * time.Second
	// retiredRetention lets reads that were planned before a retirement reach the extent.
	retiredRetention = 30 * time.Second
	// transferRetention is the time for which a failed transfer can be resumed.
	transferRetention = time.Minute
	openFileRetention = 3 * time.Minute
	maxOpenFiles      = 8192
)

// Retire removes an extent once it has been unread for 30 s, unless Pull requests it again.
// A retirement is not durable.
func (s *Store) Retire(id model.ExtentID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if _, retired := s.retired[id]; !retired {
		s.retired[id] = time.Now()
	}
}

func (s *Store) isRetired(id model.ExtentID) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, retired := s.retired[id]
	return retired
}

// CancelRetirement reverses Retire, unless the file has been removed.
func (s *Store) CancelRetirement(id model.ExtentID) {
	s.namespace.RLock()
	defer s.namespace.RUnlock()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.retired, id)
}

func (s *Store) runSweeps() {
	for wait.Sleep(s.lifetime, sweepInterval) {
		s.sweep(time.Now())
		s.removeBaseMarkers()
	}
}

func (s *Store) sweep(now time.Time) {
	s.removeTransfers(now)
	s.mutex.Lock()
	retired := slices.Collect(maps.Keys(s.retired))
	retention := openFileRetention
	if len(s.files) > s.openFileLimit/2 {
		retention = 0
	}
	s.mutex.Unlock()
	for _, id := range retired {
		s.removeIfExpired(id, now)
	}
	s.closeFiles(func(_ model.ExtentID, file *chunkfile.File) bool { return file.GetUsage().IsIdle(now, retention) })
	chunkfile.RemoveAbandoned(s.GetTemporaryDirectory(), now)
}

func (s *Store) removeIfExpired(id model.ExtentID, now time.Time) {
	s.namespace.Lock()
	defer s.namespace.Unlock()
	s.mutex.Lock()
	retiredAt, retired := s.retired[id]
	file := s.files[id]
	expired := retired && now.Sub(retiredAt) >= retiredRetention && s.transfers[id] == nil &&
		(file == nil || file.GetUsage().IsIdle(now, retiredRetention))
	if !expired {
		s.mutex.Unlock()
		return
	}
	delete(s.files, id)
	s.mutex.Unlock()
	if file != nil {
		file.Release()
	}
	err := durable.Remove(s.getPath(id))
	if durable.IsUnremovable(err) {
		err = s.quarantineFile(id, err)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("remove retired extent", "extent", id, "error", err)
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.retired, id)
	delete(s.unreliable, id)
	delete(s.unverified, id)
}

// removeTransfers discards the failed transfers that nobody has resumed.
func (s *Store) removeTransfers(now time.Time) {
	var abandoned []*transfer
	s.mutex.Lock()
	for id, t := range s.transfers {
		if t.callerCount == 0 && now.Sub(t.lastUse) >= transferRetention {
			delete(s.transfers, id)
			abandoned = append(abandoned, t)
		}
	}
	s.mutex.Unlock()
	for _, t := range abandoned {
		t.discardFile()
	}
}
