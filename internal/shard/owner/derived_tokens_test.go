package owner

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/owner/fork"
	"gitfleet/internal/shard/owner/records"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
)

func TestRevocation_reachesEveryPageAndLevelOfDerivedTokens(t *testing.T) {
	t.Parallel()
	n := startSingleOwner(t)
	issuer := model.NewTokenID(1)
	var tokens []model.TokenID
	deriveToken := func(issuer model.TokenID) status.Code {
		tokens = append(tokens, model.NewTokenID(1))
		return getCallCode(n, fork.RecordTokenIssuanceMethod, &fork.TokenIssuanceCall{Derivation: catalog.TokenIssuance{Issuer: issuer, Derived: tokens[len(tokens)-1]}})
	}
	for range records.DerivedTokenPageSize + 1 {
		require.Empty(t, deriveToken(issuer))
	}
	require.Empty(t, deriveToken(tokens[0]))
	require.NoError(t, n.Router.RevokeTokenAndDerived(t.Context(), issuer, 0, nil, nil))
	for _, token := range tokens {
		require.Equal(t, status.Unauthenticated, getCallCode(n, shardapi.Get, &shardapi.Target{Name: "a/b", TokenID: token}))
	}
	require.Equal(t, status.Unauthenticated, deriveToken(issuer))
}
