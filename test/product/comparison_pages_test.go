package product

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/test/testcluster"
)

func TestComparisonPageEndsByCountingWork(t *testing.T) {
	const blockLines = 66_000
	f, source := startFixtureWithOptions(t, testcluster.Options{NodeCount: 1}), testcluster.NewWorkTree(t)
	firstBlock, secondBlock := strings.Repeat("a\n", blockLines), strings.Repeat("b\n", blockLines)
	for tag, content := range map[string]string{
		"base": firstBlock + secondBlock, "edited": "header\n" + firstBlock + secondBlock + "end\n", "swapped": secondBlock + firstBlock,
	} {
		source.CommitFile("first", []byte(content))
		source.CommitFile("second", []byte(content))
		source.RunGit("tag", tag)
	}
	repository := f.Nodes[0].CreateRepository("team/app")
	source.RunGit("push", "--tags", repository.GetAuthenticatedRemote())
	for head, expected := range map[string]struct{ fileCount, additionCount int }{"edited": {2, 2}, "swapped": {1, blockLines}} {
		var page api.Comparison
		require.NoError(t, json.Unmarshal(f.requireStatus(200, f.AdminToken, "GET", "/v1/repos/team/app/compare?base=base&head="+head, nil), &page))
		require.Len(t, page.Files, expected.fileCount, head)
		assert.Equal(t, &expected.additionCount, page.Files[0].Additions, head)
		assert.Equal(t, expected.fileCount == 1, page.NextCursor != "", head)
	}
}
