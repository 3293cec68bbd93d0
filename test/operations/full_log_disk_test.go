package operations

import (
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/test/testcluster"
)

func TestNode_terminatesTheIncompleteLogLineOfAnEarlierProcess(t *testing.T) {
	t.Parallel()
	node := testcluster.Start(t, testcluster.Options{NodeCount: 1, ShardCount: 1}).Nodes[0]
	node.Stop()
	for _, previousLog := range []string{"incomplete", "complete\n"} {
		require.NoError(t, os.WriteFile(node.LogPath, []byte(previousLog), 0o600))
		node.Start()
		node.WaitUntilReady()
		node.Stop() // The exit waits for the queued lines.
		log, err := os.ReadFile(node.LogPath)
		require.NoError(t, err)
		require.Regexp(t, `^(in)?complete\ntime=`, string(log))
	}
}

func TestNode_exitsWhileItsLogDiskIsFull(t *testing.T) {
	t.Parallel()
	node := testcluster.Start(t, testcluster.Options{NodeCount: 1, ShardCount: 1, ConfigureNode: func(node *testcluster.Node) {
		node.Command = slices.Insert(node.Command, 0, "sh", "-c", `exec "$@" 2>/dev/full`, "sh")
	}}).Nodes[0]
	node.CreateRepository("team/audited")
	timeout := time.AfterFunc(testcluster.Timeout, func() { node.SendSignal(syscall.SIGKILL) }) // Stop then fails instead of hanging.
	defer timeout.Stop()
	node.Stop()
}
