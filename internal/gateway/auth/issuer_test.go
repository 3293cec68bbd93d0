package auth

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

func TestAuthority_Verify_acceptsAnUnboundNamespaceTokenOnlyInAnOldCluster(t *testing.T) {
	authority, now, clusterID := NewAuthority([]byte("secret")), time.Now(), ""
	authority.GetClusterID = func() string { return clusterID }
	claims := Claims{Scope: NamespaceScope, Access: ReadAccess, ID: model.NewTokenID(model.SystemShard), Subject: "team", ExpiresAt: now.UnixMilli() + 1}
	unbound := authority.Sign(claims)
	require.Error(t, authority.BindToCluster(&claims))
	_, err := authority.Verify(unbound, now)
	require.Equal(t, status.Unavailable, status.GetCode(err))

	clusterID = model.NewClusterID(model.ClusterVersion3)
	_, err = authority.Verify(unbound, now)
	require.NoError(t, err)

	clusterID = model.NewClusterID(model.ClusterVersion4)
	_, err = authority.Verify(unbound, now)
	require.Equal(t, status.Unauthenticated, status.GetCode(err))
}
