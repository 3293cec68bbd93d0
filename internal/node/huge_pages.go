package node

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"
)

// minHugeHeapBytes is the heap goal from which huge pages repay their conversion.
const minHugeHeapBytes = 256 << 20

var hugePagePacer = rate.Sometimes{Interval: 20 * time.Second}

// requestHugePages follows a garbage collection. It has the kernel back the heap, up to goalBytes, with huge
// pages, which saves a busy node several percent of its CPU time. See journal/design/huge-pages.md.
//
// The runtime allocates the lowest free address, so the heap fills the range that starts with the ballast
// before its next collection anyway. Memory above that range is still returned to the kernel.
func requestHugePages(goalBytes uint64) {
	if goalBytes >= minHugeHeapBytes {
		go hugePagePacer.Do(func() { _ = collapsePagesAfter(heapBallast, goalBytes) }) // Small pages only cost time.
	}
}

// collapsePagesAfter converts the pages between the end of ballast and goalBytes from its start. That changes
// no content. Unlike with MADV_HUGEPAGE, no later page fault waits for the compaction of memory.
func collapsePagesAfter(ballast []byte, goalBytes uint64) unix.Errno {
	start, ballastBytes := uintptr(unsafe.Pointer(unsafe.SliceData(ballast))), uintptr(len(ballast))
	_, _, errno := unix.Syscall(unix.SYS_MADVISE, start+ballastBytes, max(uintptr(goalBytes), ballastBytes)-ballastBytes, unix.MADV_COLLAPSE)
	return errno
}
