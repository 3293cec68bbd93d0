package owner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
)

func TestExpiry_hasOneAuditRecordAfterItsProposerHasLostTheLeadership(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, []model.NodeID{1, 2})
	first, second := c.startNode(1), c.startNode(2)
	l := first.takeLeadership(second)
	expiresAt := time.Now().Add(time.Minute).UnixMilli()
	id := addRecord(t, l, model.Repository{ExpiresAt: expiresAt})
	requireCommand(t, l, catalog.Command{Expire: true, Time: expiresAt})
	l = second.takeLeadership(first)
	requireCommand(t, l, catalog.Command{Expire: true, Time: expiresAt})
	entries := second.readAuditEntries()
	require.Len(t, entries, 1)
	require.Equal(t, id, entries[0].Record.RepoID)
	require.Equal(t, model.ExpiryMethod, entries[0].Record.Method)
}
