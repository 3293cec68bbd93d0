package backup

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/test/testcluster"
)

// lfsPathFormat has the seed and the size of the content.
const lfsPathFormat = "lfs-%d-%d"

// commitFileAndLFSObject is commitFile whose commit also points to a new LFS object of the same size.
func (f *fixture) commitFileAndLFSObject(name string, size int) string {
	f.t.Helper()
	f.seed += 2
	content := testcluster.GenerateBytes(f.seed-1, size)
	pointer := testcluster.NewLFSPointer(content)
	testcluster.WaitUntil(f.t, func() error { return f.GetRunningNode().TryUploadLFSObject(name, pointer, content) })
	commit, err := f.admin.CreateCommit(f.t.Context(), name, api.CommitRequest{
		Land: f.listRefs(name) != "", Message: "Add two files", Author: api.Signature{Name: "Test", Email: "test@example.com"},
		Changes: []api.FileChange{
			{Path: fmt.Sprint("file-", f.seed), ContentBase64: testcluster.GenerateBytes(f.seed, size)},
			{Path: fmt.Sprintf(lfsPathFormat, f.seed-1, size), ContentBase64: pointer.Encode()},
		},
	})
	require.NoError(f.t, err)
	return commit.ID
}

// requireLFSObjects downloads every object of commitFileAndLFSObject that the default branch points to, and returns their number.
func (f *fixture) requireLFSObjects(name string) (count int) {
	f.t.Helper()
	tree := testcluster.CloneWorkTree(f.t, f.getRemote(name), "--bare", "--filter=blob:none")
	for path := range strings.FieldsSeq(tree.RunGit("ls-tree", "--name-only", "HEAD")) {
		var seed uint64
		var size int
		if _, err := fmt.Sscanf(path, lfsPathFormat, &seed, &size); err == nil {
			expected := testcluster.GenerateBytes(seed, size)
			content, err := f.GetRunningNode().TryDownloadLFSObject(name, testcluster.NewLFSPointer(expected))
			require.NoError(f.t, err, "%s of %s", path, name)
			require.True(f.t, bytes.Equal(expected, content), "%s of %s", path, name)
			count++
		}
	}
	return count
}

func TestSalvage_hasTheLFSObjectsAndTheirRestriction(t *testing.T) {
	t.Parallel()
	source, target := startSalvageFixture(t, 1, 2), startSalvageFixture(t, 1, 1)
	source.Nodes[0].CreateRepository("team/base")
	var start string
	for _, size := range []int{inlineBytes, rowBytes, fileBytes} {
		start = source.commitFileAndLFSObject("team/base", size)
	}
	source.commitFileAndLFSObject("team/base", inlineBytes)
	hidden := testcluster.NewLFSPointer(testcluster.GenerateBytes(source.seed-1, inlineBytes))
	source.forkRepository("team/base", api.ForkRequest{Name: "team/task", Commit: start})
	source.commitFileAndLFSObject("team/task", rowBytes)
	source.KillAll()
	_, err := source.salvageDirectory(source.Nodes[0].DataDirectory)
	require.NoError(t, err)

	target.restoreVerified(source, "team", "")
	require.Equal(t, 4, target.requireLFSObjects("team/base"))
	require.Equal(t, 4, target.requireLFSObjects("team/task"))
	require.True(t, target.getRepository("team/task").RequireLFSObjects)
	_, err = target.Nodes[0].TryDownloadLFSObject("team/task", hidden)
	require.ErrorContains(t, err, fmt.Sprint(http.StatusNotFound))
}

func TestSalvage_namesAnLFSObjectThatTheLaterAncestorLacks(t *testing.T) {
	t.Parallel()
	f, tree := startSalvageFixture(t, 4, 8, "--lfs-protection=0s"), testcluster.NewWorkTree(t)
	f.WaitUntilBalanced()
	f.Nodes[0].CreateRepository("team/baseline")
	f.pushFile(tree, "team/baseline", inlineBytes)
	content := []byte("only the fork points to this object")
	pointer := testcluster.NewLFSPointer(content)
	require.NoError(t, f.Nodes[0].TryUploadLFSObject("team/baseline", pointer, content))
	fork, forkNode := f.forkOntoOtherNode("team/baseline")
	forkTree := testcluster.CloneWorkTree(t, f.getRemote(fork))
	forkCommit := forkTree.CommitFile("weights", pointer.Encode())
	forkTree.RunGit("push", "origin", "HEAD")
	forkNode.Kill()
	forkDisk := forkNode.CopyData()
	forkNode.Start()

	require.NoError(t, f.admin.PurgeRepository(t.Context(), fork))
	testcluster.WaitUntil(t, func() error {
		if f.pruneNow("team/baseline").RemovedBytes == 0 {
			return errors.New("the protection of the upload, which is rounded up to a second, has not ended")
		}
		return nil
	})
	f.createBackup(f.admin)
	_, err := f.salvageDirectory(forkDisk)
	require.ErrorContains(t, err, fork+": it points to the LFS object "+pointer.OID.String())
	f.restoreVerified(f, fork, "run/salvaged")
	require.Contains(t, f.listRefs("run/salvaged"), forkCommit)
}
