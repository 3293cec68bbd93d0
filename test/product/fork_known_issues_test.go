package product

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/support/knownbug"
)

func TestKnownIssue_tokenThatPrecedesAQuotaMultipliesIt(t *testing.T) {
	f := startFixture(t)
	parent := f.getNode(0).CreateRepository("team/app")
	f.requireStatus(200, f.AdminToken, "PATCH", "/v1/repos/team/app", map[string]any{"max_bytes": 1 << 20})
	var fork *api.Repository
	for index := range api.DefaultMaxForks + 1 {
		fork = f.tryFork(&parent, api.ForkRequest{Name: fmt.Sprint("team/fork-", index)})
	}
	knownbug.ExpectFailure(t, "a write token that precedes max_bytes creates any number of forks", func(t require.TestingT) { require.Nil(t, fork) })
}
