package diskio

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestSampleStall_followsTheOldestOperation(t *testing.T) {
	running := BeginRead()
	for range 5 {
		next := BeginRead()
		running.End()
		running = next
		require.Zero(t, SampleStall(time.Second), "overlapping operations that each end")
	}
	for seconds := range 5 {
		BeginRead().End()
		require.Equal(t, time.Duration(seconds+1)*time.Second, SampleStall(time.Second))
	}
	running.End()
	require.Zero(t, SampleStall(time.Second))
}

func TestWrite_reportsOnlyDeviceErrors(t *testing.T) {
	for directory, errno := range map[string]unix.Errno{"failing": unix.EIO, "full": unix.ENOSPC, "removed": unix.ENOENT} {
		require.ErrorIs(t, Write(directory, func() error { return &os.PathError{Op: "write", Err: errno} }), errno)
	}
	require.Equal(t, []string{"failing"}, TakeFailedDirectories())
	require.Empty(t, TakeFailedDirectories())
}
