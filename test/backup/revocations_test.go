package backup

import (
	"bytes"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/gateway/auth"
	"gitfleet/internal/model"
	"gitfleet/internal/storage/backup"
)

func TestRestore_keepsNamespaceTokensRevokedInAClusterWithTheSameSecret(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 2)
	names := []string{"team/a", "team/b", "team/c", "team/d"}
	for _, name := range names {
		f.Nodes[0].CreateRepository(name)
	}
	secret, err := os.ReadFile(f.SecretPath)
	require.NoError(t, err)
	var revoked, revokedLater, bound api.Token
	for _, token := range []*api.Token{&revoked, &revokedLater} { // Before cluster version 4, tokens had no ClusterHash.
		claims := auth.Claims{Scope: auth.NamespaceScope, Access: auth.ReadAccess, ID: model.NewTokenID(model.SystemShard), Subject: "team", ExpiresAt: time.Now().Add(time.Hour).UnixMilli()}
		token.ID, token.Token = claims.ID.String(), auth.NewAuthority(bytes.TrimSpace(secret)).Sign(claims)
	}
	f.Nodes[0].Call(http.MethodPost, "/v1/tokens", api.TokenRequest{Namespace: "team", Access: api.AccessRead}, &bound)
	f.Nodes[0].Call(http.MethodDelete, "/v1/tokens/"+revoked.ID, nil, nil)
	f.createBackup(f.admin)
	f.Nodes[0].Call(http.MethodDelete, "/v1/tokens/"+revokedLater.ID, nil, nil)
	f.Nodes[1].WithToken(bound.Token).Call(http.MethodDelete, "/v1/tokens/self", nil, nil)

	f.KillAll()
	for _, node := range f.Nodes {
		node.RemoveData()
	}
	f.StartAll()
	f.restoreBackup(f.admin, backup.RestoreOptions{})
	for _, name := range names {
		require.Equal(t, http.StatusUnauthorized, f.Nodes[1].WithToken(revokedLater.Token).Send(http.MethodGet, "/v1/repos/"+name, nil).StatusCode)
		require.Equal(t, http.StatusUnauthorized, f.Nodes[1].WithToken(revoked.Token).Send(http.MethodGet, "/v1/repos/"+name, nil).StatusCode)
		require.Equal(t, http.StatusUnauthorized, f.Nodes[1].WithToken(bound.Token).Send(http.MethodGet, "/v1/repos/"+name, nil).StatusCode)
	}
}
