package wal

import (
	"errors"
	"os"
	"runtime"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"gitfleet/internal/support/failpoint"
	"gitfleet/internal/support/threads"
)

// These mirror linux/aio_abi.h.
const (
	commandDataSync     = 3
	flagEventDescriptor = 1
)

type aioRequest struct {
	_                      [2]uint64
	command, _             uint16
	descriptor             uint32
	_                      [4]uint64
	flags, eventDescriptor uint32
}

type aioEvent struct{ _, _, result, _ int64 }

// asyncSyncer runs fdatasync in a kernel thread, and waits for it in the runtime's poller. An ordinary
// system call keeps the caller's processor, which may be the only one, for up to 20 ms.
// It runs one sync at a time. See journal/design/thread-count.md.
type asyncSyncer struct {
	context uintptr
	// completions is an eventfd. It is never read, because the poller is edge-triggered.
	completions *os.File
	requests    [1]*aioRequest
}

// openAsyncSyncer fails if the kernel lacks asynchronous I/O or has reached fs.aio-max-nr.
func openAsyncSyncer() (*asyncSyncer, error) {
	descriptor, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("eventfd", err)
	}
	s := &asyncSyncer{completions: os.NewFile(uintptr(descriptor), "eventfd")}
	s.requests[0] = &aioRequest{command: commandDataSync, flags: flagEventDescriptor, eventDescriptor: uint32(descriptor)}
	_, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&s.context)), 0)
	if errno != 0 {
		return nil, errors.Join(os.NewSyscallError("io_setup", errno), s.completions.Close())
	}
	return s, nil
}

// startSync is followed by waitForSync, unless it fails.
func (s *asyncSyncer) startSync(file *os.File) error {
	s.requests[0].descriptor = uint32(file.Fd())
	_, _, errno := unix.RawSyscall(unix.SYS_IO_SUBMIT, s.context, 1, uintptr(unsafe.Pointer(&s.requests)))
	runtime.KeepAlive(file)
	return convertErrno("io_submit", errno)
}

func (s *asyncSyncer) waitForSync() error {
	var event aioEvent
	var count uintptr
	var errno syscall.Errno
	raw, _ := s.completions.SyscallConn() // It fails only for a nil file.
	err := raw.Read(func(uintptr) (isDone bool) {
		count, _, errno = unix.RawSyscall6(unix.SYS_IO_GETEVENTS, s.context, 0, 1, uintptr(unsafe.Pointer(&event)), 0, 0)
		return count != 0 && errno != unix.EINTR // EINTR also means that there is no event yet.
	})
	if err != nil || errno != 0 {
		// The next sync would take the event of this one for its own.
		panic(errors.Join(errors.New("wal: cannot receive the result of a sync"), err, convertErrno("io_getevents", errno)))
	}
	return event.getError()
}

func (e aioEvent) getError() error { return convertErrno("fdatasync", syscall.Errno(-e.result)) }

func (s *asyncSyncer) close() error {
	_, _, errno := unix.Syscall(unix.SYS_IO_DESTROY, s.context, 0, 0)
	return errors.Join(convertErrno("io_destroy", errno), s.completions.Close())
}

func convertErrno(systemCall string, errno syscall.Errno) error {
	if errno == 0 {
		return nil
	}
	return os.NewSyscallError(systemCall, errno)
}

func syncData(file *os.File) error {
	threads.BeginBlockingCall()
	defer threads.EndBlockingCall()
	return os.NewSyscallError("fdatasync", unix.Fdatasync(int(file.Fd())))
}

// syncBatch is syncData, but blocks no thread while Config.NeedsAsyncSync, if the kernel allows that.
func (l *Log) syncBatch(file *os.File) error {
	isAsync := l.needsAsyncSync != nil && l.needsAsyncSync() || failpoint.IsSet(failpoint.ForcedAsyncSync)
	if !isAsync {
		return syncData(file)
	}
	// Starting the writeback here charges most of the CPU time to this process. Without a flag
	// that waits, the call consumes no error of the file.
	err := unix.SyncFileRange(int(file.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE)
	if err != nil && !errors.Is(err, errors.ErrUnsupported) {
		return os.NewSyscallError("sync_file_range", err)
	}
	if l.asyncSyncer == nil {
		l.asyncSyncer, _ = openAsyncSyncer() // A failure costs only CPU time.
	}
	if l.asyncSyncer == nil || l.asyncSyncer.startSync(file) != nil {
		return syncData(file)
	}
	failpoint.WaitForDelay(failpoint.AsyncSync)
	return l.asyncSyncer.waitForSync()
}
