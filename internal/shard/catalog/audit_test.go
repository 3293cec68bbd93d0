package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
)

func applyAudited(t *testing.T, c *Catalog, requestID string, command Command) Outcome {
	command.Version, command.Audit = model.ClusterVersion5, &model.AuditRecord{Namespace: "a", RequestID: requestID}
	return applyNext(t, c, command)
}

func listAuditedRequests(c *Catalog) (requestIDs []string) {
	for _, record := range c.ListAuditRecords("a", 0) {
		requestIDs = append(requestIDs, record.RequestID)
	}
	return requestIDs
}

func TestApply_storesAnAuditRecordOnlyWithAChange(t *testing.T) {
	t.Parallel()
	c := New(MemoryStore{}, 0, nullObserver{})
	creation := newCreateCommand(1, "a/b", model.Live)
	creation.Idempotency = &model.Idempotency{Key: [16]byte{1}}
	require.NoError(t, applyAudited(t, c, "creation", creation).Err)
	require.True(t, applyAudited(t, c, "replay", creation).Repeated)
	require.Error(t, applyAudited(t, c, "refusal", newCreateCommand(2, "a/b", model.Live)).Err)
	token := model.NewTokenID(1)
	for _, requestID := range []string{"revocation", "repetition"} {
		applyAudited(t, c, requestID, Command{Revoke: &Revocation{Token: token, KeepsDerived: true}})
	}
	for _, requestID := range []string{"revocation of kept tokens", "repetition"} {
		applyAudited(t, c, requestID, Command{Revoke: &Revocation{Token: token}})
	}
	require.Equal(t, []string{"creation", "revocation", "revocation of kept tokens"}, listAuditedRequests(reloadCatalog(c)))
}

// The seal is far ahead of the time, as after all clocks have been wrong.
func TestAuditRecords_followTheSealAndExpireOnlyByAge(t *testing.T) {
	t.Parallel()
	const recordCount, sealedSequence = 2 * MaxExpiriesPerCommand, 1 << 60
	c := New(MemoryStore{}, 0, nullObserver{})
	addRecord := func(requestID string, now int64) {
		applyAudited(t, c, requestID, Command{Time: now, PutIdempotencyRecord: []byte{0}})
	}
	applyNext(t, c, Command{Version: model.ClusterVersion5, SealAudit: sealedSequence})
	for range recordCount {
		addRecord("old", 1000)
	}
	addRecord("new", auditExpiryStep.Milliseconds())
	for sequence := range c.ListAuditRecords("a", 0) {
		require.Greater(t, sequence, uint64(sealedSequence))
	}
	c = reloadCatalog(c)
	expireUntil := func(now int64) {
		for c.CountExpired(now) > 0 {
			applyNext(t, c, Command{Version: model.ClusterVersion5, Time: now, Expire: true})
		}
	}
	expireUntil(1000 + auditRetention.Milliseconds())
	require.Len(t, listAuditedRequests(c), recordCount+1)
	require.Zero(t, c.GetLastExpiredAuditSequence("a"))
	expireUntil((auditRetention + auditExpiryStep).Milliseconds())
	require.Equal(t, []string{"new"}, listAuditedRequests(c))
	require.EqualValues(t, sealedSequence+recordCount, c.GetLastExpiredAuditSequence("a"))
}

// Release 06eae7c reads lastExpiryKey, and would not store a record.
func TestExpire_storesAuditRecordsFromClusterVersion5(t *testing.T) {
	t.Parallel()
	c := New(MemoryStore{}, 0, nullObserver{})
	for index, version := range []model.ClusterVersion{model.ClusterVersion4, model.ClusterVersion5} {
		creation := newCreateCommand(byte(1+index), "a/b", model.Live)
		creation.Create.ExpiresAt = 1000
		require.NoError(t, applyNext(t, c, creation).Err)
		applyNext(t, c, Command{Version: version, Time: 1000, Expire: true})
		require.Len(t, listAuditedRequests(c), index)
		require.Equal(t, version == model.ClusterVersion4, getRow[lastExpiryRow](&c.overlay, lastExpiryKey) != nil)
	}
}
