package protocol

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"gitfleet/internal/model"
	"gitfleet/internal/support/propertytest"
)

func TestValidateRefPattern(t *testing.T) {
	for _, pattern := range []string{"*", "refs/*", "refs/heads/*", "refs/heads/agent-*", "refs/heads/v1.*", "refs/land/main", "refs/tags/v1"} {
		require.NoError(t, ValidateRefPattern(pattern))
	}
	for _, pattern := range []string{"", "main", "heads/*", "refs/heads/", "refs/*/main", "refs/heads/**", "refs/heads/a b", "refs/heads/../*", "refs/heads//*"} {
		require.Error(t, ValidateRefPattern(pattern), pattern)
	}
}

func TestRefPatterns_Iterate_equalsAFilterOfAllRefs(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		names := rapid.SliceOfDistinct(rapid.StringMatching(`[!/ab]{1,3}`), rapid.ID).Draw(t, "names")
		patterns := RefPatterns(rapid.SliceOfN(rapid.StringMatching(`\*|[!/ab]{1,3}\*?`), 0, 6).Draw(t, "patterns"))
		var refs, expected SortedRefs
		for _, name := range slices.Sorted(slices.Values(names)) {
			if refs = append(refs, model.Ref{Name: name}); patterns.Contains(name) {
				expected = append(expected, model.Ref{Name: name})
			}
		}
		require.Equal(t, expected, SortedRefs(slices.Collect(patterns.Iterate(refs))))
	})
}
