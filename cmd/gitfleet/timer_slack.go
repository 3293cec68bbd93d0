package main

import (
	"fmt"
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

const (
	kernelTimerSlack = 50 * time.Microsecond
	nodeTimerSlack   = 3 * time.Millisecond
)

// main stays on the first thread, because an exec from another would lose the parent-death signal.
func init() { runtime.LockOSThread() }

// raiseTimerSlack restarts the program with nodeTimerSlack, unless the operator has chosen a slack.
//
// The Go runtime polls with sleeps of 3 to 20 µs, whose wake-ups cost a busy node several
// percent of its CPU; see journal/measurements/fleet-scenario.md. A thread can set only its own slack, and the
// runtime's threads already exist, hence the exec. Workers inherit the slack.
func raiseTimerSlack() error {
	if slack, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0); time.Duration(slack) != kernelTimerSlack {
		return nil
	}
	program, err := os.Executable()
	if err == nil {
		err = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(nodeTimerSlack), 0, 0, 0)
	}
	if err == nil {
		err = unix.Exec(program, os.Args, os.Environ())
	}
	return fmt.Errorf("restart with a timer slack of %v: %w", nodeTimerSlack, err)
}
