package health

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/storage/durable"
	"gitfleet/internal/storage/durable/durabletest"
	"gitfleet/internal/support/diskio"
)

func TestCheckDirectories_followsADirectoryInWhichAWriteHasFailed(t *testing.T) {
	suspects, directory := map[string]*suspectedDirectory{}, filepath.Join(t.TempDir(), "7")
	require.NoError(t, os.WriteFile(directory, nil, 0o600)) // That fails the writes of root too.
	require.False(t, checkDirectories(suspects), "nothing has used the path")
	diskio.ReportFailure(filepath.Dir(directory))
	require.False(t, checkDirectories(suspects), "an error that does not recur")

	require.Error(t, durable.WriteFile(filepath.Join(directory, "file"), nil))
	for range 2 * recoveryCheckCount {
		require.True(t, checkDirectories(suspects))
	}
	require.NoError(t, os.Remove(directory))
	for range recoveryCheckCount {
		require.True(t, checkDirectories(suspects))
	}
	require.False(t, checkDirectories(suspects))
	require.NoFileExists(t, filepath.Join(filepath.Dir(directory), probeFileName))
}

func TestSampleFileStall_growsWhileTheWritesOfOneFileHang(t *testing.T) {
	path := filepath.Join(t.TempDir(), "database")
	require.NoError(t, os.WriteFile(path, []byte("content"), 0o600))
	restoreWrites, result := durabletest.BlockWrites(t, path), make(chan error)
	go func() { result <- durable.SyncFile(path) }()
	require.Eventually(t, func() bool { return SampleFileStall() >= minFaultStall }, time.Minute, time.Millisecond)
	restoreWrites()
	require.NoError(t, <-result)
	require.Zero(t, SampleFileStall())
}
