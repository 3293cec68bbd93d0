package owner

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/owner/kernel"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
)

func TestAuditRecords_ofARepositoryAreLimitedUntilTheyExpire(t *testing.T) {
	t.Parallel()
	const recordCount = 16
	n := startSingleOwner(t)
	l, target := n.waitForLeader(1), n.createTarget("a/b")
	requireCommand(t, l, catalog.Command{Update: &catalog.Update{Repo: target.ID, Settings: model.RepoSettings{MaxBytes: new(int64(4096))}}})
	mintToken := func(charged model.RepoID, index byte) error {
		record := &model.AuditRecord{Namespace: "a", Body: strings.Repeat("x", kernel.MinIdempotencyLimitBytes/recordCount), ChargedRepo: charged}
		return getError(callNode(n, shardapi.IdempotencyRecord, &shardapi.IdempotencyRecordCall{
			Name: target.Name, TokenID: model.NewTokenID(1), Idempotency: model.Idempotency{Key: [16]byte{index}}, Put: true,
			IdempotencyRecord: []byte("claims"), Audit: record,
		}))
	}
	for index := range byte(recordCount) {
		require.NoError(t, mintToken(target.ID, index))
	}
	require.Equal(t, status.LimitExceeded, status.GetCode(mintToken(target.ID, recordCount)))
	require.NoError(t, mintToken(target.ID, 0), "a repetition")
	require.NoError(t, mintToken(model.RepoID{}, recordCount), "a namespace token")

	requireCommand(t, l, catalog.Command{Expire: true, Time: time.Now().Add(73 * time.Hour).UnixMilli()})
	require.Zero(t, queryCatalog(t, l, func(c *catalog.Catalog) int64 { return c.GetAuditUsage(target.ID) }))
	require.NoError(t, mintToken(target.ID, recordCount+1))
}
