package owner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/object"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/owner/kernel"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
)

func TestIdempotencyRecords_ofARepositoryTokenAreLimited(t *testing.T) {
	t.Parallel()
	const recordCount = 16
	n := startSingleOwner(t)
	l, target := n.waitForLeader(1), n.createTarget("a/b")
	target.TokenID = model.NewTokenID(1)
	setMaxBytes := func(maxBytes int64) {
		requireCommand(t, l, catalog.Command{Update: &catalog.Update{Repo: target.ID, Settings: model.RepoSettings{MaxBytes: &maxBytes}}})
	}
	putRecord := func(token model.TokenID, index int) error {
		key := token
		key[0] = byte(index)
		return getError(callNode(n, shardapi.IdempotencyRecord, &shardapi.IdempotencyRecordCall{
			Name: target.Name, TokenID: token, Idempotency: model.Idempotency{Key: key}, Put: true, IdempotencyRecord: make([]byte, kernel.MinIdempotencyLimitBytes/recordCount),
		}))
	}
	setMaxBytes(4096)
	namespaceToken := model.NewTokenID(model.SystemShard)
	for index := range recordCount {
		require.NoError(t, putRecord(target.TokenID, index))
		require.NoError(t, putRecord(namespaceToken, index))
	}
	require.Equal(t, status.LimitExceeded, status.GetCode(putRecord(target.TokenID, recordCount)))
	require.NoError(t, putRecord(target.TokenID, 0), "a repetition")
	require.NoError(t, putRecord(namespaceToken, recordCount))
	require.NoError(t, putRecord(model.NewTokenID(1), 0), "another token of the repository")

	keyedPush := newPushCall(target, n.pushCommit(target, object.ID{}), 0)
	keyedPush.Request.Idempotency = new(model.Idempotency)
	require.Equal(t, status.LimitExceeded, getCallCode(n, shardapi.Push, keyedPush))
	require.Equal(t, keyedPush.Request.Updates[0].Old, n.readTip(target))

	getUsage := func(c *catalog.Catalog) int64 { return c.GetIdempotencyUsage(target.TokenID) }
	usedBytes := queryCatalog(t, l, getUsage)
	setMaxBytes(usedBytes + 1)
	require.Empty(t, requireCall(n, shardapi.Push, keyedPush).Result)
	require.Equal(t, status.LimitExceeded, status.GetCode(putRecord(target.TokenID, recordCount)), "the record of the push counts")

	requireCommand(t, l, catalog.Command{Expire: true, Time: time.Now().Add(25 * time.Hour).UnixMilli()})
	require.NoError(t, putRecord(target.TokenID, recordCount))
}
