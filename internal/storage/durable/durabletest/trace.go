// Package durabletest checks syncs by tracing the system calls of the test's process with strace.
// A killed process keeps its page cache, so only a trace shows a missing or late sync.
//
// A trace covers the whole process. Tests that use this package must not be parallel.
package durabletest

import (
	"bufio"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"gitfleet/internal/support/prerequisite"
)

const tracedCalls = `/^(openat|mkdirat|renameat2?|unlinkat|p?writev?(64|2)?|ftruncate|sendfile|copy_file_range|f(data)?sync|syncfs|io_submit|io_getevents)$`

var (
	callPattern = regexp.MustCompile(`(?m)^\d+ +(\w+)\((.*)\) += (.*)$`)
	// pathPattern matches a path argument, or the path that strace adds to a descriptor.
	pathPattern = regexp.MustCompile(`(?:"|\d<)(/[^">]*)`)
)

// systemCall is one line of a trace.
type systemCall struct {
	name, arguments, result string
	paths                   []string
}

func (c *systemCall) isSync() bool { return strings.HasSuffix(c.name, "sync") || c.name == "syncfs" }

// startTrace attaches strace to this process. stop returns the calls in the order of their completion.
func startTrace(t testing.TB, options ...string) (stop func() []systemCall) {
	t.Helper()
	outputPath := filepath.Join(t.TempDir(), "trace")
	command := exec.Command(prerequisite.RequireProgram(t, "strace"), append([]string{"--follow-forks", "--decode-fds=path", "--string-limit=0", "--signal=none", "--abbrev=!io_submit",
		"--status=successful,failed", "--trace=" + tracedCalls, "--output=" + outputPath, "--attach=" + strconv.Itoa(os.Getpid())}, options...)...)
	diagnostics, err := command.StderrPipe()
	require.NoError(t, err)
	// Under Yama a child may attach only with its parent's consent. Without Yama the call fails.
	_ = unix.Prctl(unix.PR_SET_PTRACER, uintptr(os.Getpid()), 0, 0, 0)
	require.NoError(t, command.Start())
	stop = sync.OnceValue(func() []systemCall {
		require.NoError(t, command.Process.Signal(os.Interrupt))
		_ = command.Wait() // The status is the signal.
		output, err := os.ReadFile(outputPath)
		require.NoError(t, err)
		return parseTrace(string(output))
	})
	t.Cleanup(func() { stop() })
	firstLine, _ := bufio.NewReader(diagnostics).ReadString('\n')
	require.Contains(t, firstLine, " attached")
	go func() { _, _ = io.Copy(io.Discard, diagnostics) }()
	return stop
}

// FailLookups makes each open and stat of paths fail as for a damaged inode, until restore is called.
func FailLookups(t testing.TB, paths ...string) (restore func()) {
	t.Helper()
	options := []string{"--trace=openat,newfstatat", "--inject=openat,newfstatat:error=EBADMSG"}
	for _, path := range paths {
		options = append(options, "--trace-path="+path)
	}
	stop := startTrace(t, options...)
	return func() { stop() }
}

// FailWritebacks makes each sync_file_range report a failed writeback until restore is called.
func FailWritebacks(t testing.TB) (restore func()) {
	t.Helper()
	stop := startTrace(t, "--trace=sync_file_range", "--inject=sync_file_range:error=EIO")
	return func() { stop() }
}

// BlockWrites delays each write and sync of path until restore is called, for at most a minute.
func BlockWrites(t testing.TB, path string) (restore func()) {
	t.Helper()
	stop := startTrace(t, "--inject=write,pwrite64,fsync,fdatasync:delay_enter=60s", "--trace-path="+path)
	return func() { stop() }
}

func parseTrace(output string) (calls []systemCall) {
	var submittedPaths []string
	for _, match := range callPattern.FindAllStringSubmatch(output, -1) {
		call := systemCall{name: match[1], arguments: match[2], result: match[3]}
		for _, path := range pathPattern.FindAllStringSubmatch(call.arguments, -1) {
			call.paths = append(call.paths, path[1])
		}
		// An asynchronous sync takes effect when its result has been received.
		switch {
		case call.name == "io_submit" && call.result == "1" && strings.Contains(call.arguments, "IOCB_CMD_FDSYNC"):
			submittedPaths, call.paths = call.paths, nil
		case call.name == "io_getevents" && call.result == "1":
			call.name, call.paths, submittedPaths = "aio_fsync", submittedPaths, nil
		}
		if len(call.paths) > 0 {
			calls = append(calls, call)
		}
	}
	return calls
}
