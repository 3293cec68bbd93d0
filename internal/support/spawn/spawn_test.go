package spawn

import (
	"io"
	"os"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCommand_Start_passesArgumentsEnvironmentAndFiles(t *testing.T) {
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	command := Command{
		Path: "/bin/sh", Arguments: []string{"sh", "-c", `echo "$NAME" >&3; exit 7`}, Environment: []string{"NAME=value"},
		Files: []*os.File{os.Stderr, os.Stderr, os.Stderr, writer}, ExecTimeout: time.Minute,
	}
	child, err := command.Start()
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	output, err := io.ReadAll(reader)
	require.NoError(t, err)
	require.Equal(t, "value\n", string(output))
	state, err := child.Wait()
	require.NoError(t, err)
	require.Equal(t, 7, state.ExitCode())
}

func TestCommand_Start_reportsFailedExec(t *testing.T) {
	_, err := (&Command{Path: "/nonexistent", Files: []*os.File{os.Stderr}, ExecTimeout: time.Minute}).Start()
	require.ErrorIs(t, err, syscall.ENOENT)
}

func TestCommand_Start_killsChildThatStopsBeforeExec(t *testing.T) {
	go func() {
		for t.Context().Err() == nil {
			runtime.GC()
		}
	}()
	command := Command{Path: "/bin/sh", Files: []*os.File{os.Stderr}, ExecTimeout: 200 * time.Millisecond, StopsBeforeExec: true}
	child, err := command.Start()
	require.NoError(t, err)
	state, err := child.Wait()
	require.NoError(t, err)
	require.Equal(t, syscall.SIGKILL, state.Sys().(syscall.WaitStatus).Signal())
}
