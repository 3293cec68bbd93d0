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
	"gitfleet/test/testcluster"
)

func TestBlockedLogOutput_neitherStopsNodeNorLosesAuditRecords(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "log")
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	pipe, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(t, err)
	t.Cleanup(func() { pipe.Close() })
	c := testcluster.Start(t, testcluster.Options{ConfigureNode: func(node *testcluster.Node) {
		if node.Index == faultyIndex {
			node.Command = slices.Insert(node.Command, 0, "sh", "-c", `exec "$@" 2>"$0"`, path)
		}
	}})
	// Each audit record has the label, so these records exceed the 64 KiB of the pipe.
	const recordCount = 200
	blocked, label := c.Nodes[faultyIndex], strings.Repeat("x", 100)
	for range recordCount {
		blocked.Call(http.MethodPost, "/v1/tokens", api.TokenRequest{Namespace: "log", Access: "read", Label: label}, nil)
	}
	blocked.Call(http.MethodGet, "/readyz", nil, nil)

	require.NoError(t, pipe.SetReadDeadline(time.Now().Add(testcluster.Timeout)))
	lines := bufio.NewScanner(pipe)
	for count := 0; count < recordCount; {
		require.True(t, lines.Scan(), "the log has %d audit records", count)
		if strings.Contains(lines.Text(), "msg=audit") && strings.Contains(lines.Text(), label) {
			count++
		}
	}
}
