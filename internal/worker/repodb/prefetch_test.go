package repodb

import (
	"context"
	"os"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"gitfleet/internal/support/prerequisite"
)

// measurePrefetch pads the database of h to minCheckpointPrefetchBytes, evicts it from the page cache,
// and returns the fraction that PrefetchForCheckpoint reads again.
func (h *history) measurePrefetch(ctx context.Context) float64 {
	file, err := os.OpenFile(GetPath(h.directory, h.repo), os.O_RDWR, 0)
	require.NoError(h.t, err)
	defer file.Close()
	require.NoError(h.t, file.Truncate(minCheckpointPrefetchBytes))
	mapped, err := unix.Mmap(int(file.Fd()), 0, minCheckpointPrefetchBytes, unix.PROT_READ, unix.MAP_SHARED)
	require.NoError(h.t, err)
	defer func() { require.NoError(h.t, unix.Munmap(mapped)) }()
	measureCachedFraction := func() (fraction float64) {
		residency := make([]byte, len(mapped)/os.Getpagesize())
		_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&mapped[0])), uintptr(len(mapped)), uintptr(unsafe.Pointer(&residency[0])))
		require.Zero(h.t, errno)
		for _, flags := range residency {
			fraction += float64(flags&1) / float64(len(residency))
		}
		return fraction
	}
	require.NoError(h.t, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
	if measureCachedFraction() > 0.1 {
		prerequisite.ReportMissing(h.t, "the file system of the temporary directory ignores FADV_DONTNEED")
	}
	PrefetchForCheckpoint(ctx, h.directory, h.repo)
	return measureCachedFraction()
}

func TestPrefetchForCheckpoint_readsALargeDatabase(t *testing.T) {
	t.Parallel()
	h := newHistory(t, 1, 10, 3*chunkBytes, 100)
	require.NoError(t, h.checkpoint(1, 10))
	canceledCtx, cancel := context.WithCancel(t.Context())
	cancel()
	require.Less(t, h.measurePrefetch(canceledCtx), 0.75)
	require.Greater(t, h.measurePrefetch(t.Context()), 0.75) // The last maxPendingPrefetchBytes may be pending.
}
