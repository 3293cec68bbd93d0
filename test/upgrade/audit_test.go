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
	restartWithCurrentBinary(d)
	testcluster.WaitUntil(t, func() error {
		if _, err := os.Stat(filepath.Join(first.DataDirectory, "audit")); err == nil {
			return errors.New("the directory of the pending records exists")
		}
		return nil
	})
	first.CreateRepository("team/upgraded")
	first.DeleteRepository("team/pending")
	store := t.TempDir()
	require.NoError(t, d.runBackupCommand("create", store))
	first.DeleteRepository("team/upgraded")
	require.NoError(t, d.runBackupCommand("restore", store, "team/upgraded"))
	var changes []string
	for _, record := range first.ListAuditRecords("team") {
		changes = append(changes, record.Method+" "+record.Repo)
	}
	require.Equal(t, []string{"POST team/upgraded", "DELETE team/pending", "DELETE team/upgraded", "POST team/upgraded"}, changes)
	log, err := os.ReadFile(first.LogPath)
	require.NoError(t, err)
	require.Regexp(t, `msg=audit node=n0 method=POST path=/v1/repos outcome=unknown .*team/pending.* saved_at=`, string(log))
	require.Equal(t, 1, strings.Count(string(log), "msg=audit node=n0 method=POST path=/v1/repos outcome=unknown"))
}

// Only a read of the records of several shards stores a reservation, so runScenarios cannot check it.
func TestUpgrade_storesAPublishedAuditReservationOnlyFromVersion6(t *testing.T) {
	t.Parallel()
	const reservationFormat = "table T"
	d := startRelease(t, testcluster.PreviousRelease, testcluster.Options{ShardCount: 2})
	d.restartWithExecutable(testcluster.GetExecutable(t), d.listOtherNodes(d.cluster.Nodes[2])...)
	upgraded := d.cluster.Nodes[0]
	upgraded.CreateRepository("team/mixed")
	for _, node := range d.cluster.Nodes {
		require.Len(t, node.ListAuditRecords("team"), 1)
	}
	killAfterCheckpoint(d)
	require.Contains(t, listStoredFormats(t, d.cluster), "table R")
	require.NotContains(t, listStoredFormats(t, d.cluster), reservationFormat)

	// After the rise, the earlier reservation would cover reads for a while. So a new cluster shows the format.
	d = newDataSet(t, testcluster.Start(t, testcluster.Options{ShardCount: 2, NodeFlags: []string{smallLogFlag}}))
	d.node.CreateRepository("team/app")
	require.Len(t, d.node.ListAuditRecords("team"), 1)
	killAfterCheckpoint(d)
	require.Contains(t, listStoredFormats(t, d.cluster), reservationFormat)
}
