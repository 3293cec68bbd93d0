package backup

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/storage/backup"
	"gitfleet/test/testcluster"
)

// family is a baseline with every storage form of a pack, and forks with every form of a lineage.
type family struct {
	// refs has the advertisement of each live repository.
	refs map[string]string
	// The commits are in order. The restricted forks are made at oldCommit after hiddenCommit, and run/updated merges updateCommit.
	oldCommit, hiddenCommit, updateCommit, futureCommit, secretCommit string
}

const chainLength = 19

func (f *fixture) createFamily() (created family) {
	node, tree := f.Nodes[0], testcluster.NewWorkTree(f.t)
	node.CreateRepository("team/baseline")
	for index := range 200 { // The index of this many objects is a file.
		require.NoError(f.t, os.WriteFile(filepath.Join(tree.Directory, fmt.Sprint("small-", index)), fmt.Append(nil, index), 0o600))
	}
	tree.RunGit("add", ".")
	f.pushFile(tree, "team/baseline", fileBytes)
	created.oldCommit = f.pushFile(tree, "team/baseline", rowBytes)
	tree.RunGit("tag", "--annotate", "--message=Release", "v1")
	tree.RunGit("push", f.getRemote("team/baseline"), "v1", "main:removed")
	f.forkRepository("team/baseline", api.ForkRequest{Name: "run/unwritten"})
	f.forkRepository("run/unwritten", api.ForkRequest{
		Name: "run/settings", TTLSeconds: 7200, ReadOnly: true, DenyForcePush: true, Landing: api.LandingRebase, Labels: api.Labels{"run": "42"}, MaxBytes: 1 << 30,
	})
	created.hiddenCommit = f.pushFile(tree, "team/baseline", inlineBytes)
	for _, name := range []string{"run/restricted", "run/updated"} {
		f.forkRepository("team/baseline", api.ForkRequest{Name: name, Commit: created.oldCommit, KeepTags: true})
	}
	created.updateCommit = f.pushFile(tree, "team/baseline", inlineBytes)
	node.Call(http.MethodPost, "/v1/repos/run/updated/merges", api.MergeRequest{SourceRepo: "team/baseline", SourceRef: "main", Strategy: api.StrategyFastForward}, nil)
	created.futureCommit = f.pushFile(tree, "team/baseline", inlineBytes)
	created.secretCommit = f.pushFile(tree, "team/baseline", fileBytes/4)
	f.forkRepository("team/baseline", api.ForkRequest{Name: "run/with-secret"})
	tree.RunGit("reset", "--hard", "HEAD^")
	tree.RunGit("push", "--force", f.getRemote("team/baseline"), "main", ":removed")
	pruned := f.pruneNow("team/baseline")
	require.Equal(f.t, []string{"run/with-secret"}, pruned.RetainingForkNames)
	require.Equal(f.t, 3, pruned.RetainingForks, "the two forks with kept tags have packs of their own")

	// The chain is restricted twice, gets flattened, and keeps only its last two repositories.
	tree.RunGit("reset", "--hard", created.oldCommit)
	parent, commit := "run/restricted", ""
	for index := range chainLength {
		name := fmt.Sprint("run/chain-", index)
		f.forkRepository(parent, api.ForkRequest{Name: name, Commit: map[int]string{5: commit}[index]})
		parent, commit = name, f.pushFile(tree, name, inlineBytes)
	}
	for index := range chainLength - 2 {
		node.DeleteRepository(fmt.Sprint("run/chain-", index))
	}
	node.Call(http.MethodPost, "/v1/repos", api.CreateRequest{Name: "team/empty", DefaultBranch: "trunk"}, nil)
	node.Call(http.MethodPost, "/v1/repos", api.CreateRequest{Name: "team/sha256", ObjectFormat: "sha256"}, nil)
	f.pushFile(testcluster.NewWorkTree(f.t, "--object-format=sha256"), "team/sha256", inlineBytes)

	var list api.RepositoryList
	node.Call(http.MethodGet, "/v1/repos", nil, &list)
	created.refs = map[string]string{}
	for _, repository := range list.Repos {
		created.refs[repository.Name] = f.listRefs(repository.Name)
	}
	return created
}

