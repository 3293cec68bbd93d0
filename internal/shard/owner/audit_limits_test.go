package owner

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/object"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/owner/kernel"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/storage/diskspace"
	"gitfleet/internal/support/knownbug"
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
	require.NoError(t, checkLimit(new(model.AuditRecord), recordCount), "the admin token")

	requireCommand(t, l, catalog.Command{Expire: true, Time: time.Now().Add(73 * time.Hour).UnixMilli()})
	require.Zero(t, queryCatalog(t, l, func(c *catalog.Catalog) int64 { return c.GetAuditUsage(target.ID) }))
}

func TestRecords_ofANamespaceLeaveALowDiskToOthers(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, []model.NodeID{1})
	c.ownerDisk, c.retention = diskspace.NewFixedMonitor(diskspace.MinForExtents-1), time.Hour
	l, token := c.startNode(1).waitForLeader(1), model.NewTokenID(model.SystemShard)
	newCall := func(name string, bodyBytes int) *shardapi.ChangeCall {
		record := &model.AuditRecord{Namespace: model.GetNamespace(name), TokenID: token, Body: strings.Repeat("x", bodyBytes)}
		return &shardapi.ChangeCall{Target: shardapi.Target{Name: name, TokenID: token, Audit: record}, Attempt: newAttempt()}
	}
	putRecord := func(name string, keyIndex byte, hasAudit bool) error {
		call := &shardapi.IdempotencyRecordCall{Idempotency: model.Idempotency{Key: [16]byte{keyIndex}}, IdempotencyRecord: make([]byte, 1<<20)}
		target := newCall(name, 0).Target
		if hasAudit {
			call.Audit = target.Audit
		}
		_, err := l.PutIdempotencyRecord(t.Context(), &target, call)
		return err
	}
	flooded, other := "a/"+addRecord(t, l, model.Repository{}).String(), "a/"+addRecord(t, l, model.Repository{}).String()
	for index := range byte(kernel.NamespaceAllowanceBytes >> 21) {
		_, err := l.asRecords().UpdateRepository(t.Context(), newCall(flooded, 1<<20))
		require.NoError(t, err)
		require.NoError(t, putRecord(flooded, index, false))
	}
	_, err := l.asRecords().UpdateRepository(t.Context(), newCall(flooded, 0))
	require.Equal(t, status.Overloaded, status.GetCode(err))
	require.ErrorContains(t, putRecord(flooded, 100, false), "records of namespace a")
	require.ErrorContains(t, putRecord("a", 100, true), "records of namespace a", "a new token")
	require.NoError(t, putRecord(flooded, 0, false), "a repetition")
	require.NoError(t, putRecord("b/other", 100, true), "another namespace")
	for index := range byte(kernel.NamespaceAllowanceBytes >> 20) {
		require.NoError(t, putRecord("a", 101+index, false), "the plan of a namespace deletion")
	}
	require.ErrorContains(t, putRecord("a", 200, false), "records of namespace a")

	_, err = l.asRecords().DeleteRepository(t.Context(), newCall(flooded, 0))
	require.NoError(t, err)
	_, err = l.asRecords().RestoreRepository(t.Context(), newCall(flooded, 0))
	require.NoError(t, err, "a repository whose settings have used their allowance")
	require.NoError(t, l.Replica.ViewCatalog(func(c *catalog.Catalog) error {
		return getError(l.ChargeChange(c, newCall(flooded, 0).Target.Audit, c.FindRepository(flooded).State.ID, kernel.CollectionChange))
	}))

	restoreCount := 0
	for err = nil; err == nil; restoreCount++ {
		require.Less(t, restoreCount, 100)
		_, err = l.asRecords().DeleteRepository(t.Context(), newCall(other, 0))
		require.NoError(t, err)
		_, err = l.asRecords().RestoreRepository(t.Context(), newCall(other, 0))
	}
	require.ErrorContains(t, err, "records of namespace a")
	require.Greater(t, restoreCount, 10)

	requireCommand(t, l, catalog.Command{Expire: true, Time: time.Now().Add(73 * time.Hour).UnixMilli()})
	require.Zero(t, queryCatalog(t, l, func(c *catalog.Catalog) int64 { return c.GetAccountUsage(catalog.DeriveAccountID("a")) }))
}

