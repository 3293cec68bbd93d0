package durabletest

import (
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// MeasureWrites calls write. It returns the bytes written to files, and the most that one file received without
// a sync or the start of a writeback.
func MeasureWrites(t testing.TB, write func() error) (totalBytes, maxDirtyBytes int) {
	t.Helper()
	stop := startTrace(t, "--trace=write,pwrite64,fsync,fdatasync,sync_file_range")
	require.NoError(t, write())
	dirtyBytes := map[string]int{}
	for _, call := range stop() {
		if len(call.paths) == 0 {
			continue
		}
		path := call.paths[0]
		if strings.Contains(call.name, "sync") {
			delete(dirtyBytes, path)
		} else if count, err := strconv.Atoi(call.result); err == nil {
			dirtyBytes[path] += count
			totalBytes, maxDirtyBytes = totalBytes+count, max(maxDirtyBytes, dirtyBytes[path])
		}
	}
	return totalBytes, maxDirtyBytes
}
