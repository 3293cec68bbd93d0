package backup

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/storage/backup"
	"gitfleet/internal/support/prerequisite"
	"gitfleet/test/testcluster"
)

func TestRestore_extendsAPassedExpiryFromTheClusterTime(t *testing.T) {
	if !testcluster.CanShiftClocks {
		prerequisite.ReportMissing(t, "clock steps need amd64")
	}
	t.Parallel()
	f := startFixture(t, 1)
	node := f.Nodes[0]
	node.Call(http.MethodPost, "/v1/repos", api.CreateRequest{Name: "team/app", TTLSeconds: 3600}, nil)
	f.createBackup(f.admin)
	node.Call(http.MethodDelete, "/v1/repos/team/app?purge=true", nil, nil)

	// The machine that restores is then behind the cluster.
	const lag = 48 * time.Hour
	for _, member := range f.Nodes {
		require.NoError(t, testcluster.ShiftClock(member.PID, lag))
	}
	f.restoreBackup(f.admin, backup.RestoreOptions{})
	var restored api.Repository
	node.Call(http.MethodGet, "/v1/repos/team/app", nil, &restored)
	require.WithinDuration(t, time.Now().Add(lag+24*time.Hour), *restored.ExpiresAt, time.Hour)
}
