package gateway

import (
	"context"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/keyring"
	"gitfleet/internal/gateway/auth"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
)

// rotatingBackend replaces every key of authority while it creates a repository.
type rotatingBackend struct {
	shardapi.Backend
	authority *auth.Authority
}

func (b *rotatingBackend) Create(context.Context, *shardapi.CreateRequest) (*model.Repository, error) {
	keys := []keyring.UsableKey{{Secret: []byte("new"), ExpiresAt: keyring.NoExpiry}}
	b.authority.SetKeys(keyring.UsableKeys{Secrets: keys, AdminTokens: keys})
	return &model.Repository{Name: "a/b"}, nil
}

func TestServer_issuesNoTokenToACallerWhoseKeyEndsDuringTheRequest(t *testing.T) {
	backend := new(rotatingBackend)
	server := newTestServer(t, backend)
	backend.authority = server.authority
	require.Equal(t, http.StatusUnauthorized, sendAsAdmin(server, http.MethodPost, "/v1/repos", `{"name": "a/b"}`).Code)
}
