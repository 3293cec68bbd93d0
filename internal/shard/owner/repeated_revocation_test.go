package owner

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/owner/kernel"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
)

func TestRevocation_commitsAnEntryOnlyInTheShardsThatLackIt(t *testing.T) {
	t.Parallel()
	const shardCount = 3
	c := newTestCluster(t, []model.NodeID{1}, []model.NodeID{1}, []model.NodeID{1})
	var entryCount atomic.Int64
	c.stepHook = func(kind kernel.StepKind, entry []byte) (bool, error) {
		if command, err := catalog.DecodeCommand(entry); kind == kernel.ProposalStep && err == nil && command.Revoke != nil {
			entryCount.Add(1)
		}
		return true, nil
	}
	n := c.startNode(1)
	for shard := range model.ShardID(shardCount) {
		n.waitForLeader(shard + 1)
	}
	expiresAt, audit := time.Now().Add(time.Hour).UnixMilli(), &model.AuditRecord{Namespace: "a"}
	requireEntries := func(expectedCount int64, expectedCode status.Code, token model.TokenID, caller *shardapi.RevokingToken) {
		t.Helper()
		entryCount.Store(0)
		require.Equal(t, expectedCode, status.GetCode(n.Router.RevokeTokenAndDerived(t.Context(), token, expiresAt, caller, audit)))
		require.Equal(t, expectedCount, entryCount.Load())
	}

	reader := model.NewTokenID(model.SystemShard)
	requireCall(n, shardapi.RevokeToken, &shardapi.RevokeCall{Shard: 2, Token: reader, ExpiresAt: expiresAt})
	requireEntries(shardCount-1, "", reader, &shardapi.RevokingToken{})
	requireEntries(0, "", reader, &shardapi.RevokingToken{})

	harness := model.NewTokenID(model.SystemShard)
	require.NoError(t, n.Router.RevokeToken(t.Context(), harness, expiresAt, nil, audit))
	requireEntries(0, status.Unauthenticated, harness, &shardapi.RevokingToken{MayHaveDerived: true})
	requireEntries(shardCount, "", harness, nil)
	requireEntries(0, "", harness, nil)
	requireEntries(0, "", model.NewTokenID(model.SystemShard), &shardapi.RevokingToken{Family: harness.FamilyID()})

	agent := model.NewTokenID(1)
	requireEntries(1, "", agent, &shardapi.RevokingToken{MayHaveDerived: true})
	requireEntries(0, "", agent, &shardapi.RevokingToken{MayHaveDerived: true})
}
