package operations

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/cluster/placement"
	"gitfleet/internal/support/prerequisite"
	"gitfleet/test/testcluster"
)

// The test is not parallel, because the start of its cluster takes about 15 seconds of CPU time.
func TestDefaultShardCount_listsAndRevokesAcrossAFailover(t *testing.T) {
	prerequisite.SkipIfShort(t)
	c := testcluster.Start(t, testcluster.Options{ShardCount: placement.DefaultShardCount, SkipsBalancing: true})
	gateway := c.Nodes[0]
	call := func(method, path string, body, result any) {
		testcluster.WaitUntil(t, func() error { return gateway.TryCall(method, path, body, result) })
	}
	var expectedNames []string
	for index := range 60 {
		expectedNames = append(expectedNames, fmt.Sprintf("team/app-%02d", index))
		gateway.CreateRepository(expectedNames[index])
	}
	var token api.Token
	call(http.MethodPost, "/v1/tokens", api.TokenRequest{Namespace: "team", Access: "read"}, &token)

	c.Nodes[2].Kill()
	var names []string
	for query, isComplete := "", false; !isComplete; {
		var page api.RepositoryList
		call(http.MethodGet, "/v1/repos?limit=7"+query, nil, &page)
		for _, repository := range page.Repos {
			names = append(names, repository.Name)
		}
		query, isComplete = "&cursor="+string(page.NextCursor), page.NextCursor == ""
	}
	require.Equal(t, expectedNames, names)

	call(http.MethodDelete, "/v1/tokens/"+token.ID, nil, nil)
	for _, name := range expectedNames {
		testcluster.WaitUntil(t, func() error {
			response := c.Nodes[1].WithToken(token.Token).Send(http.MethodGet, "/v1/repos/"+name, nil)
			if response.StatusCode == http.StatusServiceUnavailable {
				return response
			}
			require.Equal(t, http.StatusUnauthorized, response.StatusCode, name)
			return nil
		})
	}
}
