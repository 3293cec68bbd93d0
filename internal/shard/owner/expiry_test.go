package owner

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
)

func TestExpiry_isAuditedIfItsProposerHasNotLoggedIt(t *testing.T) {
	readLog := captureLog(t, slog.LevelInfo)
	c := newTestCluster(t, []model.NodeID{1, 2})
	first, second := c.startNode(1), c.startNode(2)
	l := first.takeLeadership(second)
	expiresAt := time.Now().Add(time.Minute).UnixMilli()
	addRecord(t, l, model.Repository{Name: "a/unlogged", ExpiresAt: expiresAt})
	requireCommand(t, l, catalog.Command{Expire: true, Time: expiresAt})
	requireAudited := func(l leader, record string) {
		waitUntil(t, func() bool { return strings.Contains(readLog(), record) })
		waitForCatalog(t, l, func(c *catalog.Catalog) bool { return len(c.GetLastExpiry().Expired) == 0 })
	}
	l = second.takeLeadership(first)
	requireAudited(l, "method=EXPIRE path=/v1/repos/a/unlogged outcome=replayed")

	addRecord(t, l, model.Repository{Name: "a/second", ExpiresAt: 1})
	requireAudited(l, "path=/v1/repos/a/second outcome=applied")
	l = first.takeLeadership(second)
	addRecord(t, l, model.Repository{Name: "a/third", ExpiresAt: 1})
	requireAudited(l, "path=/v1/repos/a/third outcome=applied")
	require.Equal(t, 1, strings.Count(readLog(), "/v1/repos/a/second"), "a confirmed expiry is not logged again")
}
