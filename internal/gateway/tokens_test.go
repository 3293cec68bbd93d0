package gateway

import (
	"bytes"
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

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
	var log bytes.Buffer
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.NewTextHandler(&log, nil)))
	response := sendAsAdmin(server, http.MethodPost, "/v1/repos", `{"name": "a/b"}`)
	require.NotRegexp(t, `gf\d_`, response.Body.String())
	require.Equal(t, http.StatusGatewayTimeout, response.Code, "the creation was applied")
	require.Contains(t, log.String(), "msg=audit method=POST path=/v1/repos outcome=unknown")
}

// revocationBackend records the expiry of the last revocation.
type revocationBackend struct {
	shardapi.Backend
	expiresAt int64
}

func (b *revocationBackend) RevokeToken(_ context.Context, _ model.TokenID, expiresAt int64, _ *shardapi.RevokingToken, _ *model.AuditRecord) error {
	b.expiresAt = expiresAt
	return nil
}

func (b *revocationBackend) RevokeTokenAndDerived(ctx context.Context, token model.TokenID, expiresAt int64, _ *shardapi.RevokingToken, _ *model.AuditRecord) error {
	return b.RevokeToken(ctx, token, expiresAt, nil, nil)
}

func (b *revocationBackend) PutIdempotencyRecord(_ context.Context, _ shardapi.Target, _ model.Idempotency, record []byte) ([]byte, error) {
	return record, nil
}

func TestRevokeToken_outlastsTheLongestTokenOnAClockThatIsBehind(t *testing.T) {
	backend := new(revocationBackend)
	server := newTestServer(t, backend)
	claims := auth.Claims{
		Scope: auth.NamespaceScope, Access: auth.WriteAccess, Subject: "a",
		ID: model.NewTokenID(model.SystemShard), ExpiresAt: time.Now().Add(auth.MaxLifetime).UnixMilli(),
	}
	ownToken := server.authority.Sign(claims)
	for name, input := range map[string]struct{ callerToken, id string }{
		"self": {ownToken, "self"}, "own id": {ownToken, claims.ID.String()}, "admin": {adminToken, claims.ID.String()},
	} {
		for _, query := range []string{"", "?keep_derived=true"} {
			request := httptest.NewRequest(http.MethodDelete, "/v1/tokens/"+input.id+query, nil)
			request.Header.Set("Authorization", "Bearer "+input.callerToken)
			backend.expiresAt = 0
			server.ServeHTTP(httptest.NewRecorder(), request)
			require.Greater(t, backend.expiresAt, claims.ExpiresAt+time.Hour.Milliseconds(), name+query)
		}
	}
}

func (b *rotatingBackend) PutIdempotencyRecord(ctx context.Context, _ shardapi.Target, _ model.Idempotency, record []byte) ([]byte, error) {
	shardapi.ReportWrite(ctx)
	_, err := b.Create(ctx, nil)
	return record, err
}

func TestMintToken_isNotRefusedAfterItsAuditRecordIsStored(t *testing.T) {
	backend := new(rotatingBackend)
	server := newTestServer(t, backend)
	backend.authority = server.authority
	response := sendAsAdmin(server, http.MethodPost, "/v1/tokens", `{"namespace": "a", "access": "read"}`)
	require.NotRegexp(t, `gf\d_`, response.Body.String())
	require.Equal(t, http.StatusGatewayTimeout, response.Code, response.Body.String())
}
