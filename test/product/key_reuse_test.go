package product

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
)

func TestIdempotencyKey_refusesEveryOtherRequestOnItsRepository(t *testing.T) {
	f := startFixture(t)
	type keyedRequest struct {
		method, path string
		body         any
	}
	listRequests := func(name, root string) []keyedRequest {
		path := "/v1/repos/" + name
		return []keyedRequest{
			{"PATCH", path, map[string]any{"labels": map[string]string{"k": "v"}}},
			{"PUT", path + "/refs/heads%2Ftopic", api.RefRequest{Target: root}},
			{"POST", path + "/commits", newCommitRequest("main", root, "a", "a")},
			{"POST", path + "/merges", api.MergeRequest{SourceRef: "main", Strategy: api.StrategyFastForward}},
			{"POST", path + "/forks", api.ForkRequest{Name: name + "-fork"}},
			{"POST", path + "/gc", api.GarbageCollectionRequest{Prune: api.PruneNow}},
			{"POST", "/v1/tokens", api.TokenRequest{Repo: name, Access: api.AccessRead}},
			{"DELETE", path, nil},
		}
	}
	for firstIndex := range len(listRequests("", "")) - 1 { // After the deletion, the other requests get 404.
		name := fmt.Sprint("team/app", firstIndex)
		_, root := f.createWithReadme(name)
		requests := listRequests(name, root)
		first := requests[firstIndex]
		response := f.sendRequest(f.AdminToken, first.method, first.path, first.body, api.IdempotencyKeyHeader, name)
		require.Less(t, response.StatusCode, 300, "%s %s: %s", first.method, first.path, response.Body)
		for index, other := range requests {
			if index != firstIndex {
				body := f.requireStatus(409, f.AdminToken, other.method, other.path, other.body, api.IdempotencyKeyHeader, name)
				require.Contains(t, string(body), "Idempotency-Key", "%s %s after %s %s", other.method, other.path, first.method, first.path)
			}
		}
		f.requireStatus(response.StatusCode, f.AdminToken, first.method, first.path, first.body, api.IdempotencyKeyHeader, name)
	}
}
