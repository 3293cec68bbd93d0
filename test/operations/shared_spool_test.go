package operations

import (
	"fmt"
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/test/testcluster"
)

func TestClone_sharesSpoolOfNearbyCommitAndSurvivesItsLoss(t *testing.T) {
	t.Parallel()
	const fileCount, fileBytes = 1000, 4 << 10
	c := testcluster.Start(t, testcluster.Options{ShardCount: 2})
	tree := testcluster.NewWorkTree(t)
	writeFiles := func(step, seed uint64) {
		for index := uint64(0); index < fileCount; index += step {
			require.NoError(t, os.WriteFile(fmt.Sprintf("%s/%04d", tree.Directory, index), testcluster.GenerateBytes(seed+index, fileBytes), 0o644))
		}
		tree.RunGit("add", ".")
	}
	writeFiles(1, 0)
	first, second := tree.CommitFile("README", []byte("first")), tree.CommitFile("README", []byte("second"))
	// New versions of every other file scatter the old commits over the stored pack.
	writeFiles(2, fileCount)
	tree.CommitFile("README", []byte("third"))
	name := c.Nodes[0].CreateRepository("data/history").Name
	tree.RunGit("push", c.Nodes[0].GetRemote(name), "main")

	readClone := func(node *testcluster.Node, commit string) []byte {
		body, err := io.ReadAll(startShallowClone(t, node.GetRemote(name), commit))
		require.NoError(t, err)
		require.Greater(t, len(body), fileCount*fileBytes)
		return body
	}
	listSpools := func() (paths []string) {
		for _, node := range c.Nodes {
			readClone(node, first)
			for path, size := range node.ListFiles("cache") {
				if size > fileCount*fileBytes/4 {
					paths = append(paths, path)
				}
			}
		}
		return paths
	}
	spools := listSpools()
	require.NotEmpty(t, spools)
	expected := readClone(c.Nodes[0], second)
	require.ElementsMatch(t, spools, listSpools(), "the second commit stores no large spool")

	for _, path := range spools {
		require.NoError(t, os.Remove(path))
	}
	for _, node := range c.Nodes {
		require.Equal(t, expected, readClone(node, second))
	}
}
