package replica

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/transport/transporttest"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
)

func TestWaitForChange_keepsWatcherOnlyWhileRequestsWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newTestReplica(t, Config{Directory: new(transporttest.Cluster)}, catalog.MemoryStore{})
		repository := &model.Repository{Name: "a/b"}
		require.NoError(t, r.catalog.Apply(1, &catalog.Command{Create: repository}).Err)
		r.WaitForChange(t.Context(), &repository.State)
		require.Empty(t, r.watchers, "after the timeout")

		hasReturned := false
		go func() {
			r.WaitForChange(t.Context(), &repository.State)
			hasReturned = true
		}()
		synctest.Wait()
		canceled, cancel := context.WithCancel(t.Context())
		cancel()
		r.WaitForChange(canceled, &repository.State)
		require.Len(t, r.watchers, 1, "while one of two requests still waits")

		r.Apply(2, (&catalog.Command{Commit: &catalog.Commit{}}).Encode())
		synctest.Wait()
		require.True(t, hasReturned)
		require.Empty(t, r.watchers)
	})
}
