package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
)

func TestIsRevoked_readsTheStoreOnceAndSeesALaterRevocation(t *testing.T) {
	store := MemoryStore{}
	c, token, readCount := New(store, 0, nullObserver{}), model.TokenID{1}, 0
	isRevoked := func() bool { return c.WithReadHook(func() { readCount++ }).IsRevoked(token) }
	applyNext(t, c, Command{Revoke: &Revocation{Token: model.TokenID{2}}})
	for range 3 {
		require.False(t, isRevoked())
	}
	require.Equal(t, 1, readCount)

	applyNext(t, c, Command{Revoke: &Revocation{Token: token}})
	require.True(t, isRevoked())
	checkpoint := c.BeginCheckpoint()
	store.Write(checkpoint.ListRows())
	c.FinishCheckpoint(checkpoint)
	require.True(t, isRevoked())
	require.Equal(t, 2, readCount)
}

func TestGetPushRecordUsage_readsTheStoreOnceAndSeesLaterUsage(t *testing.T) {
	store := MemoryStore{}
	c, token, readCount := New(store, 0, nullObserver{}), model.TokenID{1}, 0
	getUsage := func() int64 { return c.WithReadHook(func() { readCount++ }).GetPushRecordUsage(token) }
	for range 3 {
		require.Zero(t, getUsage())
	}
	require.Equal(t, 1, readCount)

	c.addTokenUsage(pushRecordUsageTable, token, pushRecordBytes)
	checkpoint := c.BeginCheckpoint()
	store.Write(checkpoint.ListRows())
	c.FinishCheckpoint(checkpoint)
	require.EqualValues(t, pushRecordBytes, getUsage())
	require.Equal(t, 2, readCount)
}
