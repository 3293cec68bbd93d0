package localcluster

import (
	"os/exec"
	"runtime"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStartChild_survivesTheEndOfOtherThreads(t *testing.T) {
	command, exited := exec.Command("cat"), make(chan error, 1)
	input, err := command.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, StartChild(command, func(err error) { exited <- err }))
	for range 200 {
		var locker sync.WaitGroup
		locker.Go(runtime.LockOSThread)
		locker.Wait()
	}
	_ = input.Close() // Wait has closed it if the process was signalled.
	require.NoError(t, <-exited)
}
