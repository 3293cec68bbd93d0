package auth

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"gitfleet/api"
	"gitfleet/internal/model"
	"gitfleet/internal/support/propertytest"
)

func TestClaims_LimitForks_keepsEveryLimitOfTheIssuer(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		issuer := Claims{Scope: NamespaceScope, Access: WriteAccess}
		for generation := range byte(12) {
			maxForks := int64(api.DefaultMaxForks)
			if rapid.IntRange(0, 9).Draw(t, "uses the default") > 0 {
				maxForks = 60 - 4*int64(generation) + rapid.Int64Range(-3, 3).Draw(t, "offset")
				if issuer.CheckMaxForks(maxForks) != nil {
					continue
				}
				require.True(t, !issuer.hasForkLimit() || maxForks <= int64(issuer.ForkLimit.MaxForks))
			}
			derived := Claims{Scope: RepositoryScope, Access: WriteAccess, ID: model.TokenID{1, generation}}
			derived.LimitForks(&issuer, &maxForks)
			limits, inherited := derived.ListForkLimits(), issuer.ListForkLimits()
			require.True(t, slices.Equal(inherited, limits[:len(inherited)]))
			require.LessOrEqual(t, len(limits), maxForkLimitCount)
			require.LessOrEqual(t, int64(limits[len(limits)-1].MaxForks), maxForks)
			issuer = derived
		}
	})
}
