package gateway

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/cluster/clock"
	"gitfleet/internal/cluster/transport/transporttest"
	"gitfleet/internal/gateway/auth"
	"gitfleet/internal/model"
)

const clockError = 2 * auth.MaxLifetime

// startClockPair returns the clocks of two nodes that have not compared them yet.
func startClockPair(t *testing.T) (local, peer *clock.Clock) {
	cluster := new(transporttest.Cluster)
	start := func(self, other model.NodeID) *clock.Clock {
		return clock.New(cluster.StartNetwork(t, self), func() ([]model.NodeID, bool) { return []model.NodeID{other}, true })
	}
	return start(1, 2), start(2, 1)
}

func signNamespaceToken(server *Server, lifetime time.Duration) string {
	return server.authority.Sign(auth.Claims{
		Scope: auth.NamespaceScope, Access: auth.WriteAccess, Subject: "a", ID: model.NewTokenID(model.SystemShard), ExpiresAt: time.Now().Add(lifetime).UnixMilli(),
	})
}

func revokeOwnToken(server *Server, token string) (statusCode int) {
	request, response := httptest.NewRequest(http.MethodDelete, "/v1/tokens/self", nil), httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer "+token)
	server.ServeHTTP(response, request)
	return response.Code
}

func TestTokens_followTheClusterTimeAfterAStepOfTheLocalClock(t *testing.T) {
	t.Parallel()
	for _, step := range []time.Duration{-clockError, clockError} {
		backend := new(revocationBackend)
		server := newTestServer(t, backend)
		local, peer := startClockPair(t)
		for _, c := range []*clock.Clock{local, peer} {
			_, err := c.SampleTime(t.Context())
			require.NoError(t, err)
		}
		server.authority.Clock = local
		local.SimulateStep(step)

		require.Equal(t, http.StatusUnauthorized, revokeOwnToken(server, signNamespaceToken(server, -time.Minute)))
		require.Equal(t, http.StatusNoContent, revokeOwnToken(server, signNamespaceToken(server, time.Hour)))
		var minted api.Token
		response := sendAsAdmin(server, http.MethodPost, "/v1/tokens", `{"namespace": "a", "access": "read", "ttl_seconds": 3600}`)
		require.NoError(t, json.Unmarshal(response.Body.Bytes(), &minted))
		require.WithinDuration(t, time.Now().Add(time.Hour), minted.ExpiresAt, time.Minute)
		require.Equal(t, http.StatusNoContent, sendAsAdmin(server, http.MethodDelete, "/v1/tokens/"+minted.ID, "").Code)
		require.WithinDuration(t, time.Now().Add(auth.MaxLifetime+maxClockSkew), time.UnixMilli(backend.expiresAt), time.Minute)
	}
}

func TestTokens_areNeitherMintedNorJudgedWhileTwoClocksDisagree(t *testing.T) {
	t.Parallel()
	for step, lifetime := range map[time.Duration]time.Duration{-clockError: -time.Hour, clockError: time.Hour} {
		backend := new(revocationBackend)
		server := newTestServer(t, backend)
		server.authority.Clock, _ = startClockPair(t)
		server.authority.Clock.SimulateStep(step)

		require.Equal(t, http.StatusServiceUnavailable, revokeOwnToken(server, signNamespaceToken(server, lifetime)))
		require.Equal(t, http.StatusServiceUnavailable, sendAsAdmin(server, http.MethodPost, "/v1/tokens", `{"namespace": "a", "access": "read"}`).Code)
		require.Equal(t, http.StatusNoContent, sendAsAdmin(server, http.MethodDelete, "/v1/tokens/"+model.NewTokenID(model.SystemShard).String(), "").Code)
		require.Greater(t, backend.expiresAt, time.Now().Add(auth.MaxLifetime).UnixMilli())
	}
}
