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

// damageExtent flips a bit of the node's extent that starts with signature, and returns a check
// that fails until the extent has been repaired.
func damageExtent(t *testing.T, node *testcluster.Node, signature string) (checkRepaired func() error) {
	for _, path := range listExtentPaths(node) {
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
	require.FailNow(t, "no extent has the signature", signature)
	return nil
}

func TestDamageToExtentsInUse_isRepaired(t *testing.T) {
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

	checkPack := damageExtent(t, owner, "PACK")
	require.Contains(t, cloneAndListRefs(t, owner, repositoryName), id.String())
	require.NoError(t, checkPack())

	// The owner's worker has mapped the index. If the owner changes, the scrub finds the damage.
	checkIndex := damageExtent(t, owner, "GFIX")
	testcluster.WaitUntil(t, func() error {
		_, err := testcluster.NewEmptyDirectory(t).TryGit("clone", "--mirror", owner.GetRemote(repositoryName), ".")
		return errors.Join(err, checkIndex())
	})
	require.Contains(t, cloneAndListRefs(t, owner, repositoryName), id.String())
}
