package chunkfile

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxCachedReadBytes bounds the duration of a raw system call, which cannot be preempted.
const maxCachedReadBytes = 64 << 10

// tryCachedRead reports whether it has filled parts, which have length bytes in total, from the
// page cache. It never waits for the disk, so it can bypass the runtime, which would wake its
// monitor thread at several times the cost of a short read. See journal/design/worker-cpu.md.
func tryCachedRead(descriptor int, offset, length int64, parts [][]byte) bool {
	vectors := make([]unix.Iovec, 0, 4)
	for _, part := range parts {
		vector := unix.Iovec{Base: unsafe.SliceData(part)}
		vector.SetLen(len(part))
		vectors = append(vectors, vector)
	}
	count, _, errno := unix.RawSyscall6(unix.SYS_PREADV2, uintptr(descriptor), uintptr(unsafe.Pointer(unsafe.SliceData(vectors))),
		uintptr(len(vectors)), uintptr(offset), uintptr(offset>>32), unix.RWF_NOWAIT)
	return errno == 0 && int64(count) == length
}
