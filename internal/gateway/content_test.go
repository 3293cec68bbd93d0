package gateway

import (
	"context"
	"io"
	"net/http"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/shard/shardapi"
)

// interruptingBackend ends the bodies of its first interruptionCount content responses as a killed worker does.
type interruptingBackend struct {
	landingBackend
	interruptionCount int
}

func (b *interruptingBackend) RequestContent(ctx context.Context, target shardapi.Target, requestURI string, body []byte) (*http.Response, error) {
	if b.interruptionCount == 0 {
		return b.landingBackend.RequestContent(ctx, target, requestURI, body)
	}
	b.interruptionCount--
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(iotest.ErrReader(io.ErrUnexpectedEOF))}, nil
}

func TestCreateCommit_repeatsAnInterruptedReadOfTheWorker(t *testing.T) {
	for interruptionCount, expectedStatus := range map[int]int{1: http.StatusCreated, 100: http.StatusServiceUnavailable} {
		server := newTestServer(t, &interruptingBackend{landingBackend{faultyBackend{t: t}}, interruptionCount})
		response := pushingWrites["landing"].send(server, "key")
		require.Equal(t, expectedStatus, response.Code, response.Body.String())
	}
}
