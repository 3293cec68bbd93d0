package operations

import (
	"bufio"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/node"
	"gitfleet/internal/support/knownbug"
	"gitfleet/test/testcluster"
)

// Each audit record has auditLabel, so auditRecordCount records exceed the 64 KiB of a pipe.
const auditRecordCount = 200

var auditLabel = strings.Repeat("x", 100)

// fillLogPipe returns a node that has acknowledged auditRecordCount changes, and the unread pipe of its log.
func fillLogPipe(t *testing.T) (*testcluster.Node, *os.File) {
	path := filepath.Join(t.TempDir(), "log")
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	pipe, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	require.NoError(t, err)
	t.Cleanup(func() { pipe.Close() })
	c := testcluster.Start(t, testcluster.Options{ConfigureNode: func(node *testcluster.Node) {
		if node.Index == faultyIndex {
			node.Command = slices.Insert(node.Command, 0, "sh", "-c", `exec "$@" 2>"$0"`, path)
		}
	}})
	blocked := c.Nodes[faultyIndex]
	for range auditRecordCount {
		blocked.Call(http.MethodPost, "/v1/tokens", api.TokenRequest{Namespace: "log", Access: "read", Label: auditLabel}, nil)
	}
	return blocked, pipe
}

func requireAuditRecords(t require.TestingT, pipe *os.File) {
	require.NoError(t, pipe.SetReadDeadline(time.Now().Add(testcluster.Timeout)))
	lines := bufio.NewScanner(pipe)
	for count := 0; count < auditRecordCount; {
		require.True(t, lines.Scan(), "the log has %d audit records", count)
		if strings.Contains(lines.Text(), "msg=audit") && strings.Contains(lines.Text(), auditLabel) {
			count++
		}
	}
}

func TestBlockedLogOutput_neitherStopsNodeNorLosesAuditRecords(t *testing.T) {
	t.Parallel()
	blocked, pipe := fillLogPipe(t)
	blocked.Call(http.MethodGet, "/readyz", nil, nil)
	requireAuditRecords(t, pipe)
}

func TestBlockedLogOutput_gracefulStopLosesNoAuditRecords(t *testing.T) {
	t.Parallel()
	blocked, pipe := fillLogPipe(t)
	blocked.SendSignal(syscall.SIGTERM)
	testcluster.WaitUntil(t, func() error { // The lock is the last component that a node closes.
		lock, err := node.LockDirectory(blocked.DataDirectory)
		if err != nil {
			return err
		}
		return lock.Close()
	})
	requireAuditRecords(t, pipe)
	require.NoError(t, blocked.WaitForExit())
}

func TestBlockedLogOutput_killLosesNoAuditRecords(t *testing.T) {
	t.Parallel()
	blocked, pipe := fillLogPipe(t)
	blocked.Kill()
	blocked.Start()
	blocked.WaitUntilReady()
	requireAuditRecords(t, pipe)
}

func TestBlockedLogOutput_lostDiskLosesNoAuditRecords(t *testing.T) {
	t.Parallel()
	blocked, pipe := fillLogPipe(t)
	blocked.Kill()
	blocked.RemoveData()
	knownbug.ExpectFailure(t, "a node that never restarts with its disk loses its pending audit records", func(t require.TestingT) {
		requireAuditRecords(t, pipe)
	})
}
