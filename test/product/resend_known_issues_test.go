package product

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/support/knownbug"
	"gitfleet/test/testcluster"
)

// The client of a proxy that resends a request receives only the response to the copy.
func TestKnownIssue_refusedCopyHidesAnAppliedDeletion(t *testing.T) {
	f := startFixture(t)
	gateway := f.Nodes[0]
	gateway.CreateRepository("team/app")
	sendDeletion := func() int {
		response, err := gateway.TrySend(http.MethodDelete, "/v1/repos/team/app", nil, http.Header{"X-Forwarded-For": {"192.0.2.1"}})
		require.NoError(t, err)
		return response.StatusCode
	}
	require.Equal(t, http.StatusNoContent, sendDeletion())
	f.KillAll() // A gateway that still led the shard could not tell whether the copy was applied.
	gateway.Start()
	testcluster.WaitUntil(t, func() error { return gateway.TryCall(http.MethodGet, "/healthz", nil, nil) })
	statusCode := sendDeletion()
	knownbug.ExpectFailure(t, "the resent copy of an applied deletion gets 503", func(t require.TestingT) {
		require.NotEqual(t, http.StatusServiceUnavailable, statusCode)
	})
}

func TestKnownIssue_refusedForwardedPushHasAnUnknownOutcome(t *testing.T) {
	f := startFixture(t)
	_, tip := f.createWithReadme("team/app")
	f.requireStatus(200, f.AdminToken, "PATCH", "/v1/repos/team/app", api.UpdateRequest{ReadOnly: new(true)})
	command := tip + " " + strings.Repeat("0", len(tip)) + " refs/heads/topic\x00report-status delete-refs\n"
	header := http.Header{"Content-Type": {"application/x-git-receive-pack-request"}, "X-Forwarded-For": {"192.0.2.1"}}
	response, err := f.Nodes[0].TrySend(http.MethodPost, "/team/app.git/git-receive-pack", fmt.Sprintf("%04x%s0000", len(command)+4, command), header)
	require.NoError(t, err)
	require.Contains(t, []int{http.StatusForbidden, http.StatusGatewayTimeout}, response.StatusCode, "%s", response.Body)
	knownbug.ExpectFailure(t, "a refused push gets 504 behind an HTTP proxy", func(t require.TestingT) { require.Equal(t, http.StatusForbidden, response.StatusCode) })
}
