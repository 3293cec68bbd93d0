package owner

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/owner/kernel"
	"gitfleet/internal/support/status"
)

func TestAuditRecords_ofARepositoryAreLimitedUntilTheyExpire(t *testing.T) {
	t.Parallel()
	const recordCount = 16
	n := startSingleOwner(t)
	l, target := n.waitForLeader(1), n.createTarget("a/b")
	requireCommand(t, l, catalog.Command{Update: &catalog.Update{Repo: target.ID, Settings: model.RepoSettings{MaxBytes: new(int64(4096))}}})
	record := &model.AuditRecord{Namespace: "a", Body: strings.Repeat("x", kernel.MinIdempotencyLimitBytes/recordCount), ChargedRepo: target.ID}
	checkLimit := func(record *model.AuditRecord, keyIndex byte) error {
		return queryCatalog(t, l, func(c *catalog.Catalog) error {
			return l.CheckAuditLimit(c, record, &model.Idempotency{Key: [16]byte{keyIndex}})
		})
	}
	for index := range byte(recordCount) {
		require.NoError(t, checkLimit(record, index))
		requireCommand(t, l, catalog.Command{Idempotency: &model.Idempotency{Key: [16]byte{index}}, PutIdempotencyRecord: []byte("result"), Audit: record})
	}
	require.Equal(t, status.LimitExceeded, status.GetCode(checkLimit(record, recordCount)))
	require.NoError(t, checkLimit(record, 0), "a repetition")
	require.NoError(t, checkLimit(new(model.AuditRecord), recordCount), "a namespace token")

	requireCommand(t, l, catalog.Command{Expire: true, Time: time.Now().Add(73 * time.Hour).UnixMilli()})
	require.Zero(t, queryCatalog(t, l, func(c *catalog.Catalog) int64 { return c.GetAuditUsage(target.ID) }))
}
