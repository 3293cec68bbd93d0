package operations

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
)

func TestSecretRotation_keepsTheTokenOfARepeatedRequest(t *testing.T) {
	t.Parallel()
	f := startRotationFixture(t, "1h")
	f.Nodes[0].CreateRepository("team/base")
	sendRequests := func(bodies map[string]any) map[string]string {
		responses := map[string]string{}
		for path, body := range bodies {
			response, err := f.Nodes[0].TrySend(http.MethodPost, path, body, http.Header{api.IdempotencyKeyHeader: {path}})
			require.NoError(t, err)
			require.Equal(t, http.StatusCreated, response.StatusCode)
			responses[path] = string(response.Body)
		}
		return responses
	}
	bodies := map[string]any{
		"/v1/repos":                 api.CreateRequest{Name: "team/app"},
		"/v1/repos/team/base/forks": api.ForkRequest{Name: "team/fork"},
		"/v1/tokens":                api.TokenRequest{Repo: "team/base", Access: api.AccessRead},
	}
	first := sendRequests(bodies)
	secretID := strings.Fields(f.runCommand("secret", "rotate", "--overlap=1h"))[3]
	f.distributeFile(0, 1, 2)
	f.waitForStatusText(secretID + " active")
	require.Equal(t, first, sendRequests(bodies))
}
