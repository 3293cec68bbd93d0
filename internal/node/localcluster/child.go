package localcluster

import (
	"os/exec"
	"runtime"
	"syscall"
)

// StartChild starts command in a process group of its own, and calls onExit with the result of its Wait.
// The process gets SIGTERM if this program dies.
func StartChild(command *exec.Cmd, onExit func(error)) error {
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGTERM}
	started := make(chan error)
	go func() {
		// The kernel sends the signal when the parent thread ends, so no other goroutine may lock and end it.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := command.Start()
		started <- err
		if err == nil {
			onExit(command.Wait())
		}
	}()
	return <-started
}
