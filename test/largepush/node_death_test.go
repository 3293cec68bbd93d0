package largepush

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/support/failpoint"
	"gitfleet/test/testcluster"
)

// spooling needs no failpoint, because the client withholds half of the pack.
const spooling failpoint.Name = "spooling"

func TestNodeDeathAtEachStep_appliesAllOrNothingAndLeavesNoGarbage(t *testing.T) {
	t.Parallel()
	for _, step := range []failpoint.Name{spooling, failpoint.Indexing, failpoint.Replicating, failpoint.Synced, failpoint.Published} {
		for distance, role := range []string{"owner", "gateway", "follower"} {
			t.Run(string(step)+"/"+role, func(t *testing.T) {
				t.Parallel()
				checkNodeDeath(t, step, distance)
			})
		}
	}
}

// checkNodeDeath kills the node whose index is distance above the owner's while a push is at step.
func checkNodeDeath(t *testing.T, step failpoint.Name, distance int) {
	holdPath := filepath.Join(t.TempDir(), string(step))
	require.NoError(t, os.WriteFile(holdPath, nil, 0o600))
	cluster := testcluster.Start(t, testcluster.Options{ConfigureNode: func(node *testcluster.Node) {
		node.Command = slices.Insert(node.Command, 0, "env", failpoint.DirectoryVariable+"="+filepath.Dir(holdPath))
	}})
	cluster.Nodes[0].CreateRepository(repositoryName)
	cluster.WaitUntilBalanced()
	ownerIndex := cluster.GetOwner(repositoryName).Index
	gateway, killed := cluster.Nodes[(ownerIndex+1)%3], cluster.Nodes[(ownerIndex+distance)%3]
	body, id := encodeBlobPush()

	writer, reports := beginPush(t, cluster, gateway, body)
	finishUpload := func() {
		_, err := writer.Write(body[len(body)/2:])
		writer.CloseWithError(err)
	}
	if step == spooling {
		killed.Kill()
		finishUpload()
	} else {
		finishUpload()
		testcluster.WaitUntil(t, func() error {
			_, err := os.Stat(holdPath + failpoint.ReachedSuffix)
			return err
		})
		killed.Kill()
	}
	require.NoError(t, os.Remove(holdPath))
	report := <-reports
	killed.Start()
	killed.WaitUntilReady()

	refs := cloneAndListRefs(t, killed, repositoryName)
	if killed != gateway {
		require.Contains(t, report, "ok refs/tags/pushed")
	} else if step != failpoint.Published {
		require.Empty(t, refs)
		waitForStoredBytes(t, cluster, 0, 0)
		return
	}
	require.Contains(t, refs, id.String())
	waitForStoredBytes(t, cluster, blobSize, blobSize+blobSize/100)
	waitForOnePack(t, cluster)
}
