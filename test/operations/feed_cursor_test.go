package operations

import (
	"bufio"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/support/knownbug"
	"gitfleet/test/testcluster"
)

func TestRemove_keepsNamespaceCursorsIfItDropsNothing(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{ShardCount: 1})
	gateway, lost := c.Nodes[0], c.Nodes[2]
	openFeed := func(cursor string) (statusCode int, firstLine string) {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, gateway.URL+"/v1/namespaces/team/events?cursor="+cursor, nil)
		require.NoError(t, err)
		request.Header.Set("Authorization", "Bearer "+c.AdminToken)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		lines := bufio.NewScanner(response.Body)
		require.True(t, lines.Scan())
		return response.StatusCode, lines.Text()
	}
	statusCode, firstLine := openFeed("0")
	require.Equal(t, http.StatusOK, statusCode)
	c.WaitUntilHealthy()
	c.KillAll()
	startNodes(c.Nodes[:2]...)
	forceRemoveNode(t, gateway, lost)
	testcluster.WaitUntil(t, func() error { return gateway.TryCall(http.MethodGet, "/v1/repos?namespace=team", nil, nil) })

	statusCode, _ = openFeed(strings.TrimPrefix(firstLine, "id: "))
	require.Contains(t, []int{http.StatusOK, http.StatusConflict}, statusCode)
	knownbug.ExpectFailure(t, "a lossless removal invalidates namespace cursors", func(t require.TestingT) {
		require.Equal(t, http.StatusOK, statusCode)
	})
}
