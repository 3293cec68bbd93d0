package gateway

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/pktline"
)

func TestServer_panicIsUnknownOutcomeOnlyForWrite(t *testing.T) {
	// Every method of this backend dereferences nil.
	server := newTestServer(t, struct{ *failingBackend }{})
	deletion := pktline.AppendFlush(pktline.AppendLine(nil, fmt.Sprintf("%040d %040d refs/heads/a\x00report-status", 1, 0)))
	for _, test := range []struct {
		method, path, body string
		expectedStatus     int
	}{
		{"GET", "/v1/repos/a/b", "", http.StatusInternalServerError},
		{"DELETE", "/v1/repos/a/b", "", http.StatusGatewayTimeout},
		{"GET", "/a/b.git/info/refs?service=git-upload-pack", "", http.StatusInternalServerError},
		{"POST", "/a/b.git/git-receive-pack", string(deletion), http.StatusGatewayTimeout},
	} {
		response := sendAsAdmin(server, test.method, test.path, test.body)
		require.Equal(t, test.expectedStatus, response.Code, test.path)
		require.Contains(t, response.Body.String(), "caused a panic")
	}
}
