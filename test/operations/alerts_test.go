package operations

import (
	"net/http"
	"os"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/test/testcluster"
)

func TestExampleAlerts_useExportedMetrics(t *testing.T) {
	t.Parallel()
	rules, err := os.ReadFile("../../deploy/alerts.yml")
	require.NoError(t, err)
	metricPattern := regexp.MustCompile(`gitfleet_\w+`)
	used := metricPattern.FindAllString(string(rules), -1)
	require.NotEmpty(t, used)

	node := testcluster.Start(t, testcluster.Options{NodeCount: 1}).Nodes[0]
	exported := metricPattern.FindAllString(string(node.Send(http.MethodGet, "/metrics", nil).Body), -1)
	require.Subset(t, exported, used)
}
