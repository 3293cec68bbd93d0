package owner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/owner/records"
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

func TestReclaimSpace_leavesNoEarlierHolderOfTheNameToRestore(t *testing.T) {
	t.Parallel()
	l := startSingleOwner(t).waitForLeader(1)
	var ids []model.RepoID
	for _, sizeBytes := range []int64{1, 1, records.ReclaimBatchBytes, 1} {
		id := model.NewRepoID(1)
		requireCommand(t, l, catalog.Command{Create: &model.Repository{State: model.RepoState{ID: id}, Name: "a/b", SizeBytes: sizeBytes}})
		requireCommand(t, l, catalog.Command{Delete: &id, RestoreWindow: time.Hour.Milliseconds()})
		ids = append(ids, id)
	}
	_, err := l.asRecords().ReclaimSpace(t.Context(), nil)
	require.NoError(t, err)
	restorable := queryCatalog(t, l, func(c *catalog.Catalog) []*model.Repository { return c.ListLargestRestorable(len(ids)) })
	require.Len(t, restorable, 1)
	require.Equal(t, ids[3], restorable[0].State.ID)
}
