// Package diskspace samples the free space of the data directory and refuses work below its watermarks.
package diskspace

import (
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sys/unix"

	"gitfleet/internal/support/failpoint"
	"gitfleet/internal/support/status"
)

// Below a watermark of free bytes the work is refused, which leaves room for the next more important
// kind. Deletions are never refused.
const (
	MinForExtents = 1 << 30
	MinForWrites  = 512 << 20
	// MinForAuditedChanges applies to settings, restores and new tokens, whose audit records no deletion frees.
	MinForAuditedChanges = 256 << 20
	MinForCheckpoints    = 32 << 20
	// bytesPerInode makes the watermarks apply to free inodes as well.
	bytesPerInode = 64 << 10

	// ownerChangeTimeout exceeds the time in which placement moves leadership off a full disk.
	ownerChangeTimeout = 6 * time.Second

	sampleInterval = 250 * time.Millisecond
)

var freeBytesGauge = promauto.NewGauge(prometheus.GaugeOpts{Name: "gitfleet_disk_free_bytes", Help: "Free space in the data directory."})

// Monitor samples the free space of the data directory on demand.
type Monitor struct {
	directory string
	mutex     sync.Mutex
	sampledAt time.Time
	freeBytes int64
	// fullSince is when freeBytes fell below MinForExtents, or zero.
	fullSince time.Time
}

// NewMonitor returns a Monitor of the file system that holds directory.
func NewMonitor(directory string) *Monitor { return &Monitor{directory: directory} }

// NewFixedMonitor returns a Monitor for tests, which always reports freeBytes.
func NewFixedMonitor(freeBytes int64) *Monitor {
	return &Monitor{sampledAt: time.Now().AddDate(1, 0, 0), freeBytes: freeBytes}
}

// GetFreeBytes returns the free space, or 0 if it cannot be read.
func (m *Monitor) GetFreeBytes() int64 {
	freeBytes, _ := m.sampleFreeBytes()
	return freeBytes
}

func (m *Monitor) sampleFreeBytes() (int64, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if time.Since(m.sampledAt) > sampleInterval {
		var stat unix.Statfs_t
		if err := unix.Statfs(m.directory, &stat); err != nil {
			return 0, status.Errorf(status.Unavailable, "read the free space of the data directory: %v", err)
		}
		m.sampledAt, m.freeBytes = time.Now(), int64(stat.Bavail)*stat.Bsize
		if stat.Files > 0 && stat.Ffree < uint64(m.freeBytes/bytesPerInode) {
			m.freeBytes = int64(stat.Ffree) * bytesPerInode
		}
		if failpoint.IsSet(failpoint.LowDiskSpace) {
			m.freeBytes = 300 << 20
		}
		if m.freeBytes >= MinForExtents {
			m.fullSince = time.Time{}
		} else if m.fullSince.IsZero() {
			m.fullSince = m.sampledAt
		}
		freeBytesGauge.Set(float64(m.freeBytes))
	}
	return m.freeBytes, nil
}

// CheckFreeBytes fails with Overloaded if fewer than minimum bytes are free.
func (m *Monitor) CheckFreeBytes(minimum int64) error {
	freeBytes, err := m.sampleFreeBytes()
	if err == nil && freeBytes < minimum {
		return status.Errorf(status.Overloaded, "the disk of the repository's node is nearly full: space or inodes for %d MB are free and %d MB are required", freeBytes>>20, minimum>>20)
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
	if time.Since(m.fullSince) < ownerChangeTimeout {
		return status.Errorf(status.Unavailable, "%s", status.Convert(err).Message)
	}
	return err
}
