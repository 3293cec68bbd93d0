package multiraft

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/support/panics"
	"gitfleet/internal/support/status"
)

func TestExecutor_panicEndsProcessOnGoroutineOfRequest(t *testing.T) {
	const childVariable = "GITFLEET_TEST_EXECUTOR_PANIC"
	if os.Getenv(childVariable) != "" {
		_ = panics.CatchPanic(status.Internal, func() error {
			(&executor{prepare: func(bool) {}}).submit(func() { panic("injected") })
			return nil
		})
		return
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), childVariable+"=1")
	output, err := child.CombinedOutput()
	require.EqualError(t, err, "exit status 2")
	require.Contains(t, string(output), "panic: injected")
}
