package gateway

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
)

// staleRefBackend rejects each push as stale. Its listing of refs has ref, or fails with listErr.
type staleRefBackend struct {
	faultyBackend
	ref     api.Ref
	listErr error
}

func (b *staleRefBackend) Push(context.Context, *shardapi.PushRequest) (*model.PushResult, error) {
	return &model.PushResult{Rejections: []string{protocol.StaleReason}}, nil
}

func (b *staleRefBackend) RequestContent(ctx context.Context, target shardapi.Target, requestURI string, body []byte) (*http.Response, error) {
	if !strings.HasPrefix(requestURI, "/refs?") {
		return b.faultyBackend.RequestContent(ctx, target, requestURI, body)
	}
	page, err := json.Marshal(api.RefList{Refs: []api.Ref{b.ref}})
	require.NoError(b.t, err)
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(string(page)))}, b.listErr
}

func TestLostRace_reportsTheFailedReadOfTheCurrentTip(t *testing.T) {
	for code, expectedStatus := range map[status.Code]int{status.NotFound: http.StatusNotFound, status.Unavailable: http.StatusServiceUnavailable} {
		server := newTestServer(t, &staleRefBackend{faultyBackend: faultyBackend{t: t}, listErr: status.Errorf(code, "injected failure")})
		for _, name := range []string{"commit", "put ref", "delete ref"} {
			require.Equal(t, expectedStatus, pushingWrites[name].send(server, "key").Code, name)
		}
	}
}

func TestLostRace_hasTheCurrentTipOfExactlyThatRef(t *testing.T) {
	names := []string{"refs/heads/a", "refs/heads/ab", "refs/heads/a\xfe", "refs/heads/a\xff", "refs/heads/a\ufffd"}
	for _, listed := range names {
		ref := api.Ref{Name: listed, NameBase64: api.EncodeUnlessUTF8(listed), ID: testCommitID}
		server := newTestServer(t, &staleRefBackend{faultyBackend: faultyBackend{t: t}, ref: ref})
		for _, name := range names {
			write := restWrite{http.MethodPut, (&url.URL{Path: "/v1/repos/a/b/" + name}).EscapedPath(), `{"target": "main"}`}
			response := write.send(server, "")
			require.Equal(t, http.StatusConflict, response.Code)
			require.Equal(t, name == listed, strings.Contains(response.Body.String(), "current_tip"), "%q while %q is listed", name, listed)
		}
	}
}
