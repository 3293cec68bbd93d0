package smarthttp

import (
	"bytes"
	"context"
	"runtime"
	"testing"
	"time"
	"weak"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/transport/transporttest"
	"gitfleet/internal/gateway/admission"
	"gitfleet/internal/gateway/auth"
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

func TestService_Serve_dropsRequestBodyBeforeSendingAListing(t *testing.T) {
	const bodyBytes = 1 << 20
	backend := &listingBackend{}
	service := Service{Backend: backend, Directory: new(transporttest.Cluster), Authority: auth.NewAuthority(nil), Admission: admission.NewController(t.TempDir())}
	request := Request{Operation: Fetch, Name: "team/app", Authorization: "Bearer " + auth.DeriveAdminToken(nil)}
	request.ContentLength, request.Body = bodyBytes, bytes.NewReader(make([]byte, bodyBytes))
	response := &hookedResponse{beforeWrite: func() {
		require.Eventually(t, func() bool {
			runtime.GC()
			return backend.body.Value() == nil
		}, 20*time.Second, time.Millisecond)
	}}
	require.NoError(t, service.Serve(t.Context(), &request, response))
	require.Equal(t, "0000", response.String())
}
