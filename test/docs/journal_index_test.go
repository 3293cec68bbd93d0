package docs

import (
	"flag"
	"fmt"
	"os"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const journalIndexPath = "journal/README.md"

const journalIntroduction = `# Journal

An entry records one decision: the problem, each option with its numbers, and what failed. It describes the code
of its time, and [the manual](../README.md#documentation) describes today's.

` + "`go test ./test/docs -update`" + ` generates this index from the titles.
`

var updatesFiles = flag.Bool("update", false, "write the generated pages")

func TestJournalIndex_listsEveryEntry(t *testing.T) {
	index, unlistedCount := journalIntroduction, len(listFiles(t, "journal/*.md", ":!"+journalIndexPath))
	for _, section := range []string{"Design", "Measurements", "Bugs"} {
		index += fmt.Sprintf("\n## %s\n\n", section)
		for _, name := range slices.Sorted(slices.Values(listFiles(t, "journal/"+strings.ToLower(section)+"/*.md"))) {
			headings := parseDocument(t, name).headings
			require.NotEmpty(t, headings, "%s has no title", name)
			index += fmt.Sprintf("- [%s](%s)\n", headings[0], strings.TrimPrefix(name, "journal/"))
			unlistedCount--
		}
	}
	require.Zero(t, unlistedCount, "entries outside journal/design, journal/measurements and journal/bugs")
	requireGeneratedPage(t, journalIndexPath, index)
}

// requireGeneratedPage fails unless the file name has expectedContent. With -update it first writes that.
func requireGeneratedPage(t *testing.T, name, expectedContent string) {
	if *updatesFiles {
		require.NoError(t, os.WriteFile(path.Join(rootDirectory, name), []byte(expectedContent), 0o644))
	}
	require.Equal(t, expectedContent, string(readFile(t, name)), "%s is outdated: run go test ./test/docs -update", name)
}
