// Package spawn starts a child process that cannot stop its parent.
//
// os.StartProcess waits for the exec in a raw system call. If the child stops or blocks before that,
// the parent's next garbage collection waits for the calling thread and suspends every goroutine.
// A thread in a cgo call delays no collection.
package spawn

// #include <stdlib.h>
// #include "spawn.h"
import "C"

import (
	"fmt"
	"os"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"
)

// Command describes a child.
type Command struct {
	Path                   string
	Arguments, Environment []string
	// Files become the descriptors from 0 on, in blocking mode.
	Files []*os.File
	// ExecTimeout is the time after which a child that has not executed Path is killed.
	ExecTimeout time.Duration
	// StopsBeforeExec makes the child send itself SIGSTOP, for tests.
	StopsBeforeExec bool
}

// Start returns the child, which the caller must wait for. The child may have been killed.
func (c *Command) Start() (*os.Process, error) {
	descriptors := make([]C.int, len(c.Files))
	for index, file := range c.Files {
		descriptors[index] = C.int(file.Fd())
	}
	defer runtime.KeepAlive(c.Files)
	path, arguments, environment := C.CString(c.Path), copyStrings(c.Arguments), copyStrings(c.Environment)
	defer freeStrings([]*C.char{path}, arguments, environment)

	pid := new(int32)
	stopTimeout := killAfterTimeout(pid, c.ExecTimeout)
	errno := C.spawn_child(path, &arguments[0], &environment[0], &descriptors[0], C.int(len(descriptors)), C.bool(c.StopsBeforeExec), (*C.int32_t)(pid))
	stopTimeout()
	if errno == 0 {
		return os.FindProcess(int(*pid))
	}
	if *pid > 0 {
		_, _ = syscall.Wait4(int(*pid), nil, 0, nil) // The child has exited, and errno is the reason.
	}
	return nil, fmt.Errorf("execute %s: %w", c.Path, syscall.Errno(errno))
}

// killAfterTimeout kills the process *pid once that has existed for timeout. It sends no signal after stop has returned.
func killAfterTimeout(pid *int32, timeout time.Duration) (stop func()) {
	stopped := make(chan struct{})
	go func() {
		// Counting intervals keeps a pause of this process from counting as a delay of the child.
		const intervalCount = 4
		for elapsedCount := 0; ; {
			select {
			case stopped <- struct{}{}:
				return
			case <-time.After(timeout / intervalCount):
			}
			if child := int(atomic.LoadInt32(pid)); child > 0 {
				if elapsedCount++; elapsedCount == intervalCount {
					_ = syscall.Kill(child, syscall.SIGKILL) // It has not been reaped, so the id is still its own.
				}
			}
		}
	}()
	return func() { <-stopped }
}

// copyStrings returns C copies of values, followed by nil.
func copyStrings(values []string) []*C.char {
	copies := make([]*C.char, len(values)+1)
	for index, value := range values {
		copies[index] = C.CString(value)
	}
	return copies
}

func freeStrings(lists ...[]*C.char) {
	for _, list := range lists {
		for _, value := range list {
			C.free(unsafe.Pointer(value))
		}
	}
}
