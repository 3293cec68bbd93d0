package shard

import (
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"gitfleet/internal/failpoint"
	"gitfleet/internal/status"
)

// Below a watermark the work is refused, which leaves room for the next more important
// kind. Deletions are never refused.
const (
	minFreeBytesForBlobs       = 1 << 30
	minFreeBytesForWrites      = 512 << 20
	minFreeBytesForCheckpoints = 32 << 20
	// bytesPerInode makes the watermarks apply to free inodes as well.
	bytesPerInode = 64 << 10

	diskSampleInterval = 250 * time.Millisecond
)

// diskMonitor samples the free space of the data directory on demand.
type diskMonitor struct {
	directory string
	mutex     sync.Mutex
	sampledAt time.Time
	freeBytes int64
}

func (d *diskMonitor) getFreeBytes() (int64, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if time.Since(d.sampledAt) > diskSampleInterval {
		var stat unix.Statfs_t
		if err := unix.Statfs(d.directory, &stat); err != nil {
			return 0, status.Errorf(status.Unavailable, "read the free space of the data directory: %v", err)
		}
		d.sampledAt, d.freeBytes = time.Now(), int64(stat.Bavail)*stat.Bsize
		if stat.Files > 0 && stat.Ffree < uint64(d.freeBytes/bytesPerInode) {
			d.freeBytes = int64(stat.Ffree) * bytesPerInode
		}
		if failpoint.IsSet(failpoint.LowDiskSpace) {
			d.freeBytes = 300 << 20
		}
		freeBytesGauge.Set(float64(d.freeBytes))
	}
	return d.freeBytes, nil
}

func (d *diskMonitor) checkFreeBytes(minimum int64) error {
	freeBytes, err := d.getFreeBytes()
	if err == nil && freeBytes < minimum {
		return status.Errorf(status.Overloaded, "the disk of the repository's node is nearly full: space or inodes for %d MB are free and %d MB are required", freeBytes>>20, minimum>>20)
	}
	return err
}

// GetFreeBytes returns the free space of the data directory, or 0 if it cannot be read.
func (s *Service) GetFreeBytes() int64 {
	freeBytes, _ := s.disk.getFreeBytes()
	return freeBytes
}