func (f *fixture) requireVisibility(created family) {
	f.t.Helper()
	for _, name := range []string{"run/restricted", fmt.Sprint("run/chain-", chainLength-1)} {
		require.True(f.t, f.isCommitReadable(name, created.oldCommit))
		require.False(f.t, f.isCommitReadable(name, created.hiddenCommit))
	}
	require.True(f.t, f.isCommitReadable("run/updated", created.updateCommit))
	require.False(f.t, f.isCommitReadable("run/updated", created.futureCommit))
	require.False(f.t, f.isCommitReadable("run/unwritten", created.hiddenCommit))
	require.False(f.t, f.isCommitReadable("team/baseline", created.secretCommit))
	require.True(f.t, f.isCommitReadable("run/with-secret", created.secretCommit))
}

func TestBackup_restoresSettingsAncestryAndVisibilityIntoAnotherShardCount(t *testing.T) {
	t.Parallel()
	const maxFamilyBytes = fileBytes * 7 / 4
	source := startFixture(t, 2)
	created := source.createFamily()
	first, err := runBackupCommand[backup.Summary](t, source.buildEnvironment(), "create", source.directory)
	require.NoError(t, err)
	require.EqualValues(t, len(created.refs), first.RepositoryCount)
	require.Less(t, first.TotalBytes, int64(maxFamilyBytes))
	require.Less(t, source.createBackup(source.admin).AddedBytes, int64(rowBytes))

	target := startFixture(t, 3)
	report, err := runBackupCommand[backup.RestoreReport](t, target.buildEnvironment(), "restore", source.directory)
	require.NoError(t, err)
	require.EqualValues(t, len(created.refs), report.RestoredCount)
	for name, refs := range created.refs {
		expected, restored := source.getRepository(name), target.getRepository(name)
		require.NotEqual(t, expected.ID, restored.ID)
		require.Equal(t, expected.ParentID == "", restored.ParentID == "")
		if _, isLive := created.refs[string(restored.Parent)]; isLive {
			require.EqualValues(t, target.getRepository(string(restored.Parent)).ID, restored.ParentID)
		}
		expected.ID, expected.ParentID, expected.Remote = restored.ID, restored.ParentID, restored.Remote
		require.Equal(t, expected, restored)
		target.requireIntact(name, refs)
	}
	source.KillAll()
	target.requireVisibility(created)
	target.waitForDiskBytes(maxFamilyBytes, "team", "run")
	for path, expectedCount := range map[string]int{"/team/baseline/forks": 4, "/run/unwritten/forks": 1, "?label=run=42": 1} {
		var list api.RepositoryList
		target.Nodes[0].Call(http.MethodGet, "/v1/repos"+path, nil, &list)
		require.Len(t, list.Repos, expectedCount, path)
	}
	pruned := target.pruneNow("team/baseline")
	require.Equal(t, []string{"run/with-secret"}, pruned.RetainingForkNames)
	require.Equal(t, 5, pruned.RetainingForks, "the forks with kept tags and the end of the chain have packs of their own")
	report, err = runBackupCommand[backup.RestoreReport](t, target.buildEnvironment(), "restore", source.directory)
	require.NoError(t, err)
	require.EqualValues(t, len(created.refs), report.PresentCount)

	// Restored repositories take writes, and forks outlive their baseline and a restart.
	tree := testcluster.CloneWorkTree(t, target.getRemote("team/baseline"))
	laterCommit := target.pushFile(tree, "team/baseline", inlineBytes)
	target.Nodes[0].Call(http.MethodPost, "/v1/repos/run/updated/merges", api.MergeRequest{SourceRepo: "team/baseline", SourceRef: "main", Strategy: api.StrategyFastForward}, nil)
	target.pushFile(tree, "run/updated", rowBytes)
	target.forkRepository("run/updated", api.ForkRequest{Name: "run/new"})
	created.refs["run/new"] = target.listRefs("run/updated")
	for _, name := range []string{"team/baseline", "run/updated", "run/restricted"} {
		target.Nodes[0].DeleteRepository(name)
		delete(created.refs, name)
	}
	target.KillAll()
	target.StartAll()
	require.False(t, target.isCommitReadable("run/with-secret", laterCommit))
	for name, refs := range created.refs {
		target.requireIntact(name, refs)
		target.Nodes[0].DeleteRepository(name)
	}
	target.waitForDiskBytes(0, "team", "run")
}
