// Package prerequisite skips a test that lacks a program, or that is too slow for `go test -short`.
package prerequisite

import (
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
		ReportMissing(t, err)
	}
	return path
}

// ReportMissing skips the test for lack of something that test/run installs. It fails if the variable CI is set.
func ReportMissing(t testing.TB, cause error) {
	t.Helper()
	if os.Getenv("CI") != "" {
		t.Fatalf("a prerequisite is missing: %v", cause)
	}
	t.Skipf("test/run installs what this test needs: %v", cause)
}

// SkipIfShort omits a test that takes seconds from `go test -short`.
func SkipIfShort(t testing.TB) {
	t.Helper()
	if testing.Short() {
		t.Skip("too slow for -short")
	}
}
