// Package spill provides byte buffers that move from the heap to temporary files when
// a memory budget is used up.
//
// A spilled buffer is read through a shared file mapping, so algorithms work on plain
// slices of any size while the kernel keeps only their working set in memory.
// A disk fault can change such a slice, so VerifyReads must precede every result.
package spill

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"gitfleet/internal/support/budget"
	"gitfleet/internal/support/tempfile"
)

// ErrExhausted reports that a buffer fits neither the memory nor the disk budget.
var ErrExhausted = errors.New("temporary space is exhausted")

// Under cgroup v1 the kernel does not throttle a process that dirties pages, and kills
// it if reclaim finds only dirty ones; it does wait for pages that are under writeback.
// So a Space whose files exceed maxDirtyBytes starts writeback every writebackInterval.
const (
	maxDirtyBytes     = 32 << 20
	writebackInterval = 200 * time.Millisecond
)

// Space is the budget of a set of buffers. It is safe for concurrent use and holds no
// resources once all of its buffers are released.
type Space struct {
	// Directory receives the unlinked temporary files. Empty means os.TempDir.
	Directory string
	// MaxMemoryBytes and MaxDiskBytes limit the sums of the live buffers' capacities.
	MaxMemoryBytes int64
	MaxDiskBytes   int64
	// Account, which may be nil, is charged for both, because a file occupies dirty pages.
	Account *budget.Account
	// ReserveBytes, unless it is nil, precedes the growth of the files from heldBytes by size.
	ReserveBytes func(size, heldBytes int64) error

	memoryBytes atomic.Int64
	diskBytes   atomic.Int64

	mutex sync.Mutex
	files map[*tempfile.File]struct{}
	// timer is not nil while a call of startWriteback is pending.
	timer *time.Timer
}

func reserveBytes(used *atomic.Int64, size, limit int64) bool {
	if used.Add(size) > limit {
		used.Add(-size)
		return false
	}
	return true
}

func (s *Space) reserveDisk(size int64) error {
	if !reserveBytes(&s.diskBytes, size, s.MaxDiskBytes) {
		return fmt.Errorf("%w: the limit is %d bytes", ErrExhausted, s.MaxDiskBytes)
	}
	if err := s.Account.Charge(size); err != nil {
		s.diskBytes.Add(-size)
		return err
	}
	if s.ReserveBytes == nil {
		return nil
	}
	err := s.ReserveBytes(size, s.diskBytes.Load()-size)
	if err != nil {
		s.releaseDisk(size)
	}
	return err
}

func (s *Space) releaseDisk(size int64) {
	s.diskBytes.Add(-size)
	s.Account.Uncharge(size)
}

func (s *Space) reserveMemory(size int64) bool {
	if !reserveBytes(&s.memoryBytes, size, s.MaxMemoryBytes) {
		return false
	}
	if s.Account.Charge(size) != nil { // The attempt to spill reports the refusal.
		s.memoryBytes.Add(-size)
		return false
	}
	return true
}

func (s *Space) releaseMemory(size int64) {
	s.memoryBytes.Add(-size)
	s.Account.Uncharge(size)
}

func (s *Space) createFile() (*tempfile.File, error) {
	file, err := tempfile.Create(s.Directory, "spill-")
	if err != nil {
		return nil, err
	}
	registerFile(file)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.timer == nil {
		s.files = map[*tempfile.File]struct{}{}
		s.timer = time.AfterFunc(writebackInterval, s.startWriteback)
	}
	s.files[file] = struct{}{}
	return file, nil
}

func (s *Space) closeFile(file *tempfile.File) {
	s.mutex.Lock()
	delete(s.files, file)
	s.mutex.Unlock()
	unregisterFile(file)
	file.Close()
}

func (s *Space) startWriteback() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.files) == 0 {
		s.timer = nil
		return
	}
	for file := range s.files {
		s.limitDirtyPages(file)
	}
	s.timer.Reset(writebackInterval)
}

func (s *Space) limitDirtyPages(file *tempfile.File) {
	if s.diskBytes.Load() > maxDirtyBytes {
		_ = recordDamage(syncFrom(file, 0, unix.SYNC_FILE_RANGE_WRITE))
	}
}
