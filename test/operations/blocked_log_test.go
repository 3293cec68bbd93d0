package operations

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/test/testcluster"
)

func TestBlockedLogOutput_makesNodeFaultyUntilItIsRead(t *testing.T) {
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
	go func() { _, _ = pipe.Write(make([]byte, 2<<20)) }() // It blocks at the capacity of the pipe.

	blocked, count := c.Nodes[faultyIndex], 0
	testcluster.WaitUntil(t, func() error {
		count++
		_, _ = blocked.TrySend(http.MethodPost, "/v1/repos", api.CreateRequest{Name: fmt.Sprint("log/", count)}, nil) // This logs a line.
		if err := blocked.TryCall(http.MethodGet, "/readyz", nil, nil); !strings.Contains(fmt.Sprint(err), "no progress on its log") {
			return fmt.Errorf("/readyz returned %w", err)
		}
		return nil
	})
	go func() { _, _ = io.Copy(io.Discard, pipe) }()
	blocked.WaitUntilReady()
	blocked.CreateRepository("log/last")
}
