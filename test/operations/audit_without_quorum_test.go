package operations

import (
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
	"gitfleet/test/testcluster"
)

func TestAuditLog_keepsAnOperationWithoutAQuorumAcrossACrash(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ShardCount: 1})
	cluster.KillAll()
	gateway := cluster.Nodes[0]
	gateway.Start()
	path := testcluster.GetRecoveryPathWithSurvivors(2, cluster.Nodes[1:]...)
	testcluster.WaitUntil(t, func() error {
		err := gateway.TryCall(http.MethodPost, path, nil, nil)
		require.Error(t, err)
		if strings.Contains(err.Error(), "knows 1 of the 2 expected survivors") {
			return nil
		}
		return err
	})
	waitForFileCount := func(isExpected func(int) bool) {
		testcluster.WaitUntil(t, func() error {
			paths, err := filepath.Glob(filepath.Join(gateway.DataDirectory, "unstored-audit", "*.v1"))
			if err == nil && !isExpected(len(paths)) {
				return fmt.Errorf("the unstored records are %v", paths)
			}
			return err
		})
	}
	waitForFileCount(func(count int) bool { return count > 0 && count%2 == 0 }) // A response does not wait for a slow disk.
	gateway.Kill()
	cluster.StartAll()
	cluster.WaitUntilHealthy()
	waitForFileCount(func(count int) bool { return count == 0 })
	outcomes := map[string][]string{}
	for _, record := range gateway.ListAuditRecords(model.ClusterAuditLog) {
		if record.Path == path {
			outcomes[record.RequestID] = append(outcomes[record.RequestID], record.Outcome)
		}
	}
	require.NotEmpty(t, outcomes)
	for _, actual := range outcomes {
		require.ElementsMatch(t, []string{"started", "refused"}, actual)
	}
}
