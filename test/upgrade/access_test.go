package upgrade

import (
	"context"
	"errors"
	"iter"
	"net/http"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/client"
	"gitfleet/test/testcluster"
)

func TestUpgrade_featuresOfVersion3CoverEarlierData(t *testing.T) {
	t.Parallel()
	d := startClusterOfRelease(t, testcluster.Version2Release)
	cluster := d.cluster
	const path = "/v1/repos/team/base"
	base := d.createRepository("team/base", "sha1")
	d.pushCommit(base, largePushBytes)
	var manager api.Token
	d.node.Call(http.MethodPost, "/v1/tokens", api.TokenRequest{Namespace: "team", Access: api.AccessWrite}, &manager)
	d.recordResponse(http.StatusCreated, request{method: http.MethodPost, path: path + "/forks", token: manager.Token, idempotencyKey: "old", body: api.ForkRequest{Name: "team/old"}})

	for _, node := range cluster.Nodes {
		node.Command = append(node.Command, "--restore-window=1h")
	}
	restartWithCurrentBinary(d)

	var sandbox api.Repository
	d.node.WithToken(manager.Token).Call(http.MethodPost, path+"/forks", api.ForkRequest{Name: "team/new", Access: api.AccessPush, ReadRepos: []string{"team/old"}, MaxBytes: 1000}, &sandbox)
	for _, name := range []string{"team/new", "team/old"} {
		d.recordResponse(http.StatusOK, request{method: http.MethodGet, path: "/v1/repos/" + name, token: sandbox.Token})
	}
	tip := d.pushCommit(base, smallPushBytes)
	d.node.DeleteRepository(base.Name)
	d.waitWithCheckpoints(func() error {
		if len(d.listDatabaseSizes(base)) < 3 {
			return errors.New("the deleted repository has no database yet")
		}
		return nil
	})
	emptyNode(cluster, cluster.Nodes[1])
	cluster.KillAll()
	cluster.StartAll()
	d.node.Call(http.MethodPost, path+"/restore", nil, nil)
	d.verify(cluster.Nodes...)

	watcher, err := client.New(client.Config{URLs: []string{d.node.URL}, Token: manager.Token})
	require.NoError(t, err)
	defer watcher.CloseIdleConnections()
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()
	for _, feed := range []iter.Seq2[api.RefEvent, error]{watcher.WatchNamespace(ctx, "team", api.FirstEventCursor), watcher.WatchRefs(ctx, base.Name, api.FirstEventCursor)} {
		for event, err := range feed {
			require.NoError(t, err)
			if string(event.Updates[0].New) == tip {
				require.Equal(t, api.AdminTokenID, event.Updates[0].TokenID)
				break
			}
			require.Empty(t, event.Updates[0].TokenID)
		}
	}
	require.NoError(t, exec.Command(testcluster.GetExecutable(t), "secret", "rotate", "--overlap=1h", "--secret-file", cluster.SecretPath).Run())
	cluster.WaitForStatus(func(status *api.Cluster) bool { return len(status.Keys) > 0 && status.Keys[0].State == api.KeyExpiring })
	d.node.WithToken(manager.Token).Call(http.MethodGet, path, nil, nil)

	d.node.Call(http.MethodDelete, "/v1/tokens/"+manager.ID, nil, nil)
	require.Equal(t, http.StatusUnauthorized, d.node.WithToken(sandbox.Token).Send(http.MethodGet, "/v1/repos/team/new", nil).StatusCode)
}
