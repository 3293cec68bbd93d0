// Package knownbug runs the expected-failure tests of the known issues in docs/known-issues.md.
package knownbug

import (
	"fmt"
	"runtime"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// failureRecorder collects the failed assertions of one goroutine.
type failureRecorder struct{ messages []string }

func (r *failureRecorder) Errorf(format string, arguments ...any) {
	r.messages = append(r.messages, fmt.Sprintf(format, arguments...))
}

func (*failureRecorder) FailNow() { runtime.Goexit() }

// ExpectFailure runs check, which asserts the correct behavior, and fails t if check passes. The
// set-up belongs outside check, so that its failure is not taken for the bug.
func ExpectFailure(t testing.TB, issue string, check func(require.TestingT)) {
	t.Helper()
	var recorder failureRecorder
	var goroutine sync.WaitGroup
	goroutine.Go(func() { check(&recorder) })
	goroutine.Wait()
	if len(recorder.messages) == 0 {
		t.Errorf("known issue %q did not occur; if it is fixed, assert the behavior directly and remove it from docs/known-issues.md", issue)
		return
	}
	t.Logf("expected failure of known issue %q: %s", issue, strings.Join(recorder.messages, "\n"))
}
