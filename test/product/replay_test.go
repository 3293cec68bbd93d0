package product

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
)

func TestReplay_changesNothingAfterTheStateHasChanged(t *testing.T) {
	f := startFixture(t)
	const path = "/v1/repos/team/app"
	_, root := f.createWithReadme("team/app")
	token := f.mintToken(api.TokenRequest{Namespace: "team", Access: api.AccessWrite}).Token
	var replays []func()
	sendFirst := func(expectedStatus int, method, path string, body any) {
		first := f.requireStatus(expectedStatus, token, method, path, body, api.IdempotencyKeyHeader, path)
		replays = append(replays, func() {
			expected := decodeJSON[map[string]any](t, first)
			actual := decodeJSON[map[string]any](t, f.requireStatus(expectedStatus, token, method, path, body, api.IdempotencyKeyHeader, path))
			expected["remote"], actual["remote"] = nil, nil // It names the node that answered.
			require.Equal(t, expected, actual, path)
		})
	}
	replayAll := func() {
		for _, replay := range replays {
			replay()
		}
	}
	sendFirst(201, "PUT", path+"/refs/heads%2Ftopic", api.RefRequest{Target: root})
	sendFirst(200, "PUT", path+"/refs/heads%2Fmain", api.RefRequest{Target: "topic", ExpectedID: root})
	sendFirst(201, "POST", path+"/merges", api.MergeRequest{SourceRef: "topic", Strategy: api.StrategyFastForward})
	sendFirst(201, "POST", path+"/forks", api.ForkRequest{Name: "team/fork"})
	sendFirst(201, "POST", "/v1/tokens", api.TokenRequest{Repo: "team/app", Access: api.AccessRead})
	sendFirst(200, "POST", path+"/gc", api.GarbageCollectionRequest{Prune: api.PruneNow})
	for index := range 16 {
		f.requireStatus(409, token, "POST", path+"/forks", api.ForkRequest{Name: fmt.Sprint("team/fork", index)}, api.IdempotencyKeyHeader, path+"/forks")
	}

	f.createCommit("team/app", newCommitRequest("topic", root, "a", "a"))
	unreachable := f.createCommit("team/app", newOrphanRequest("deleted", "b", "b"))
	f.requireStatus(204, token, "DELETE", path+"/refs/heads%2Fdeleted?expected_id="+unreachable, nil)
	replayAll()
	f.requireStatus(200, token, "GET", path+"/commits/"+unreachable, nil)
	require.Equal(t, root, decodeJSON[api.Commit](t, f.requireStatus(200, token, "GET", path+"/commits/main", nil)).ID)

	sendFirst(200, "DELETE", "/v1/namespaces/team", nil)
	f.createWithReadme("team/newer")
	replayAll()
	f.requireStatus(200, token, "GET", "/v1/repos/team/newer", nil)

	f.requireStatus(204, token, "DELETE", "/v1/tokens/self", nil)
	f.requireStatus(401, token, "DELETE", "/v1/namespaces/team", nil, api.IdempotencyKeyHeader, "/v1/namespaces/team")
}
