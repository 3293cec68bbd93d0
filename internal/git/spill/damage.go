package spill

import (
	"cmp"
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sys/unix"

	"gitfleet/internal/support/failpoint"
	"gitfleet/internal/support/tempfile"
)

// A read from a mapping has no result that could report a lost page. So damage is detected after the read, and
// belongs to the process: any of its caches may already hold a value that was computed from that page.
var process = struct {
	// mutex also makes it one step to take a writeback error, which the kernel reports once, and to record it.
	mutex     sync.Mutex
	openFiles map[*tempfile.File]struct{}
	// damage is the first error of any file.
	damage error
}{openFiles: map[*tempfile.File]struct{}{}}

// VerifyReads fails with tempfile.ErrDamaged if any buffer of this process may ever have yielded wrong bytes. It
// must precede each result that leaves the process. After a failure, every value computed so far must be discarded.
//
// It detects a failed writeback of any buffer, and any difference in a released buffer.
func VerifyReads() error {
	process.mutex.Lock()
	defer process.mutex.Unlock()
	for file := range process.openFiles {
		process.damage = cmp.Or(process.damage, takeWritebackError(file))
	}
	return process.damage
}

// recordDamage returns err, which may be nil.
func recordDamage(err error) error {
	if err != nil {
		process.mutex.Lock()
		defer process.mutex.Unlock()
		process.damage = cmp.Or(process.damage, err)
	}
	return err
}

func registerFile(file *tempfile.File) {
	process.mutex.Lock()
	defer process.mutex.Unlock()
	process.openFiles[file] = struct{}{}
}

// unregisterFile follows the last read of file.
func unregisterFile(file *tempfile.File) {
	process.mutex.Lock()
	defer process.mutex.Unlock()
	process.damage = cmp.Or(process.damage, takeWritebackError(file))
	delete(process.openFiles, file)
}

// takeWritebackError does not block, because it waits for a range beyond the end of file. The kernel still reports
// the errors of the whole file, and records each one before it can evict the page.
func takeWritebackError(file *tempfile.File) error {
	const unusedOffset = 1 << 62
	return syncFrom(file, unusedOffset, unix.SYNC_FILE_RANGE_WAIT_BEFORE)
}

// syncFrom calls sync_file_range from offset to the end of file.
func syncFrom(file *tempfile.File, offset int64, flags int) error {
	err := unix.SyncFileRange(file.GetDescriptor(), offset, 0, flags)
	if err == nil || errors.Is(err, errors.ErrUnsupported) {
		return nil
	}
	return fmt.Errorf("%w: sync_file_range: %w", tempfile.ErrDamaged, err)
}

// injectPageLoss has the effect of a failed writeback and an eviction on the middle of file, if a test asks for it.
func injectPageLoss(file *tempfile.File) error {
	const pageBytes = 4 << 10
	if !failpoint.IsSet(failpoint.LostSpillPage) {
		return nil
	}
	offset := file.Size() / 2 / pageBytes * pageBytes
	return unix.Fallocate(file.GetDescriptor(), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, pageBytes)
}
