package gateway

import (
	"context"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/knownbug"
	"gitfleet/internal/support/status"
)

// deletedContentBackend refuses content reads once its repository is deleted.
type deletedContentBackend struct{ faultyBackend }

func (b *deletedContentBackend) RequestContent(ctx context.Context, target shardapi.Target, requestURI string, body []byte) (*http.Response, error) {
	if b.isDeleted {
		return nil, shardapi.NewNotFoundError(target.Name)
	}
	return b.faultyBackend.RequestContent(ctx, target, requestURI, body)
}

func TestCreateCommit_replaysALandingWhoseDescriptionWasNotRecorded(t *testing.T) {
	backend, write := &deletedContentBackend{faultyBackend{t: t}}, pushingWrites["landing"]
	server := newTestServer(t, backend)
	expected := write.send(server, "key").Body.String()
	backend.isDeleted = true
	callCount := backend.callCount
	require.Equal(t, expected, write.send(server, "key").Body.String())

	// The last call records the description.
	backend.faultyBackend = faultyBackend{t: t, fault: backendFault{callNumber: callCount, code: status.Unavailable}}
	require.Equal(t, expected, write.send(server, "key").Body.String())
	backend.isDeleted = true
	replayed := write.send(server, "key").Body.String()
	knownbug.ExpectFailure(t, "a land commit from before cluster version 4 gets 504 if it is repeated after its commit was removed", func(t require.TestingT) {
		require.Equal(t, expected, replayed)
	})
	require.Contains(t, replayed, testCommitID)
	require.Equal(t, 1, backend.writeCount)
}

// rawFileBackend ends its first response as a killed worker does.
type rawFileBackend struct {
	faultyBackend
	isInterrupted bool
}

func (b *rawFileBackend) RequestContent(context.Context, shardapi.Target, string, []byte) (*http.Response, error) {
	body := io.Reader(strings.NewReader("content"))
	if !b.isInterrupted {
		body, b.isInterrupted = iotest.ErrReader(io.ErrUnexpectedEOF), true
	}
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(body)}, nil
}

func TestGetRawFile_knownIssueFailsIfItsWorkerDies(t *testing.T) {
	const path = "/v1/repos/a/b/raw?path=file"
	server := newTestServer(t, &rawFileBackend{faultyBackend: faultyBackend{t: t}})
	interrupted := sendAsAdmin(server, http.MethodGet, path, "")
	require.Equal(t, "content", sendAsAdmin(server, http.MethodGet, path, "").Body.String())
	knownbug.ExpectFailure(t, "a relayed response fails if its worker dies", func(t require.TestingT) { require.Equal(t, "content", interrupted.Body.String()) })
}
