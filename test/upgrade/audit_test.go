package upgrade

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/model"
	"gitfleet/internal/support/failpoint"
	"gitfleet/test/testcluster"
)

func TestUpgrade_logsThePendingAuditRecordsOfTheReleaseAndThenStoresRecords(t *testing.T) {
	t.Parallel()
	holdPath := filepath.Join(t.TempDir(), string(failpoint.RequestAudit))
	d := startRelease(t, testcluster.Version4Release, testcluster.Options{ShardCount: 2})
	first := d.cluster.Nodes[0]
	first.Stop()
	command := first.Command
	first.Command = slices.Concat([]string{"env", failpoint.DirectoryVariable + "=" + filepath.Dir(holdPath)}, command)
	first.Start()
	first.WaitUntilReady()
	require.NoError(t, os.WriteFile(holdPath, nil, 0o600))
	result := make(chan error)
	go func() {
		result <- first.TryCall(http.MethodPost, "/v1/repos", api.CreateRequest{Name: "team/pending"}, nil)
	}()
	testcluster.WaitUntil(t, func() error { return first.TryCall(http.MethodGet, "/v1/repos/team/pending", nil, nil) })
	first.Kill()
	require.Error(t, <-result)

	first.Command = command
	installCurrentBinary(first, testcluster.GetExecutable(t))
	first.Start()
	first.WaitUntilReady()
	testcluster.WaitUntil(t, func() error {
		if _, err := os.Stat(filepath.Join(first.DataDirectory, "audit")); err == nil {
			return errors.New("the directory of the pending records exists")
		}
		return nil
	})
	first.CreateRepository("team/mixed")
	require.Equal(t, http.StatusServiceUnavailable, first.Send(http.MethodGet, "/v1/namespaces/team/audit", nil).StatusCode)

	d.restartWithExecutable(testcluster.GetExecutable(t), d.listOtherNodes(first)...)
	d.waitForVersion(model.ClusterVersion5)
	testcluster.WaitUntil(t, func() error { return first.TryCall(http.MethodGet, "/v1/namespaces/team/audit", nil, nil) })
	first.DeleteRepository("team/pending")
	store := t.TempDir()
	require.NoError(t, d.runBackupCommand("create", store))
	first.DeleteRepository("team/mixed")
	require.NoError(t, d.runBackupCommand("restore", store, "team/mixed"))
	var changes []string
	for _, record := range first.ListAuditRecords("team") {
		changes = append(changes, record.Method+" "+record.Repo)
	}
	require.Equal(t, []string{"DELETE team/pending", "DELETE team/mixed", "POST team/mixed"}, changes)
	log, err := os.ReadFile(first.LogPath)
	require.NoError(t, err)
	require.Regexp(t, `msg=audit node=n0 method=POST path=/v1/repos outcome=unknown .*team/pending.* saved_at=`, string(log))
	require.Equal(t, 1, strings.Count(string(log), "msg=audit node=n0 method=POST path=/v1/repos outcome=applied"))
}

// Only a read of the records of several shards stores a reservation, so runScenarios cannot check it.
func TestUpgrade_storesAnAuditReservationOnlyFromVersion5(t *testing.T) {
	t.Parallel()
	const reservationFormat = "table R"
	d := startRelease(t, testcluster.Version4Release, testcluster.Options{ShardCount: 2})
	d.restartWithExecutable(testcluster.GetExecutable(t), d.listOtherNodes(d.cluster.Nodes[2])...)
	upgraded := d.cluster.Nodes[0]
	upgraded.CreateRepository("team/mixed")
	require.Equal(t, http.StatusServiceUnavailable, upgraded.Send(http.MethodGet, "/v1/namespaces/team/audit", nil).StatusCode)
	killAfterCheckpoint(d)
	require.NotContains(t, listStoredFormats(t, d.cluster), reservationFormat)

	restartWithCurrentBinary(d)
	testcluster.WaitUntil(t, func() error { return upgraded.TryCall(http.MethodGet, "/v1/namespaces/team/audit", nil, nil) })
	upgraded.CreateRepository("team/upgraded")
	require.Len(t, upgraded.ListAuditRecords("team"), 1)
	killAfterCheckpoint(d)
	require.Contains(t, listStoredFormats(t, d.cluster), reservationFormat)
}
