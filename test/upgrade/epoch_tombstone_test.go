package upgrade

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/wal"
	"gitfleet/test/testcluster"
)

// At cluster version 3, a node that returns after a forced recovery stores the recovered commit in a tombstone record.
func TestRollback_opensATombstoneThatNamesALaterEpoch(t *testing.T) {
	t.Parallel()
	released := testcluster.GetReleasedExecutable(t, testcluster.Version3Release)
	c := testcluster.Start(t, testcluster.Options{ShardCount: 1, ConfigureNode: func(node *testcluster.Node) { node.Command[0] = released }})
	survivor, returning, emptied := c.Nodes[0], c.Nodes[1], c.Nodes[2]
	c.WaitUntilHealthy()
	returning.Kill()
	emptied.Kill()
	for shard := range 2 {
		testcluster.WaitUntil(t, func() error {
			return survivor.TryCall(http.MethodPost, fmt.Sprintf("/v1/cluster/shards/%d/force-recover", shard), nil, nil)
		})
	}
	tree := testcluster.NewWorkTree(t)
	tip := tree.CommitFile("a", nil)
	tree.RunGit("push", survivor.GetRemote(survivor.CreateRepository("team/app").Name), "main")
	emptied.RemoveData()
	returning.Command[0] = testcluster.GetExecutable(t)
	returning.Start()
	emptied.Start()
	c.WaitUntilHealthy()
	returning.Stop()

	const tombstoneKind, shard = 4, 1
	errFound := errors.New("the log has a tombstone")
	_, err := wal.Open(wal.Config{
		Directory: filepath.Join(returning.DataDirectory, "log"), SegmentBytes: 1 << 20,
		OnRecord: func(_ wal.Location, record []byte) error {
			if bytes.HasPrefix(record, []byte{tombstoneKind, shard}) {
				return errFound
			}
			return nil
		},
	})
	require.ErrorIs(t, err, errFound)

	returning.Command[0] = released
	returning.Start()
	returning.WaitUntilReady()
	c.WaitUntilHealthy()
	survivor.Stop() // The shard now needs the replica that was rolled back.
	require.Equal(t, tip, testcluster.CloneWorkTree(t, returning.GetRemote("team/app")).RunGit("rev-parse", "HEAD"))
	tree.CommitFile("b", nil)
	tree.RunGit("push", returning.GetRemote("team/app"), "main")
}
