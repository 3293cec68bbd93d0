package upgrade

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/test/testcluster"
)

// Before cluster version 4, a namespace token did not name its cluster.
func TestOldNamespaceToken_worksAfterTheUpgradeButNotInANewClusterWithTheSameSecret(t *testing.T) {
	t.Parallel()
	d, store := startSingleNode(t, testcluster.Version3Release), t.TempDir()
	d.node.CreateRepository("team/app")
	var valid, revoked api.Token
	createToken := func(token *api.Token) {
		d.node.Call(http.MethodPost, "/v1/tokens", api.TokenRequest{Namespace: "team", Access: api.AccessRead}, token)
	}
	getStatus := func(token api.Token) int {
		return d.node.WithToken(token.Token).Send(http.MethodGet, "/v1/repos/team/app", nil).StatusCode
	}
	createToken(&valid)
	createToken(&revoked)
	restartWithCurrentBinary(d)
	require.NoError(t, d.runBackupCommand("create", store))
	d.node.Call(http.MethodDelete, "/v1/tokens/"+revoked.ID, nil, nil)
	require.Equal(t, []int{http.StatusOK, http.StatusUnauthorized}, []int{getStatus(valid), getStatus(revoked)})

	d.cluster.KillAll()
	d.node.RemoveData()
	d.cluster.StartAll()
	require.NoError(t, d.runBackupCommand("restore", store))
	require.Equal(t, []int{http.StatusUnauthorized, http.StatusUnauthorized}, []int{getStatus(valid), getStatus(revoked)})
	createToken(&valid)
	require.Equal(t, http.StatusOK, getStatus(valid))
}

// A cluster of an earlier release cannot tell its own old tokens from those of another with the same secret.
func TestOldNamespaceToken_staysRevokedAfterARestoreIntoAnUpgradedCluster(t *testing.T) {
	t.Parallel()
	d, store := startSingleNode(t, testcluster.Version3Release), t.TempDir()
	d.node.CreateRepository("team/app")
	var valid, revoked api.Token
	for _, token := range []*api.Token{&valid, &revoked} {
		d.node.Call(http.MethodPost, "/v1/tokens", api.TokenRequest{Namespace: "team", Access: api.AccessRead}, token)
	}
	restartWithCurrentBinary(d)
	d.node.Call(http.MethodDelete, "/v1/tokens/"+revoked.ID, nil, nil)
	require.NoError(t, d.runBackupCommand("create", store))

	d.cluster.KillAll()
	d.node.RemoveData()
	d.restartWithExecutable(testcluster.GetReleasedExecutable(t, testcluster.Version3Release), d.node)
	restartWithCurrentBinary(d)
	require.NoError(t, d.runBackupCommand("restore", store))
	d.node.WithToken(valid.Token).Call(http.MethodGet, "/v1/repos/team/app", nil, nil)
	response := d.node.WithToken(revoked.Token).Send(http.MethodGet, "/v1/repos/team/app", nil)
	require.Equal(t, http.StatusUnauthorized, response.StatusCode)
}
