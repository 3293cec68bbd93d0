package merge

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/object"
	"gitfleet/internal/support/knownbug"
)

func TestMergeTexts_distinguishesAnEditedInsertionFromAnEditedNeighbor(t *testing.T) {
	m := treeMerge{Workspace: NewWorkspace(t.Context(), gittest.NewStore(t, object.SHA1, 1<<20))}
	m.acceptsAppliedHunks = true
	isRemoved := func(insertedLine, ourLines string) bool {
		const neighborLine = "write_timeout = 30\n"
		formatText := func(lines string) []byte { return []byte("first\n" + lines + "last\n") }
		_, conflict, err := m.mergeTexts([3][]byte{formatText(insertedLine + neighborLine), formatText(ourLines), formatText(neighborLine)})
		require.NoError(t, err)
		return conflict == ""
	}
	for ourLines, expected := range map[string]bool{
		"":                               true,
		"write_timeout = 10\n":           true,
		"write_timeout = 30 # seconds\n": true,
		"retry_count = 3\n":              true,
		"read_timeout = 10 # seconds\n":  false,
		"read_timeout = 30\n":            false,
	} {
		assert.Equal(t, expected, isRemoved("read_timeout = 10\n", ourLines), "our lines: %q", ourLines)
	}
	isAccepted := isRemoved("n = 10\n", "n=20\n")
	knownbug.ExpectFailure(t, "a mostly rewritten insertion counts as an edit of the deleted next line", func(t require.TestingT) { require.False(t, isAccepted) })
}
