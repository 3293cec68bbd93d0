package leaktest

import (
	"fmt"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMain(m *testing.M) { RunTests(m) }

func TestFindProcesses_reportsOrphanedDescendantUntilItExits(t *testing.T) {
	output, err := exec.Command("sh", "-c", "sleep 600 >/dev/null 2>&1 & echo $!").Output()
	require.NoError(t, err)
	var pid int
	_, err = fmt.Sscan(string(output), &pid)
	require.NoError(t, err)
	leak := findProcesses()
	require.NoError(t, syscall.Kill(pid, syscall.SIGKILL))
	require.ErrorContains(t, leak, "process "+strings.TrimSpace(string(output))+" is still running")
	require.Eventually(t, func() bool { return findProcesses() == nil }, time.Minute, pollInterval)
}
