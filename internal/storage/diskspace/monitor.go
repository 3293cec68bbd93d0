// Package diskspace samples the free space of the data directory and refuses work below its watermarks.
// See journal/design/disk-reservations.md.
package diskspace

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sys/unix"

	"gitfleet/internal/support/failpoint"
	"gitfleet/internal/support/status"
)

// Below a watermark of free bytes the work is refused, which leaves room for the next more important
// kind. Deletions of repositories, expiry and revocations are never refused.
const (
	// MinForCache applies to files that only save work. Below it, the cache also evicts.
	MinForCache = 2 << 30
	// MinForExtents applies to large pushes, LFS objects and the rewriting of old files.
	MinForExtents = 1 << 30
	// MinForTemporaryFiles applies to the files that a request needs until its end, and to the output of a compaction.
	MinForTemporaryFiles = MinForWrites + 32<<20
	MinForWrites         = 512 << 20
	// MinForAuditedChanges applies to settings and new tokens, whose audit records no deletion frees.
	MinForAuditedChanges = 256 << 20
	// MinForHousekeeping applies to a compaction that pushes wait for, a collection on a full disk, and the replacement of a damaged file.
	MinForHousekeeping = 256 << 20
	MinForRefDeletions = 64 << 20
	MinForCheckpoints  = 32 << 20
	// MinForReads applies to the allowance of ReserveTemporary. A node is ready, and must serve reads, down to MinForCheckpoints.
	MinForReads    = 20 << 20
	MinForRestores = 16 << 20
	// bytesPerInode makes the watermarks apply to free inodes as well.
	bytesPerInode = 64 << 10

	// OwnerChangeTimeout exceeds the time in which placement moves leadership off a full disk.
	OwnerChangeTimeout = 6 * time.Second

	sampleInterval = 250 * time.Millisecond
)

var freeBytesGauge = promauto.NewGauge(prometheus.GaugeOpts{Name: "gitfleet_disk_free_bytes", Help: "Free space in the data directory."})

// Monitor samples the free space of the data directory on demand.
type Monitor struct {
	directory string
	// reclaim is the argument of SetReclaimer, or nil.
	reclaim   atomic.Pointer[func()]
	mutex     sync.Mutex
	sampledAt time.Time
	// freeBytes is the last sample less the reservations since then.
	freeBytes  int64
	totalBytes int64
	// fullSince is when freeBytes fell below MinForExtents, or zero.
	fullSince time.Time
}

// NewMonitor returns a Monitor of the file system that holds directory.
func NewMonitor(directory string) *Monitor { return &Monitor{directory: directory} }

// NewFixedMonitor returns a Monitor for tests, which always reports freeBytes.
func NewFixedMonitor(freeBytes int64) *Monitor {
	return &Monitor{sampledAt: time.Now().AddDate(1, 0, 0), freeBytes: freeBytes, totalBytes: math.MaxInt64}
}

// GetFreeBytes returns the free space, or 0 if it cannot be read.
func (m *Monitor) GetFreeBytes() int64 {
	freeBytes, _ := m.sampleFreeBytes()
	return freeBytes
}

// GetTotalBytes returns the capacity of the file system, or 0 if it has never been read.
func (m *Monitor) GetTotalBytes() int64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	_ = m.refreshSample(sampleInterval) // The capacity rarely changes.
	return m.totalBytes
}

func (m *Monitor) sampleFreeBytes() (int64, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if err := m.refreshSample(sampleInterval); err != nil {
		return 0, err
	}
	return m.freeBytes, nil
}

// refreshSample replaces a sample that is at least maxAge old. The caller holds m.mutex.
func (m *Monitor) refreshSample(maxAge time.Duration) error {
	if time.Since(m.sampledAt) < maxAge {
		return nil
	}
	var stat unix.Statfs_t
	if err := unix.Statfs(m.directory, &stat); err != nil {
		return status.Errorf(status.Unavailable, "read the free space of the data directory: %v", err)
	}
	m.sampledAt, m.freeBytes, m.totalBytes = time.Now(), int64(stat.Bavail)*stat.Bsize, int64(stat.Blocks)*stat.Bsize
	if stat.Files > 0 && stat.Ffree < uint64(m.freeBytes/bytesPerInode) {
		m.freeBytes = int64(stat.Ffree) * bytesPerInode
	}
	if failpoint.IsSet(failpoint.LowDiskSpace) {
		m.freeBytes = 300 << 20
	} else if failpoint.IsSet(failpoint.ScarceDiskSpace) {
		m.freeBytes = 520 << 20
	}
	freeBytesGauge.Set(float64(m.freeBytes))
	m.freeBytes = deductPendingBytes(m.freeBytes)
	if m.freeBytes >= MinForExtents {
		m.fullSince = time.Time{}
	} else if m.fullSince.IsZero() {
		m.fullSince = m.sampledAt
	}
	return nil
}

// CheckFreeBytes fails with Overloaded if fewer than minimum bytes are free.
func (m *Monitor) CheckFreeBytes(minimum int64) error {
	freeBytes, err := m.sampleFreeBytes()
	if err == nil && freeBytes < minimum {
		return newShortageError(freeBytes, minimum)
	}
	return err
}

// CheckOwnerSpace is CheckFreeBytes for a client's write. While another replica may be about to
// take over, it fails with Unavailable, so that the gateway holds the request and repeats it.
func (m *Monitor) CheckOwnerSpace(minimum int64) error {
	err := m.CheckFreeBytes(minimum)
	if err == nil {
		return nil
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if time.Since(m.fullSince) < OwnerChangeTimeout {
		return status.Errorf(status.Unavailable, "%s", status.Convert(err).Message)
	}
	return err
}

func newShortageError(freeBytes, requiredBytes int64) error {
	return status.Errorf(status.Overloaded, "the disk of the repository's node is nearly full: space or inodes for %d MB are free and %d MB are required", freeBytes>>20, requiredBytes>>20)
}
