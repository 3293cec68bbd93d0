package product

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/support/knownbug"
)

func TestKnownIssue_mintedWriteTokenMultipliesItsQuota(t *testing.T) {
	const maxBytes, maxForkCount = 1 << 20, api.DefaultMaxForks
	f := startFixture(t)
	f.requireStatus(201, f.AdminToken, "POST", "/v1/repos", map[string]any{"name": "team/app", "max_bytes": maxBytes})
	token := decodeJSON[api.Token](t, f.requireStatus(201, f.AdminToken, "POST", "/v1/tokens", api.TokenRequest{Repo: "team/app", Access: api.AccessWrite}))
	forkCount := 0
	for index := range 2 * maxForkCount {
		if f.sendRequest(token.Token, "POST", "/v1/repos/team/app/forks", api.ForkRequest{Name: fmt.Sprint("team/fork-", index)}).StatusCode == http.StatusCreated {
			forkCount++
		}
	}
	knownbug.ExpectFailure(t, "a minted write token creates any number of forks, each with its own quota", func(t require.TestingT) {
		require.LessOrEqual(t, forkCount, maxForkCount)
	})
}

// The key stays usable only if the refused name is in the shard of the parent.
func TestKnownIssue_refusedForkConsumesItsIdempotencyKey(t *testing.T) {
	const nameCount, path = 8, "/v1/repos/team/base/forks"
	f := startFixture(t)
	f.createWithReadme("team/base")
	var statusCodes []int
	for index := range nameCount {
		name := fmt.Sprint("team/taken-", index)
		f.getNode(0).CreateRepository(name)
		body := f.requireStatus(409, f.AdminToken, "POST", path, api.ForkRequest{Name: name}, api.IdempotencyKeyHeader, name)
		require.Contains(t, string(body), "name_exists")
		response := f.sendRequest(f.AdminToken, "POST", path, api.ForkRequest{Name: fmt.Sprint("team/free-", index)}, api.IdempotencyKeyHeader, name)
		statusCodes = append(statusCodes, response.StatusCode)
	}
	knownbug.ExpectFailure(t, "a refused fork consumes its Idempotency-Key", func(t require.TestingT) { require.NotContains(t, statusCodes, http.StatusConflict) })
}
