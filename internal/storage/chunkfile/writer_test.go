package chunkfile

import (
	"errors"
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"gitfleet/internal/support/prerequisite"
)

// openDrainedPipe returns a file that accepts every write and fails sync_file_range with ESPIPE.
func openDrainedPipe(t *testing.T) *os.File {
	reader, pipe, err := os.Pipe()
	require.NoError(t, err)
	t.Cleanup(func() { pipe.Close() })
	go func() {
		defer reader.Close()
		_, _ = io.Copy(io.Discard, reader)
	}()
	err = unix.SyncFileRange(int(pipe.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE)
	if !errors.Is(err, unix.ESPIPE) {
		prerequisite.ReportMissing(t, "sync_file_range of a pipe returned %v, expected ESPIPE", err)
	}
	return pipe
}

// The kernel reports a failed writeback once, so a later fsync of the file would succeed.
func TestWriter_failsPermanentlyAfterAFailedWriteback(t *testing.T) {
	pipe := openDrainedPipe(t)
	writeUnit := func(writer *Writer) error {
		_, err := writer.Write(make([]byte, writebackBytes))
		return err
	}
	for name, startWriteback := range map[string]func(*Writer) error{
		"asynchronous": writeUnit,
		"synchronous": func(writer *Writer) error {
			writer.isContended = true
			return writeUnit(writer)
		},
		"trailer": (*Writer).Finish,
	} {
		writer, err := NewWriter(t.TempDir(), DurableDirtyBytes)
		require.NoError(t, err)
		t.Cleanup(writer.Close)
		file := writer.file
		writer.file = pipe
		err = startWriteback(writer)
		writer.file = file
		require.ErrorIs(t, err, unix.ESPIPE, name)
		require.Error(t, writeUnit(writer), name)
		require.Error(t, writer.Finish(), name)
	}
}
