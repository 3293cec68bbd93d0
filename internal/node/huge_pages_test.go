package node

import (
	"testing"
	"testing/synctest"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestCollapsePagesAfter_makesOnlyTheRangeUpToTheGoalResident(t *testing.T) {
	const partBytes, pageStride = 8 << 20, 1 << 20
	mapped, err := unix.Mmap(-1, 0, 4*partBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(mapped)) }()
	for offset := 0; offset < len(mapped); offset += pageStride {
		mapped[offset] = 1
	}
	countResidentPages := func(partIndex int) (count int) {
		residency := make([]byte, partBytes/unix.Getpagesize())
		_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&mapped[partIndex*partBytes])), partBytes, uintptr(unsafe.Pointer(&residency[0])))
		require.Zero(t, errno)
		for _, flags := range residency {
			count += int(flags & 1)
		}
		return count
	}
	if countResidentPages(0)+countResidentPages(1)+countResidentPages(2) != 3*partBytes/pageStride {
		t.Skip("this kernel uses huge pages by itself")
	}
	if err := unix.Madvise(mapped[3*partBytes:], unix.MADV_COLLAPSE); err != nil {
		t.Skipf("this kernel has no huge pages to spare: %v", err)
	}
	collapsePagesAfter(mapped[:partBytes], 2*partBytes, collapseHugePage)
	require.Equal(t, partBytes/pageStride, countResidentPages(0))
	require.Greater(t, countResidentPages(1), partBytes/unix.Getpagesize()/2)
	require.Equal(t, partBytes/pageStride, countResidentPages(2))
	for offset := 0; offset < len(mapped); offset += pageStride {
		require.Equal(t, []byte{1, 0}, mapped[offset:offset+2])
	}
}

func TestCollapsePagesAfter_pausesAfterSlowPagesOnly(t *testing.T) {
	const pageCount = 50
	ballast := make([]byte, hugePageBytes)
	for _, pageDuration := range []time.Duration{0, 4 * minCollapseStep} {
		synctest.Test(t, func(t *testing.T) {
			startTime, collapsedCount := time.Now(), 0
			collapsePagesAfter(ballast, pageCount*hugePageBytes, func(address uintptr) {
				require.Zero(t, address%hugePageBytes)
				require.Equal(t, time.Duration(collapsedCount)*(1+collapsePauseFactor)*pageDuration, time.Since(startTime))
				collapsedCount++
				time.Sleep(pageDuration)
			})
			require.InDelta(t, pageCount-1, collapsedCount, 1)
		})
	}
}
