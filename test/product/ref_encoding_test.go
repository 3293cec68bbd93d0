package product

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/test/testcluster"
)

func TestSetRefReturnsTheExactName(t *testing.T) {
	f := startFixtureWithOptions(t, testcluster.Options{NodeCount: 1})
	ref, err := f.admin.SetRef(t.Context(), "team/app", "refs/heads/caf\xe9", api.RefRequest{Target: f.createWithLines("team/app")})
	require.NoError(t, err)
	require.Equal(t, "cmVmcy9oZWFkcy9jYWbp", ref.NameBase64)
}
