// Package diskio observes the real file operations of a process: how long the oldest one has run, and in which
// directories they fail. An operation costs two atomic additions, and reads no clock. See journal/design/failing-disks.md.
package diskio

import (
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"gitfleet/internal/support/threads"
)

// WriteAllowance is the part of a write that is no stall, because a sync on a busy disk can wait for many dirty pages.
const WriteAllowance = 17 * time.Second

// MaxFailedDirectories bounds the directories that are remembered. One that keeps failing is reported again.
const MaxFailedDirectories = 16

// tracker counts the running operations of two generations. A sample begins the next one only after the previous one has ended.
type tracker struct {
	generation atomic.Uint32
	counts     [2]atomic.Int64
	// age belongs to the caller of sampleAge.
	age time.Duration
}

func (t *tracker) begin() Operation {
	count := &t.counts[t.generation.Load()%2]
	count.Add(1)
	return Operation{count}
}

func (t *tracker) sampleAge(interval time.Duration) time.Duration {
	if t.age += interval; t.counts[(t.generation.Load()+1)%2].Load() == 0 {
		t.age = 0
		t.generation.Add(1)
	}
	return t.age
}

var (
	reads, writes tracker
	// mutex guards failedDirectories and the samples.
	mutex             sync.Mutex
	failedDirectories = map[string]bool{}
)

// Operation is a running system call, or a short series of them. It must not wait for anything but the disk.
type Operation struct{ count *atomic.Int64 }

// End is called once.
func (o Operation) End() { o.count.Add(-1) }

// BeginRead precedes an open or a read.
func BeginRead() Operation { return reads.begin() }

// Write runs write, which changes or syncs files in directory, and returns its result.
func Write(directory string, write func() error) error {
	defer writes.begin().End()
	err := write()
	if IsDeviceError(err) {
		ReportFailure(directory)
	}
	return err
}

// WriteAndWait is Write for an operation that usually waits for the device, such as a sync.
func WriteAndWait(directory string, write func() error) error {
	return threads.RunBlockingCall(func() error { return Write(directory, write) })
}

// IsDeviceError is false for a shortage of space, descriptors or memory, and for the errors that a concurrent removal causes.
func IsDeviceError(err error) bool {
	errno, _ := errors.AsType[unix.Errno](err)
	return slices.Contains([]unix.Errno{unix.EIO, unix.EROFS, unix.EPERM, unix.EACCES, unix.ENOTDIR, unix.EUCLEAN, unix.EBADMSG}, errno)
}

// ReportFailure adds directory to the next result of TakeFailedDirectories.
func ReportFailure(directory string) {
	mutex.Lock()
	defer mutex.Unlock()
	if len(failedDirectories) < MaxFailedDirectories {
		failedDirectories[directory] = true
	}
}

// TakeFailedDirectories returns the directories in which a write has had a device error since the last call.
func TakeFailedDirectories() []string {
	mutex.Lock()
	defer mutex.Unlock()
	defer clear(failedDirectories)
	return slices.Collect(maps.Keys(failedDirectories))
}

// SampleStall is called once in each interval, and returns for how long an operation has been overdue.
// It counts samples, so a pause of the process is no stall.
func SampleStall(interval time.Duration) time.Duration {
	mutex.Lock()
	defer mutex.Unlock()
	return max(reads.sampleAge(interval), writes.sampleAge(interval)-WriteAllowance)
}
