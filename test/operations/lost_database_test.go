package operations

import (
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
	"gitfleet/internal/worker/repodb"
	"gitfleet/test/testcluster"
)

var checkpointCountPattern = regexp.MustCompile(`gitfleet_shard_checkpoints_total\{result="ok"\} \d+`)

// waitForCheckpoint repeats fillLog until node has finished one more checkpoint.
func waitForCheckpoint(t *testing.T, node *testcluster.Node, fillLog func()) {
	readCount := func() string {
		return string(checkpointCountPattern.Find(node.Send(http.MethodGet, "/metrics", nil).Body))
	}
	initialCount := readCount()
	testcluster.WaitUntil(t, func() error {
		if fillLog(); readCount() == initialCount {
			return fmt.Errorf("node %s still reports %q", node.ID, initialCount)
		}
		return nil
	})
}

func TestDatabaseDamagedOnEveryReplica_failsOnlyItsRepository(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{ShardCount: 1, NodeFlags: []string{"--checkpoint-bytes=1MiB"}})
	client, lostSource, intactSource := c.Nodes[0].Client, testcluster.NewWorkTree(t), testcluster.NewWorkTree(t)
	var lostID model.RepoID
	_, err := hex.Decode(lostID[:], []byte(client.CreateRepository("team/lost").ID))
	require.NoError(t, err)
	client.CreateRepository("team/intact")
	random := rand.New(rand.NewPCG(1, 0))
	pushCommit := func(source *testcluster.WorkTree, name string, size int) {
		source.CommitFile("file", testcluster.GenerateBytes(random.Uint64(), size))
		source.RunGit("push", client.GetRemote(name), "main")
	}
	fillLog := func() { pushCommit(intactSource, "team/intact", 200<<10) }

	pushCommit(lostSource, "team/lost", 100)
	for _, node := range c.Nodes {
		testcluster.WaitUntil(t, func() error {
			fillLog()
			_, err := os.Stat(repodb.GetPath(node.DataDirectory, lostID))
			return err
		})
		waitForCheckpoint(t, node, fillLog)
	}
	pushCommit(lostSource, "team/lost", 100)
	c.KillAll()
	for _, node := range c.Nodes {
		require.NoError(t, os.Truncate(repodb.GetPath(node.DataDirectory, lostID), 200))
	}
	c.StartAll()
	c.WaitUntilHealthy()

	for _, node := range c.Nodes {
		waitForCheckpoint(t, node, fillLog)
	}
	emptied := c.Nodes[2]
	emptied.Kill()
	emptied.RemoveData()
	emptied.Start()
	emptied.WaitUntilReady()
	c.WaitUntilHealthy()

	clone := testcluster.CloneWorkTree(t, client.GetRemote("team/intact"))
	require.Equal(t, intactSource.RunGit("rev-parse", "HEAD"), clone.RunGit("rev-parse", "HEAD"))
	require.Equal(t, http.StatusServiceUnavailable, client.Send(http.MethodGet, "/v1/repos/team/lost/refs", nil).StatusCode)
	client.DeleteRepository("team/lost")
}
