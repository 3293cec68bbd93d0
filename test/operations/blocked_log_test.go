package operations

import (
	"bufio"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"gitfleet/api"
	"gitfleet/internal/node"
	"gitfleet/test/testcluster"
)

// Each audit record has auditLabel, so auditRecordCount records exceed the 64 KiB of a pipe.
const auditRecordCount = 200

var auditLabel = strings.Repeat("x", 100)

// fillLogPipe returns a cluster whose node at faultyIndex has acknowledged auditRecordCount changes,
// and the unread pipe of its log.
func fillLogPipe(t *testing.T) (*testcluster.Cluster, *os.File) {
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
	return c, pipe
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
	c, pipe := fillLogPipe(t)
	blocked := c.Nodes[faultyIndex]
	blocked.Call(http.MethodGet, "/readyz", nil, nil)
	requireAuditRecords(t, pipe)
}

func TestBlockedLogOutput_gracefulStopLosesNoAuditRecords(t *testing.T) {
	t.Parallel()
	c, pipe := fillLogPipe(t)
	blocked := c.Nodes[faultyIndex]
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

func TestBlockedLogOutput_lostDiskLosesNoAuditRecords(t *testing.T) {
	t.Parallel()
	c, _ := fillLogPipe(t)
	c.Nodes[faultyIndex].Kill()
	c.Nodes[faultyIndex].RemoveData()
	records := c.GetRunningNode().ListAuditRecords("log")
	require.Len(t, records, auditRecordCount)
	for _, record := range records {
		require.Contains(t, record.Body, auditLabel)
	}
}

func TestBlockedLogOutput_refusesNoChange(t *testing.T) {
	t.Parallel()
	c, _ := fillLogPipe(t)
	// The log line has the whole body, so these requests exceed the 8 MiB of the node's queue.
	labels := map[string]string{}
	for index := range 16 {
		labels[fmt.Sprint("key", index)] = strings.Repeat("<", 200)
	}
	const requestCount = 1000
	var requests errgroup.Group
	requests.SetLimit(16)
	for index := range requestCount {
		requests.Go(func() error {
			return c.Nodes[faultyIndex].TryCall(http.MethodPost, "/v1/repos", api.CreateRequest{Name: fmt.Sprint("long/", index), Labels: labels}, nil)
		})
	}
	require.NoError(t, requests.Wait())
	require.Positive(t, c.Nodes[faultyIndex].ReadMetric("gitfleet_log_dropped_lines_total"))
	records := c.Nodes[faultyIndex].ListAuditRecords("long")
	require.Len(t, records, requestCount)
	require.Len(t, records[0].Body, 8<<10+len("..."))
	var page api.AuditPage
	c.Nodes[faultyIndex].Call(http.MethodGet, "/v1/namespaces/long/audit?limit=1000", nil, &page)
	require.Less(t, len(page.Records), 100, "a page of large records ends early")
	c.Nodes[faultyIndex].Kill() // A stop would wait for a reader of the pipe.
}
