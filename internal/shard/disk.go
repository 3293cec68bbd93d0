package shard

import (
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"gitfleet/internal/support/failpoint"
	"gitfleet/internal/support/status"
)

// Below a watermark the work is refused, which leaves room for the next more important
// kind. Deletions are never refused.
const (
	minFreeBytesForExtents     = 1 << 30
	minFreeBytesForWrites      = 512 << 20
	minFreeBytesForCheckpoints = 32 << 20
	// bytesPerInode makes the watermarks apply to free inodes as well.
	bytesPerInode = 64 << 10

	// ownerChangeTimeout exceeds the time in which placement moves leadership off a full disk.
	ownerChangeTimeout = 6 * time.Second

	diskSampleInterval = 250 * time.Millisecond
)

// diskMonitor samples the free space of the data directory on demand.
type diskMonitor struct {
	directory string
	mutex     sync.Mutex
	sampledAt time.Time
	freeBytes int64
	// fullSince is when freeBytes fell below minFreeBytesForExtents, or zero.
	fullSince time.Time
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
		if d.freeBytes >= minFreeBytesForExtents {
			d.fullSince = time.Time{}
		} else if d.fullSince.IsZero() {
			d.fullSince = d.sampledAt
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

// checkOwnerSpace is checkFreeBytes for a client's write. While another replica may be about to
// take over, it fails with Unavailable, so that the gateway holds the request and repeats it.
func (d *diskMonitor) checkOwnerSpace(minimum int64) error {
	err := d.checkFreeBytes(minimum)
	if err == nil {
		return nil
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if time.Since(d.fullSince) < ownerChangeTimeout {
		return status.Errorf(status.Unavailable, "%s", status.Convert(err).Message)
	}
	return err
}

// GetFreeBytes returns the free space of the data directory, or 0 if it cannot be read.
func (s *Service) GetFreeBytes() int64 {
	freeBytes, _ := s.disk.getFreeBytes()
	return freeBytes
}
