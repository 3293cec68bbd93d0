package operations

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/model"
	"gitfleet/internal/support/knownbug"
	"gitfleet/test/testcluster"
)

func TestForceRecover_knownIssueDropsRevocationsAndForkCounts(t *testing.T) {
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
	knownbug.ExpectFailure(t, "after a forced recovery, max_forks omits a surviving fork", func(t require.TestingT) {
		require.Equal(t, http.StatusForbidden, forkStatus)
	})
}

func TestAuditLog_knownIssueLosesAnOperationWithoutAQuorumInACrash(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ShardCount: 1})
	cluster.KillAll()
	gateway := cluster.Nodes[0]
	gateway.Start()
	path := testcluster.GetRecoveryPathWithSurvivors(2, cluster.Nodes[1:]...)
	testcluster.WaitUntil(t, func() error {
		err := gateway.TryCall(http.MethodPost, path, nil, nil)
		require.Error(t, err)
		if strings.Contains(err.Error(), "knows 1 of the 2 expected survivors") {
			return nil
		}
		return err
	})
	gateway.Kill()
	cluster.StartAll()
	cluster.WaitUntilHealthy()
	records := gateway.ListAuditRecords(model.ClusterAuditLog)
	knownbug.ExpectFailure(t, "a crash loses the audit records of a cluster operation without a quorum", func(t require.TestingT) {
		require.True(t, slices.ContainsFunc(records, func(record api.AuditRecord) bool { return record.Path == path }), "the records are %+v", records)
	})
}
