package node

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"gitfleet/internal/support/threads"
)

const (
	// minHugeHeapBytes is the heap goal from which huge pages repay their conversion.
	minHugeHeapBytes = 256 << 20
	hugePageBytes    = 2 << 20
	// Pages are converted in steps of minCollapseStep, each followed by a pause of collapsePauseFactor times its duration.
	// One page takes milliseconds in a virtual machine, so a whole heap at once would occupy a CPU for seconds.
	minCollapseStep     = time.Millisecond
	collapsePauseFactor = 15
)

var hugePagePacer = rate.Sometimes{Interval: 20 * time.Second}

// requestHugePages follows a garbage collection. It has the kernel back the heap, up to goalBytes, with huge
// pages, which saves a busy node several percent of its CPU time. See journal/design/huge-pages.md.
//
// The runtime allocates the lowest free address, so the heap fills the range that starts with the ballast
// before its next collection anyway. Memory above that range is still returned to the kernel.
func requestHugePages(goalBytes uint64) {
	if goalBytes >= minHugeHeapBytes {
		go hugePagePacer.Do(func() { collapsePagesAfter(heapBallast, goalBytes, collapseHugePage) })
	}
}

// collapsePagesAfter converts the pages between the end of ballast and goalBytes from its start. That changes
// no content. Unlike with MADV_HUGEPAGE, no later page fault waits for the compaction of memory.
func collapsePagesAfter(ballast []byte, goalBytes uint64, collapsePage func(address uintptr)) {
	start := uintptr(unsafe.Pointer(unsafe.SliceData(ballast)))
	address := (start + uintptr(len(ballast)) + hugePageBytes - 1) &^ (hugePageBytes - 1)
	end := (start + uintptr(goalBytes)) &^ (hugePageBytes - 1)
	for address < end {
		threads.BeginBlockingCall()
		startTime := time.Now()
		for ; address < end && time.Since(startTime) < minCollapseStep; address += hugePageBytes {
			collapsePage(address)
		}
		threads.EndBlockingCall()
		time.Sleep(collapsePauseFactor * time.Since(startTime))
	}
}

// collapseHugePage returns at once for a page that is already huge. Its failure only costs time.
func collapseHugePage(address uintptr) {
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, address, hugePageBytes, unix.MADV_COLLAPSE)
}
