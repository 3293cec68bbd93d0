package node

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"
)

var hugePagePacer = rate.Sometimes{Interval: 5 * time.Second}

// requestHugePages follows a garbage collection. It has the kernel back the heap, up to goalBytes, with huge
// pages, which saves a busy node several percent of its CPU time. See journal/design/huge-pages.md.
//
// The runtime allocates the lowest free address, so the heap fills the range that starts with the ballast
// before its next collection anyway. Memory above that range is still returned to the kernel.
func requestHugePages(goalBytes uint64) {
	go hugePagePacer.Do(func() {
		start := uintptr(unsafe.Pointer(unsafe.SliceData(heapBallast))) + heapBallastBytes
		// Unlike MADV_HUGEPAGE, this makes no page fault wait for compaction. It changes no content, so it may fail at any point.
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, uintptr(max(goalBytes, heapBallastBytes)-heapBallastBytes), unix.MADV_COLLAPSE)
	})
}
