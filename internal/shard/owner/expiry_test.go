package owner

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/replica"
)

func TestExpiry_isAuditedIfItsProposerHasNotLoggedIt(t *testing.T) {
	readLog := captureLog(t, slog.LevelInfo)
	c := newTestCluster(t, []model.NodeID{1, 2})
	first, second := c.startNode(1), c.startNode(2)
	l := first.takeLeadership(second)
	expiresAt := time.Now().Add(time.Minute).UnixMilli()
	unlogged := addRecord(t, l, model.Repository{ExpiresAt: expiresAt})
	requireCommand(t, l, catalog.Command{Expire: true, Time: expiresAt})
	requireAudited := func(l leader, id model.RepoID, outcome string) {
		record := "method=EXPIRE path=/v1/repos/a/" + id.String() + " outcome=" + outcome
		waitUntil(t, func() bool { return strings.Contains(readLog(), record) })
		waitForCatalog(t, l, func(c *catalog.Catalog) bool { return len(c.GetLastExpiry().Expired) == 0 })
	}
	l = second.takeLeadership(first)
	requireAudited(l, unlogged, "replayed")

	confirmed := addRecord(t, l, model.Repository{ExpiresAt: 1})
	requireAudited(l, confirmed, "applied")
	l = first.takeLeadership(second)
	requireAudited(l, addRecord(t, l, model.Repository{ExpiresAt: 1}), "applied")
	require.Equal(t, 1, strings.Count(readLog(), "/v1/repos/a/"+confirmed.String()), "a confirmed expiry is not logged again")
}

func TestExpiry_isPostponedWhileLogIsBacklogged(t *testing.T) {
	readLog := captureLog(t, slog.LevelInfo)
	c := newTestCluster(t, []model.NodeID{1})
	c.isLogBacklogged.Store(true)
	l := c.startNode(1).waitForLeader(1)
	id := addRecord(t, l, model.Repository{ExpiresAt: 1})
	_, err := l.expireRows()
	require.NoError(t, err)
	nextExpiry, err := replica.QueryCatalog(l.replica, (*catalog.Catalog).GetNextExpiry)
	require.NoError(t, err)
	require.EqualValues(t, 1, nextExpiry)

	c.isLogBacklogged.Store(false)
	waitUntil(t, func() bool { return strings.Contains(readLog(), "method=EXPIRE path=/v1/repos/a/"+id.String()) })
}

func TestReclaimSpace_endsRestoreWindowsWhileLogIsBacklogged(t *testing.T) {
	c := newTestCluster(t, []model.NodeID{1})
	c.isLogBacklogged.Store(true)
	l := c.startNode(1).waitForLeader(1)
	id := addRecord(t, l, model.Repository{})
	requireCommand(t, l, catalog.Command{Delete: &id, Time: time.Now().UnixMilli(), RestoreWindow: time.Hour.Milliseconds()})
	require.NotNil(t, queryCatalog(t, l, func(c *catalog.Catalog) *model.Repository { return c.FindRestorable("a/" + id.String()) }))
	_, err := l.reclaimSpace(t.Context(), nil)
	require.NoError(t, err)
	waitUntil(t, func() bool {
		return queryCatalog(t, l, func(c *catalog.Catalog) bool { return c.GetRepository(id) == nil })
	})
}

func TestReclaimSpace_leavesNoEarlierHolderOfTheNameToRestore(t *testing.T) {
	t.Parallel()
	l := startSingleOwner(t).waitForLeader(1)
	var ids []model.RepoID
	for _, sizeBytes := range []int64{1, 1, reclaimBatchBytes, 1} {
		id := model.NewRepoID(1)
		requireCommand(t, l, catalog.Command{Create: &model.Repository{State: model.RepoState{ID: id}, Name: "a/b", SizeBytes: sizeBytes}})
		requireCommand(t, l, catalog.Command{Delete: &id, RestoreWindow: time.Hour.Milliseconds()})
		ids = append(ids, id)
	}
	_, err := l.reclaimSpace(t.Context(), nil)
	require.NoError(t, err)
	restorable := queryCatalog(t, l, func(c *catalog.Catalog) []*model.Repository { return c.ListLargestRestorable(len(ids)) })
	require.Len(t, restorable, 1)
	require.Equal(t, ids[3], restorable[0].State.ID)
}
