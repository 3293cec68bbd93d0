package threads

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// ReadCPUTime returns the CPU time of all threads of a process, or 0 if it has exited. pid 0 is this process.
func ReadCPUTime(pid int) time.Duration {
	clock := ^pid<<3 | 2 // This is the id that clock_getcpuclockid(3) computes.
	var value unix.Timespec
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, uintptr(clock), uintptr(unsafe.Pointer(&value)), 0)
	return time.Duration(value.Nano())
}
