package upgrade

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/model"
	"gitfleet/test/testcluster"
)

func TestClusterVersion_nodeRefusesClientsUntilItHasStoredTheRise(t *testing.T) {
	t.Parallel()
	d, owner := startSingleShardCluster(t, testcluster.PreviousRelease)
	failing, small := d.listOtherNodes(owner)[0], d.repositories["stored/small"]
	d.node = owner
	obstacle := filepath.Join(failing.DataDirectory, "format.json.tmp")
	require.NoError(t, os.Mkdir(obstacle, 0o700))
	d.cluster.KillAll()
	for _, node := range d.cluster.Nodes {
		node.Command[0] = testcluster.GetExecutable(t)
		node.Start()
	}
	testcluster.WaitUntil(t, func() error {
		var status api.Cluster
		if err := owner.TryCall(http.MethodGet, "/v1/cluster", nil, &status); err != nil || status.ClusterVersion != int(model.SupportedClusterVersion) {
			return fmt.Errorf("the cluster version is %d: %w", status.ClusterVersion, err)
		}
		return nil
	})
	const expectedError = "cannot store cluster version"
	testcluster.WaitUntil(t, func() error {
		if body := failing.Send(http.MethodGet, "/readyz", nil).Body; !bytes.Contains(body, []byte(expectedError)) {
			return fmt.Errorf("the readiness of node %s is %q", failing.ID, body)
		}
		return nil
	})
	require.ErrorContains(t, failing.TryCall(http.MethodPost, "/v1/tokens", api.TokenRequest{Namespace: "team", Access: api.AccessWrite}, nil), expectedError)
	_, err := small.TryGit("push", failing.GetRemote(small.Name), "main:refs/heads/refused")
	require.Error(t, err)
	d.pushCommit(small, smallPushBytes)

	require.NoError(t, os.Remove(obstacle))
	failing.WaitUntilReady()
	d.verify(failing)
}
