package shard

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/worker/actorapi"
)

func TestWaitForChange_keepsWatcherOnlyWhileRequestsWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &replica{ctx: t.Context(), watchers: map[model.RepoID]*watcher{}}
		r.catalog = catalog.New(catalog.MemoryStore{}, 0, r)
		repository := &model.Repository{Name: "a/b"}
		require.NoError(t, r.catalog.Apply(1, &catalog.Command{Create: repository}).Err)
		r.waitForChange(t.Context(), &repository.State)
		require.Empty(t, r.watchers, "after the timeout")

		hasReturned := false
		go func() {
			r.waitForChange(t.Context(), &repository.State)
			hasReturned = true
		}()
		synctest.Wait()
		canceled, cancel := context.WithCancel(t.Context())
		cancel()
		r.waitForChange(canceled, &repository.State)
		require.Len(t, r.watchers, 1, "while one of two requests still waits")

		r.Apply(2, (&catalog.Command{Commit: &catalog.Commit{}}).Encode())
		synctest.Wait()
		require.True(t, hasReturned)
		require.Empty(t, r.watchers)
	})
}

func TestDropCachedRefs_keepsOtherShards(t *testing.T) {
	r := &replica{Service: &Service{refs: newRefCache()}, id: 1}
	own, other := model.NewRepoID(1), model.NewRepoID(2)
	for _, id := range []model.RepoID{own, other} {
		r.refs.Set(id, cachedRefs{list: &model.RefList{}})
	}
	r.dropCachedRefs()
	require.Equal(t, []model.RepoID{other}, slices.Collect(r.refs.Keys()))
}

func TestDerivedCaches_expireUnusedResults(t *testing.T) {
	built := newDerivedCaches().built
	built.Set(derivedKey{}, &actorapi.DeriveResponse{})
	entry, found := built.GetEntry(derivedKey{})
	require.True(t, found)
	require.LessOrEqual(t, entry.ExpiresAfter(), derivedIdleTimeout)
}