func TestRefDeletions_haveABoundedAllowanceInANamespaceAtItsLimit(t *testing.T) {
	t.Parallel()
	const recordBytes, recordCount = 1 << 20, kernel.NamespaceAllowanceBytes >> 20
	c := newTestCluster(t, []model.NodeID{1})
	c.ownerDisk = diskspace.NewFixedMonitor(diskspace.MinForExtents - 1)
	n := c.startNode(1)
	l, target := n.waitForLeader(1), n.createTarget("a/b")
	tip := n.pushCommit(target, object.ID{})
	target.TokenID = model.NewTokenID(model.SystemShard)
	for index := range byte(recordCount) {
		call := &shardapi.IdempotencyRecordCall{Idempotency: model.Idempotency{Key: [16]byte{1, index}}, IdempotencyRecord: make([]byte, recordBytes)}
		require.NoError(t, getError(l.PutIdempotencyRecord(t.Context(), &target, call)))
	}
	sendUpdates := func(idempotency *model.Idempotency, updates ...model.RefUpdate) error {
		request := shardapi.PushRequest{Target: target, Updates: updates, Idempotency: idempotency}
		if idempotency != nil {
			request.IdempotencyRecord = make([]byte, recordBytes)
		}
		return getError(callNode(n, shardapi.Push, &shardapi.PushCall{Attempt: newAttempt(), Request: request}))
	}
	creation, deletion := model.RefUpdate{Name: "refs/heads/topic", New: tip}, model.RefUpdate{Name: "refs/heads/topic", Old: tip}
	for index := range byte(recordCount) {
		idempotency := &model.Idempotency{Key: [16]byte{2, index}}
		require.ErrorContains(t, sendUpdates(idempotency, creation), "records of namespace a")
		require.NoError(t, sendUpdates(nil, creation))
		require.ErrorContains(t, sendUpdates(idempotency, deletion, model.RefUpdate{Name: "refs/heads/other", New: tip}), "records of namespace a")
		require.NoError(t, sendUpdates(idempotency, deletion))
		require.Len(t, requireCall(n, shardapi.Advertise, &shardapi.AdvertiseCall{Target: target}).Advertisement.Refs.Refs, 1)
		require.True(t, queryCatalog(t, l, func(c *catalog.Catalog) bool {
			record, err := c.GetIdempotencyRecord(idempotency)
			return err == nil && record != nil
		}))
	}
	require.NoError(t, sendUpdates(nil, creation))
	require.ErrorContains(t, sendUpdates(&model.Idempotency{Key: [16]byte{3}}, deletion), "records of namespace a", "the allowance is used up")
}

func TestKnownIssue_newRepositoryTokensMultiplyTheLimitOfIdempotencyRecords(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, []model.NodeID{1})
	c.ownerDisk = diskspace.NewFixedMonitor(diskspace.MinForExtents - 1)
	l := c.startNode(1).waitForLeader(1)
	var err error
	for index := byte(0); index < 2*kernel.NamespaceAllowanceBytes>>20 && err == nil; index++ {
		call := &shardapi.IdempotencyRecordCall{Idempotency: model.Idempotency{Key: [16]byte{index}}, IdempotencyRecord: make([]byte, 1<<20)}
		_, err = l.PutIdempotencyRecord(t.Context(), &shardapi.Target{Name: "a/b", TokenID: model.NewTokenID(l.ShardID)}, call)
	}
	knownbug.ExpectFailure(t, "idempotency records of many repository tokens", func(t require.TestingT) {
		require.ErrorContains(t, err, "records of namespace a")
	})
}

func TestKnownIssue_revocationOfANamespaceTokenIsChargedOnlyInItsAuditShard(t *testing.T) {
	t.Parallel()
	n := newTestCluster(t, []model.NodeID{1}).startNode(1)
	l, token := n.waitForLeader(1), model.NewTokenID(model.SystemShard)
	call := &shardapi.RevokeCall{Token: token, ExpiresAt: time.Now().Add(time.Hour).UnixMilli(), AuditShard: 2, Audit: &model.AuditRecord{Namespace: "a", TokenID: token}}
	call.Shard = 1
	requireCall(n, shardapi.RevokeToken, call)
	require.True(t, queryCatalog(t, l, func(c *catalog.Catalog) bool { return c.IsRevoked(token) }))
	usedBytes := queryCatalog(t, l, func(c *catalog.Catalog) int64 { return c.GetAccountUsage(catalog.DeriveAccountID("a")) })
	knownbug.ExpectFailure(t, "revocations of namespace tokens", func(t require.TestingT) { require.Positive(t, usedBytes) })
}

func TestRestore_leavesDiskSpaceForDeletions(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, []model.NodeID{1})
	c.ownerDisk, c.retention = diskspace.NewFixedMonitor(diskspace.MinForRestores-1), time.Hour
	l := c.startNode(1).waitForLeader(1)
	target := shardapi.Target{Name: "a/" + addRecord(t, l, model.Repository{}).String(), Audit: &model.AuditRecord{Namespace: "a"}}
	_, err := l.asRecords().DeleteRepository(t.Context(), &shardapi.ChangeCall{Target: target, Attempt: newAttempt()})
	require.NoError(t, err)
	_, err = l.asRecords().RestoreRepository(t.Context(), &shardapi.ChangeCall{Target: target, Attempt: newAttempt()})
	require.Equal(t, status.Overloaded, status.GetCode(err))
}
