package auth

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/model"
	"gitfleet/internal/support/propertytest"
)

var commitID = object.NewID([]byte("12345678901234567890"))

func TestClaims_AllowsUpdate(t *testing.T) {
	claims := Claims{PushRefs: protocol.RefPatterns{"refs/heads/agent/*", "refs/land/main", "refs/tags/v1"}}
	for name, isAllowed := range map[string]bool{
		"refs/heads/agent/a": true, "refs/land/agent/a": true, "refs/land/main": true, "refs/land/refs/heads/main": true, "refs/tags/v1": true,
		"refs/heads/agent": false, "refs/heads/agent2/a": false, "refs/heads/main": false, "refs/land/main2": false, "refs/tags/v10": false,
		"refs/land/HEAD": false, "refs/land/refs/heads/refs/heads/main": false, "refs/land/refs/tags/v1": false,
	} {
		update := model.RefUpdate{Name: name, New: commitID}
		require.Equal(t, isAllowed, claims.AllowsUpdate(update), name)
		require.True(t, new(Claims).AllowsUpdate(update), name)
		require.False(t, (&Claims{PushRefs: protocol.RefPatterns{}}).AllowsUpdate(update), name)
	}
	require.False(t, claims.AllowsUpdate(model.RefUpdate{Name: "refs/land/main", Old: commitID}))
}

func TestClaims_DerivePushRefs_neverAllowsMoreThanTheCaller(t *testing.T) {
	const namePattern = `refs/(heads|land)/(refs/heads/)?[ab]{1,2}`
	patterns := rapid.SliceOfN(rapid.StringMatching(namePattern+`\*?|(refs/(l|land/|heads/)?)?\*`), 0, 3)
	propertytest.Check(t, func(t *rapid.T) {
		caller := Claims{PushRefs: append(protocol.RefPatterns{}, patterns.Draw(t, "caller")...)}
		for _, requested := range append(rapid.SliceOfN(patterns, 20, 20).Draw(t, "requests"), nil, caller.PushRefs) {
			derived, err := caller.DerivePushRefs(requested)
			for _, name := range rapid.SliceOfN(rapid.StringMatching(namePattern), 10, 10).Draw(t, "names") {
				for _, update := range []model.RefUpdate{{Name: name, New: commitID}, {Name: name, Old: commitID}} {
					require.False(t, err == nil && (&Claims{PushRefs: derived}).AllowsUpdate(update) && !caller.AllowsUpdate(update), "%q, %v", requested, update)
				}
			}
		}
		_, err := caller.DerivePushRefs(caller.PushRefs)
		require.NoError(t, err)
	})
}
