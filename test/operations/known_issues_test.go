package operations

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/support/knownbug"
)

func TestForceRecover_keepsForkCountsButKnownIssueDropsRevocations(t *testing.T) {
	d := startDataLoss(t)
	source := d.gateway.CreateRepository(findName("source", d.rolledBackShard, lossShardCount))
	d.pushCommit(source.Name, 100)
	var revoked, limited api.Token
	d.gateway.Call(http.MethodPost, "/v1/tokens", api.TokenRequest{Repo: source.Name, Access: api.AccessRead}, &revoked)
	d.gateway.Call(http.MethodPost, "/v1/tokens", api.TokenRequest{Repo: source.Name, Access: api.AccessWrite, MaxForks: new(int64(1))}, &limited)
	sendFork := func(prefix string) int {
		request := api.ForkRequest{Name: findName(prefix, d.intactShard, lossShardCount)}
		return d.gateway.WithToken(limited.Token).Send(http.MethodPost, "/v1/repos/"+source.Name+"/forks", request).StatusCode
	}
	d.dropWrites(func() {
		d.gateway.Call(http.MethodDelete, "/v1/tokens/"+revoked.ID, nil, nil)
		require.Equal(t, http.StatusCreated, sendFork("first"))
	})
	d.recoverAllShards()
	d.waitForRebuiltRows()
	readStatus, forkStatus := d.getTokenStatus(api.Repository{Name: source.Name, Token: revoked.Token}), sendFork("second")
	knownbug.ExpectFailure(t, "a forced recovery drops the revocation of a repository token", func(t require.TestingT) {
		require.Equal(t, http.StatusUnauthorized, readStatus)
	})
	require.Equal(t, http.StatusForbidden, forkStatus)
}
