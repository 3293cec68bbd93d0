package upgrade

import (
	"context"
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/client"
	"gitfleet/internal/model"
	"gitfleet/test/testcluster"
)

func TestScenario_largeFeedEventsAndAuditSeals(t *testing.T) {
	t.Parallel()
	runScenarios(t, func(d *dataSet, namespace string) {
		const tagCount = 300
		namespace += "-large-event"
		purged := d.createRepository(namespace+"/purged", "sha1")
		purged.CommitFile("a", nil)
		arguments := []string{"push", d.node.GetRemote(purged.Name)}
		for index := range tagCount {
			arguments = append(arguments, fmt.Sprint("main:refs/tags/v", index))
		}
		purged.RunGit(arguments...)
		var firstPage api.AuditPage
		d.node.Call(http.MethodGet, "/v1/namespaces/"+namespace+"/audit", nil, &firstPage)
		d.deleteRepository(purged)
		isComplete := d.version >= model.ClusterVersion6
		d.checks = append(d.checks, func(node *testcluster.Node) {
			watcher, err := client.New(client.Config{URLs: []string{node.URL}, Token: d.cluster.AdminToken})
			require.NoError(d.t, err)
			defer watcher.CloseIdleConnections()
			ctx, cancel := context.WithTimeout(d.t.Context(), testcluster.Timeout)
			defer cancel()
			for event, err := range watcher.WatchNamespace(ctx, namespace, api.FirstEventCursor) {
				require.NoError(d.t, err)
				require.True(d.t, len(event.Updates) == tagCount || !isComplete && event.Truncated, "the event has %d updates", len(event.Updates))
				break
			}
			var page api.AuditPage
			node.Call(http.MethodGet, "/v1/namespaces/"+namespace+"/audit?cursor="+firstPage.Records[len(firstPage.Records)-1].Cursor, nil, &page)
			require.Len(d.t, page.Records, 1, "the record of the deletion")
		})
	})
}
