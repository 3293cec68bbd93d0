package largepush

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/storage/filetest"
	"gitfleet/test/testcluster"
)

// damageBlob flips a bit of the node's blob that starts with signature, and returns a check
// that fails until the blob has been repaired.
func damageBlob(t *testing.T, node *testcluster.Node, signature string) (checkRepaired func() error) {
	for _, path := range listBlobPaths(node) {
		expected, err := os.ReadFile(path)
		if err != nil || !bytes.HasPrefix(expected, []byte(signature)) {
			continue
		}
		filetest.FlipBit(t, path, int64(len(expected)/2))
		return func() error {
			if actual, _ := os.ReadFile(path); !bytes.Equal(expected, actual) {
				return fmt.Errorf("%s is still damaged", path)
			}
			return nil
		}
	}
	require.FailNow(t, "no blob has the signature", signature)
	return nil
}

func TestDamageToBlobsInUse_isRepaired(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	cluster.Nodes[0].CreateRepository(repositoryName)
	cluster.WaitUntilBalanced()
	body, id := encodeBlobPush()
	report, err := sendPush(t.Context(), cluster.Nodes[0], repositoryName, bytes.NewReader(body))
	require.NoError(t, err)
	require.Contains(t, report, "ok refs/tags/pushed")
	waitForOnePack(t, cluster)
	owner := cluster.GetOwner(repositoryName)
	require.Contains(t, cloneAndListRefs(t, owner, repositoryName), id.String())

	checkPack := damageBlob(t, owner, "PACK")
	require.Contains(t, cloneAndListRefs(t, owner, repositoryName), id.String())
	require.NoError(t, checkPack())

	// The owner's worker has mapped the index. If the owner changes, the scrub finds the damage.
	checkIndex := damageBlob(t, owner, "GFIX")
	testcluster.WaitUntil(t, func() error {
		_, err := testcluster.NewEmptyDirectory(t).TryGit("clone", "--mirror", owner.GetRemote(repositoryName), ".")
		return errors.Join(err, checkIndex())
	})
	require.Contains(t, cloneAndListRefs(t, owner, repositoryName), id.String())
}
