// Package leaktest fails a test binary whose tests leave a goroutine or a process running.
package leaktest

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"go.uber.org/goleak"
	"golang.org/x/sys/unix"
)

const (
	// exitTimeout is how long a goroutine or process may take to exit after the last test.
	exitTimeout  = 10 * time.Second
	pollInterval = 10 * time.Millisecond
)

// RunTests is the body of a TestMain. It runs the tests and, if they pass, checks for leaks.
func RunTests(m *testing.M) {
	initialGoroutines := goleak.IgnoreCurrent() // Package initialization started them, not a test.
	// An orphaned descendant, such as the worker of a killed node, becomes a child of this process.
	err := unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
	if err == nil {
		if exitCode := m.Run(); exitCode != 0 {
			os.Exit(exitCode)
		}
		err = waitForExits(initialGoroutines)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "FAIL: leak check:", err)
		os.Exit(1)
	}
}

func waitForExits(initialGoroutines goleak.Option) error {
	for deadline := time.Now().Add(exitTimeout); ; time.Sleep(pollInterval) {
		http.DefaultClient.CloseIdleConnections() // Its pool belongs to no single test.
		runtime.GC()                              // The expiry goroutine of an otter cache exits when the cache is collected.
		if err := errors.Join(goleak.Find(initialGoroutines), findProcesses()); err == nil || time.Now().After(deadline) {
			return err
		}
	}
}

// findProcesses returns an error that names each child process that has not exited.
func findProcesses() error {
	paths, err := filepath.Glob("/proc/[0-9]*/status")
	for _, path := range paths {
		status, _ := os.ReadFile(path) // The process may have exited.
		isChild := strings.Contains(string(status), fmt.Sprintf("\nPPid:\t%d\n", os.Getpid()))
		if isChild && !strings.Contains(string(status), "\nState:\tZ") {
			directory := filepath.Dir(path)
			command, _ := os.ReadFile(filepath.Join(directory, "cmdline"))
			err = errors.Join(err, fmt.Errorf("process %s is still running: %s", filepath.Base(directory), strings.ReplaceAll(string(command), "\x00", " ")))
		}
	}
	return err
}
