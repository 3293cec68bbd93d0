package diskspace

import (
	"sync/atomic"
	"time"
)

// A writer reserves each part of a file just before it writes that part. The next sample of the file system includes the
// written bytes and replaces the reservation, so nothing is released, and a killed writer leaks nothing.

// The allowances for ReserveTemporary. That of the spill files applies to each operation.
const (
	CacheAllowanceBytes = 256 << 20
	SpoolAllowanceBytes = 64 << 20
	SpillAllowanceBytes = 32 << 20
)

// pendingBytes belongs to the process, because all its monitors are for one data directory.
var pendingBytes atomic.Int64

// AddPendingBytes changes the space that is kept for what checkpoints will write. size may be negative.
func AddPendingBytes(size int64) { pendingBytes.Add(size) }

// deductPendingBytes makes new data give way to the checkpoints, but no work below MinForWrites, which includes them.
func deductPendingBytes(freeBytes int64) int64 {
	return max(freeBytes-pendingBytes.Load(), min(freeBytes, MinForWrites-1))
}

// SetReclaimer has Reserve call reclaim, which removes disposable files, before it refuses.
func (m *Monitor) SetReclaimer(reclaim func()) { m.reclaim.Store(&reclaim) }

// Reserve fails with Overloaded unless minFreeBytes remain free after the caller has written size more bytes.
func (m *Monitor) Reserve(size, minFreeBytes int64) error {
	if m.deductBytes(size, minFreeBytes, sampleInterval) == nil || m.deductBytes(size, minFreeBytes, 0) == nil {
		return nil
	}
	if reclaim := m.reclaim.Load(); reclaim != nil {
		(*reclaim)()
	}
	return m.deductBytes(size, minFreeBytes, 0)
}

func (m *Monitor) deductBytes(size, minFreeBytes int64, maxSampleAge time.Duration) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	// If the directory cannot be read, the write reports the cause.
	if m.refreshSample(maxSampleAge) == nil && m.freeBytes-size < minFreeBytes {
		return newShortageError(m.freeBytes, minFreeBytes+size)
	}
	m.freeBytes -= size
	return nil
}

// ReserveTemporary is Reserve for a file that a request needs. Files of its kind already take heldBytes.
// Only their first allowanceBytes can make the node refuse writes. Those keep reads working on a full disk.
func (m *Monitor) ReserveTemporary(size, heldBytes, allowanceBytes int64) error {
	switch {
	case heldBytes+size <= allowanceBytes:
		return m.Reserve(size, MinForReads)
	case m.GetFreeBytes()+heldBytes < MinForWrites: // The node refuses writes without these files too.
		return m.Reserve(size, MinForHousekeeping)
	}
	return m.Reserve(size, MinForTemporaryFiles)
}
