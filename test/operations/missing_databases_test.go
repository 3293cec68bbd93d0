package operations

import (
	"encoding/hex"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
	"gitfleet/internal/worker/repodb"
	"gitfleet/test/testcluster"
)

func TestReplicaWithoutDatabases_copiesThemAtStartWithoutARequest(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{ShardCount: 1, NodeFlags: []string{"--checkpoint-bytes=1MiB"}})
	client, source, node := c.Nodes[0].Client, testcluster.NewWorkTree(t), c.Nodes[2]
	source.CommitFile("file", testcluster.GenerateBytes(0, 100))
	var ids []model.RepoID
	for _, name := range []string{"team/a", "team/b", "team/c", "team/d", "team/e", "team/f"} {
		id, err := hex.DecodeString(client.CreateRepository(name).ID)
		require.NoError(t, err)
		ids = append(ids, model.RepoID(id))
		source.RunGit("push", client.GetRemote(name), "main")
	}
	client.CreateRepository("team/busy")
	var seed uint64
	fillLog := func() {
		seed++
		source.CommitFile("file", testcluster.GenerateBytes(seed, 200<<10))
		source.RunGit("push", client.GetRemote("team/busy"), "main")
	}
	checkDatabases := func() error {
		for _, id := range ids {
			if _, err := os.Stat(repodb.GetPath(node.DataDirectory, id)); err != nil {
				return err
			}
		}
		return nil
	}
	testcluster.WaitUntil(t, func() error {
		fillLog()
		return checkDatabases()
	})
	waitForCheckpoint(t, node, fillLog)

	node.Kill()
	require.NoError(t, os.RemoveAll(repodb.GetShardDirectory(node.DataDirectory, ids[0].Shard())))
	node.Start()
	testcluster.WaitUntil(t, checkDatabases)
	c.WaitUntilHealthy()
}
