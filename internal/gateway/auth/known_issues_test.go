package auth

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
	"gitfleet/internal/support/knownbug"
)

func TestAuthority_Verify_knownIssueAcceptsAnUnboundTokenOfAnotherOldCluster(t *testing.T) {
	newOldAuthority := func() *Authority {
		authority, clusterID := NewAuthority([]byte("secret")), model.NewClusterID(model.ClusterVersion3)
		authority.GetClusterID = func() string { return clusterID }
		return authority
	}
	issuer, other, now := newOldAuthority(), newOldAuthority(), time.Now()
	require.NotEqual(t, issuer.GetClusterID(), other.GetClusterID())
	token := issuer.Sign(Claims{Scope: NamespaceScope, Access: ReadAccess, ID: model.NewTokenID(model.SystemShard), Subject: "team", ExpiresAt: now.UnixMilli() + 1})
	_, err := issuer.Verify(token, now)
	require.NoError(t, err)
	_, err = other.Verify(token, now)
	knownbug.ExpectFailure(t, "a namespace token from before cluster version 4 works in another old cluster", func(t require.TestingT) { require.Error(t, err) })
}
