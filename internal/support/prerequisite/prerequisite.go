// Package prerequisite skips a test that lacks a program or a feature of the machine, or that is too slow for this run.
package prerequisite

import (
	"fmt"
	"os"
	"os/exec"
	"testing"
)

// RequireProgram returns the path of name, which is a path or a program on PATH. If it is missing, the test is
// skipped, or fails if the variable CI is set.
func RequireProgram(t testing.TB, name string) string {
	t.Helper()
	path, err := exec.LookPath(name)
	if err != nil {
		ReportMissing(t, "%v; test/run installs it", err)
	}
	return path
}

// ReportMissing skips the test for lack of something that the machine of .ci/run must have. It fails if the variable CI is set.
func ReportMissing(t testing.TB, format string, arguments ...any) {
	t.Helper()
	message := "a prerequisite is missing: " + fmt.Sprintf(format, arguments...)
	if os.Getenv("CI") != "" {
		t.Fatal(message)
	}
	t.Skip(message)
}

// SkipUnlessRequested omits a long run, in CI too, unless isRequested reports that the flag flagName was given.
func SkipUnlessRequested(t testing.TB, isRequested bool, flagName string) {
	t.Helper()
	if !isRequested {
		t.Skipf("opt-in long run; request it with %s", flagName)
	}
}

// SkipIfShort omits a test that takes seconds from `go test -short`.
func SkipIfShort(t testing.TB) {
	t.Helper()
	if testing.Short() {
		t.Skip("too slow for -short")
	}
}
