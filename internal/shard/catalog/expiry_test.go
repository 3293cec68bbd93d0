package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
)

// A new leader audits the last expiry, in case its proposer stopped before it could.
func TestGetLastExpiry_survivesARestartFromACheckpoint(t *testing.T) {
	c := New(MemoryStore{}, 0, nullObserver{})
	creation := newCreateCommand(1, "a/b", model.Live)
	creation.Create.ExpiresAt = 1000
	require.NoError(t, applyNext(t, c, creation).Err)
	applyNext(t, c, Command{Version: model.ClusterVersion4, Time: 1000, Expire: true})
	require.Len(t, c.GetLastExpiry().Expired, 1)
	restarted := New(writeCheckpoint(c, c.BeginCheckpoint()), c.GetAppliedIndex(), nullObserver{})
	require.Equal(t, c.GetLastExpiry(), restarted.GetLastExpiry())

	applyNext(t, restarted, Command{Version: model.ClusterVersion4, Time: 1000, Expire: true})
	require.Empty(t, reloadCatalog(restarted).GetLastExpiry().Expired)
}
