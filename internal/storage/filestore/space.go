package filestore

import (
	"sync"
	"sync/atomic"
	"time"

	"gitfleet/internal/model"
	"gitfleet/internal/storage/diskspace"
	"gitfleet/internal/support/status"
)

// refusalRetention is how long a node that had no space for a new extent leaves the leaderships to others.
const refusalRetention = time.Minute

// spaceState is what a Store knows of its disk.
type spaceState struct {
	disk *diskspace.Monitor
	// spooledBytes is reserved by the spools that exist.
	spooledBytes atomic.Int64
	// stageWatermarks maps a model.UploadID to the minFreeBytes of SetStageWatermark.
	stageWatermarks sync.Map

	mutex sync.Mutex
	// firstRefusal and lastRefusal delimit the latest series of refusals that were less than refusalRetention apart.
	firstRefusal, lastRefusal time.Time
}

// GetDisk returns the monitor of the store's directory.
func (s *Store) GetDisk() *diskspace.Monitor { return s.space.disk }

// SetStageWatermark lets the workers write the extents of stage down to minFreeBytes, until the result is called.
func (s *Store) SetStageWatermark(stage model.UploadID, minFreeBytes int64) (reset func()) {
	stage.Nonce = 0 // The ids of its extents do not reveal it.
	s.space.stageWatermarks.Store(stage, minFreeBytes)
	return func() { s.space.stageWatermarks.Delete(stage) }
}

// ReserveStageBytes precedes a worker's write of size bytes to the extent id.
func (s *Store) ReserveStageBytes(id model.ExtentID, size int64) error {
	if minFreeBytes, found := s.space.stageWatermarks.Load(id.UploadID()); found {
		return s.ReserveExtentBytes(size, minFreeBytes.(int64))
	}
	return s.ReserveExtentBytes(size, diskspace.MinForExtents)
}

// ReserveExtentBytes is diskspace.Monitor.Reserve for an extent. Spools count as free space down to
// MinForTemporaryFiles, because a gateway that is also a replica has a pushed pack twice until the push ends.
// While another replica may be about to take over, a refusal at MinForExtents has the code Unavailable.
func (s *Store) ReserveExtentBytes(size, minFreeBytes int64) error {
	space := &s.space
	err := space.disk.Reserve(size, max(minFreeBytes-space.spooledBytes.Load(), min(minFreeBytes, diskspace.MinForTemporaryFiles)))
	if err == nil || minFreeBytes != diskspace.MinForExtents {
		return err
	}
	space.mutex.Lock()
	defer space.mutex.Unlock()
	if time.Since(space.lastRefusal) > refusalRetention {
		space.firstRefusal = time.Now()
	}
	if space.lastRefusal = time.Now(); time.Since(space.firstRefusal) < diskspace.OwnerChangeTimeout {
		return status.Errorf(status.Unavailable, "%v", err)
	}
	return err
}

// HasRefusedExtent reports whether a new extent did not fit recently. The free space does not show that,
// because the partial file is removed at once.
func (s *Store) HasRefusedExtent() bool {
	s.space.mutex.Lock()
	defer s.space.mutex.Unlock()
	return time.Since(s.space.lastRefusal) < refusalRetention
}
