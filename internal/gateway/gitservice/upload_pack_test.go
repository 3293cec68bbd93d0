package gitservice

import (
	"context"
	"runtime"
	"testing"
	"time"
	"weak"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/worker/actorapi"
)

// listingBackend answers a fetch without a pack, and observes the lifetime of its body.
type listingBackend struct {
	shardapi.Backend
	body weak.Pointer[byte]
}

func (b *listingBackend) Fetch(_ context.Context, call shardapi.FetchCall) (*actorapi.FetchResponse, error) {
	b.body = weak.Make(&call.Body[0])
	return &actorapi.FetchResponse{Prefix: []byte("0000")}, nil
}

type hookedResponse struct {
	responseRecorder
	beforeWrite func()
}

func (r *hookedResponse) Write(data []byte) (int, error) {
	r.beforeWrite()
	return r.responseRecorder.Write(data)
}

func TestCall_UploadPack_dropsRequestBodyBeforeSendingAListing(t *testing.T) {
	const bodyBytes = 1 << 20
	backend := &listingBackend{}
	response := &hookedResponse{beforeWrite: func() {
		require.Eventually(t, func() bool {
			runtime.GC()
			return backend.body.Value() == nil
		}, 20*time.Second, time.Millisecond)
	}}
	require.NoError(t, admitCall(t, backend, FetchWork).UploadPack(t.Context(), FetchClient{}, newInput(make([]byte, bodyBytes)), response))
	require.Equal(t, "0000", response.String())
}
