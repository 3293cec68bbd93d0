package filetest

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// SetDescriptorLimit lowers RLIMIT_NOFILE until the end of a test that is not parallel.
func SetDescriptorLimit(t testing.TB, limit uint64) {
	t.Helper()
	var previous unix.Rlimit
	require.NoError(t, unix.Getrlimit(unix.RLIMIT_NOFILE, &previous))
	require.NoError(t, unix.Setrlimit(unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: limit, Max: previous.Max}))
	t.Cleanup(func() { require.NoError(t, unix.Setrlimit(unix.RLIMIT_NOFILE, &previous)) })
}
