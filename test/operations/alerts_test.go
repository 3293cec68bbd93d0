package operations

import (
	"net/http"
	"os"
	"regexp"
	"strings"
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
	// A counter of errors exists from the first error.
	require.Equal(t, http.StatusNotFound, node.Send(http.MethodGet, "/v1/repos/team/absent", nil).StatusCode)
	exported := metricPattern.FindAllString(string(node.Send(http.MethodGet, "/metrics", nil).Body), -1)
	require.Subset(t, exported, used)
}

func TestExampleAlerts_linkToRunbookEntries(t *testing.T) {
	rules, err := os.ReadFile("../../deploy/alerts.yml")
	require.NoError(t, err)
	runbook, err := os.ReadFile("../../docs/runbook.md")
	require.NoError(t, err)
	links := regexp.MustCompile(`runbook_url: docs/runbook.md#(\S+)`).FindAllStringSubmatch(string(rules), -1)
	require.Len(t, links, strings.Count(string(rules), "- alert: "))
	for _, link := range links {
		require.Contains(t, strings.ReplaceAll(strings.ToLower(string(runbook)), " ", "-"), "\n##-"+link[1]+"\n")
	}
}
