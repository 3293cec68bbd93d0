package operations

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"gitfleet/api"
	"gitfleet/internal/support/failpoint"
	"gitfleet/test/testcluster"
)

func TestAuditLog_recordsChangesThatCommittedBeforeTheGatewayCrashed(t *testing.T) {
	t.Parallel()
	holdPath := filepath.Join(t.TempDir(), string(failpoint.RequestAudit))
	cluster := testcluster.Start(t, testcluster.Options{ShardCount: 1, ConfigureNode: func(node *testcluster.Node) {
		node.Command = slices.Insert(node.Command, 0, "env", failpoint.DirectoryVariable+"="+filepath.Dir(holdPath))
	}})
	gateway, observer := cluster.Nodes[0], cluster.Nodes[1]
	observer.CreateRepository("team/deleted")
	require.NoError(t, os.WriteFile(holdPath, nil, 0o600))
	var requests errgroup.Group
	requests.Go(func() error {
		return gateway.TryCall(http.MethodPost, "/v1/repos", api.CreateRequest{Name: "team/created"}, nil)
	})
	requests.Go(func() error { return gateway.TryCall(http.MethodDelete, "/v1/repos/team/deleted", nil, nil) })
	testcluster.WaitUntil(t, func() error {
		if observer.Send(http.MethodGet, "/v1/repos/team/deleted", nil).StatusCode != http.StatusNotFound {
			return errors.New("the deletion has not committed")
		}
		return observer.TryCall(http.MethodGet, "/v1/repos/team/created", nil, nil)
	})
	gateway.Kill()
	require.Error(t, requests.Wait())

	for range 2 {
		gateway.Start()
		gateway.WaitUntilReady()
		gateway.Stop()
	}
	content, err := os.ReadFile(gateway.LogPath)
	require.NoError(t, err)
	for _, name := range []string{"team/created", "team/deleted"} {
		records := slices.DeleteFunc(strings.Split(string(content), "\n"), func(line string) bool {
			return !strings.Contains(line, "msg=audit") || !strings.Contains(line, name)
		})
		require.Len(t, records, 1, name)
		require.Contains(t, records[0], "outcome=unknown")
	}
}
