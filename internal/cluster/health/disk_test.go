package health

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"gitfleet/internal/support/prerequisite"
)

func TestDiskProbe_lastingErrorIsAStall(t *testing.T) {
	prerequisite.SkipIfShort(t)
	path := filepath.Join(t.TempDir(), probeFileName)
	require.NoError(t, os.Mkdir(path, 0o700))
	probe := StartDiskProbe(t.Context(), filepath.Dir(path))
	require.Eventually(t, func() bool { return probe.GetStall() > 2*diskProbeInterval }, time.Minute, time.Millisecond)
	require.NoError(t, os.Remove(path))
	require.Eventually(t, func() bool { return probe.GetStall() == 0 }, time.Minute, time.Millisecond)
	require.False(t, isDeviceFailure(&os.PathError{Op: "write", Err: unix.ENOSPC}))
}
