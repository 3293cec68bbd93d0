package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
)

func TestGetCollectionResult_lastsAsLongAsAnIdempotencyKey(t *testing.T) {
	const nonce = 7
	c, id := newCatalogWithRepository(t)
	for seq := range uint64(2) {
		commit := &Commit{Repo: id, ExpectedSeq: seq, CollectionResult: &CollectionResult{Nonce: nonce, ObjectCount: 3, Bytes: 100}}
		require.NoError(t, applyNext(t, c, Command{Version: model.ClusterVersion4, Commit: commit}).Err)
	}
	for index := range uint64(maxAttemptRecords) {
		c.resolveAttempt(model.Attempt{Nonce: nonce + 1 + index, BaseIndex: c.applied})
	}
	applyNext(t, c, Command{Version: model.ClusterVersion4, Time: idempotencyRecordRetention.Milliseconds() - 1, Expire: true})
	c = reloadCatalog(c)
	require.Equal(t, CollectionResult{Nonce: nonce, ObjectCount: 6, Bytes: 200}, c.GetCollectionResult(nonce))
	require.Zero(t, c.GetCollectionResult(nonce+1))

	applyNext(t, c, Command{Version: model.ClusterVersion4, Time: idempotencyRecordRetention.Milliseconds(), Expire: true})
	require.Zero(t, c.GetCollectionResult(nonce))
}
