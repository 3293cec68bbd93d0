package backup

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/object"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalogdb"
	"gitfleet/internal/storage/backup"
	"gitfleet/internal/worker/repodb"
	"gitfleet/internal/worker/repodb/pagedelta"
	"gitfleet/test/testcluster"
)

// copyFile copies the file at relativePath from one data directory to another.
func copyFile(t *testing.T, relativePath, source, target string) {
	content, err := os.ReadFile(filepath.Join(source, relativePath))
	require.NoError(t, err)
	require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(target, relativePath)), 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(target, relativePath), content, 0o600))
}

func TestSalvage_namesAForkWhoseHistoryTheLaterAncestorLacks(t *testing.T) {
	t.Parallel()
	f := startSalvageFixture(t, 4, 8)
	f.WaitUntilBalanced()
	f.Nodes[0].CreateRepository("team/baseline")
	f.pushFile(testcluster.NewWorkTree(t), "team/baseline", inlineBytes)
	fork, forkNode := f.forkOntoOtherNode("team/baseline")
	f.pushFile(testcluster.CloneWorkTree(t, f.getRemote(fork)), fork, inlineBytes)
	forkNode.Kill()
	forkDisk := forkNode.CopyData()
	forkNode.Start()

	require.NoError(t, f.admin.PurgeRepository(t.Context(), fork))
	unrelated := testcluster.NewWorkTree(t)
	unrelated.RunGit("commit", "--allow-empty", "--message", "unrelated")
	unrelated.RunGit("push", "--force", f.getRemote("team/baseline"), "HEAD:refs/heads/main")
	f.pruneNow("team/baseline")
	f.createBackup(f.admin)
	report, err := f.salvageDirectory(forkDisk)
	require.ErrorContains(t, err, fork+": it builds on object")
	require.Equal(t, backup.StatusPartial, report.Status)
}

func TestSalvage_namesAForkWithoutItsRecord(t *testing.T) {
	t.Parallel()
	f := startSalvageFixture(t, 1, 1)
	node := f.Nodes[0]
	node.CreateRepository("team/baseline")
	f.pushFile(testcluster.NewWorkTree(t), "team/baseline", inlineBytes)
	f.forkRepository("team/baseline", api.ForkRequest{Name: "run/fork"})
	f.pushFile(testcluster.CloneWorkTree(t, f.getRemote("run/fork")), "run/fork", inlineBytes)
	id := f.getRepository("run/fork").ID
	f.waitForDatabase("run/fork")
	node.Kill()
	require.NoError(t, os.RemoveAll(filepath.Join(node.DataDirectory, "catalog")))
	_, err := f.salvageDirectory(node.DataDirectory)
	require.ErrorContains(t, err, fmt.Sprintf("salvaged/%s: it builds on object", id))
}

func TestSalvage_savesWhatAForkInheritsFromAPurgedParentWithoutARecord(t *testing.T) {
	t.Parallel()
	f, tree := startSalvageFixture(t, 1, 1), testcluster.NewWorkTree(t)
	id := f.Nodes[0].CreateRepository("team/baseline").ID
	f.pushFile(tree, "team/baseline", inlineBytes)
	f.forkRepository("team/baseline", api.ForkRequest{Name: "run/fork"})
	inheritedRefs := f.listRefs("run/fork")
	f.pushFile(tree, "team/baseline", inlineBytes)
	f.salvagePurgedParent("team/baseline", id)
	f.restoreVerified(f, "salvaged/"+id, "saved/baseline")
	f.requireIntact("saved/baseline", inheritedRefs)
}

func TestSalvage_savesWhatAForkInheritsFromAPurgedParentWithoutOwnRefs(t *testing.T) {
	t.Parallel()
	f, tree := startSalvageFixture(t, 1, 1), testcluster.NewWorkTree(t)
	f.Nodes[0].CreateRepository("team/baseline")
	f.commitFile("team/baseline", inlineBytes)
	id := f.Nodes[0].ForkRepository("team/baseline", "team/middle").ID
	commit := tree.CommitFile("topic", []byte("topic"))
	tree.RunGit("push", f.getRemote("team/middle"), "main:topic")
	f.forkRepository("team/middle", api.ForkRequest{Name: "run/fork"})
	tree.RunGit("push", f.getRemote("team/middle"), ":topic")
	f.salvagePurgedParent("team/middle", id)
	f.restoreVerified(f, "salvaged/"+id, "saved/middle")
	require.True(t, f.isCommitReadable("saved/middle", commit))
}

// salvagePurgedParent purges the parent of run/fork, which has had one write before the fork and one after it. It then
// salvages a copy of the disk without its catalog.
func (f *fixture) salvagePurgedParent(name, id string) {
	node := f.Nodes[0]
	require.NoError(f.t, f.admin.PurgeRepository(f.t.Context(), name))
	idBytes, err := hex.DecodeString(id)
	require.NoError(f.t, err)
	f.waitForDatabase("run/fork")
	filler := testcluster.CloneWorkTree(f.t, f.getRemote("other/filler"))
	testcluster.WaitUntil(f.t, func() error {
		const finalSeq = 3
		versions, err := repodb.ListVersions(node.DataDirectory, model.RepoID(idBytes))
		if err == nil && len(versions) == 2 && versions[1].Seq == finalSeq {
			return nil
		}
		f.pushFile(filler, "other/filler", 500<<10)
		return fmt.Errorf("the database has the versions %v, expected the pinned and the final one: %w", versions, err)
	})
	node.Kill()
	lacksCatalog := node.CopyData()
	require.NoError(f.t, os.RemoveAll(filepath.Join(lacksCatalog, "catalog")))
	f.StartAll()
	_, err = f.salvageDirectory(lacksCatalog)
	require.ErrorContains(f.t, err, "names and settings")
}

func TestSalvage_usesADatabaseAheadOfTheLogOnlyInItsHistory(t *testing.T) {
	t.Parallel()
	f, tree := startSalvageFixture(t, 1, 1), testcluster.NewWorkTree(t)
	node := f.Nodes[0]
	node.Call(http.MethodPost, "/v1/repos", map[string]string{"name": "team/app"}, new(api.Repository))
	node.Kill()
	beforeFirstPush := node.CopyData()
	otherHistory := node.CopyData()
	f.StartAll()
	// Only a recent git can choose the format with a push.
	source := gittest.NewRepository(t, object.SHA256)
	source.AddCommits(1, 1, 1)
	for _, branch := range []string{"trunk", "work"} {
		command := fmt.Sprintf("%064d %s refs/heads/%s\x00report-status object-format=sha256", 0, source.ResolveID("HEAD"), branch)
		body := fmt.Sprintf("%04x%s0000%s", len(command)+4, command, source.CreatePack("HEAD"))
		response, err := node.TrySend(http.MethodPost, "/team/app.git/git-receive-pack", body, http.Header{"Content-Type": {"application/x-git-receive-pack-request"}})
		require.NoError(t, err)
		require.Contains(t, string(response.Body), "ok refs/heads/"+branch)
	}
	storedRefs := f.listRefs("team/app")
	database, err := filepath.Rel(node.DataDirectory, f.waitForDatabase("team/app"))
	require.NoError(t, err)
	node.Kill()
	copyFile(t, database, node.DataDirectory, beforeFirstPush)

	require.NoError(t, os.RemoveAll(node.DataDirectory))
	require.NoError(t, os.Rename(otherHistory, node.DataDirectory))
	f.StartAll()
	f.pushFile(tree, "team/app", inlineBytes)
	loggedRefs := f.listRefs("team/app")
	node.Kill()
	diverged := node.CopyData()
	copyFile(t, database, beforeFirstPush, diverged)
	f.StartAll()

	_, err = f.salvageDirectory(diverged)
	require.NoError(t, err)
	f.restoreVerified(f, "team/app", "logged/app")
	require.Equal(t, loggedRefs, f.listRefs("logged/app"))

	f.useEmptyStore()
	_, err = f.salvageDirectory(beforeFirstPush)
	require.NoError(t, err)
	f.restoreVerified(f, "team/app", "ahead/app")
	require.EqualValues(t, "sha256", f.getRepository("ahead/app").ObjectFormat)
	require.Equal(t, "trunk", f.getRepository("ahead/app").DefaultBranch)
	require.Equal(t, storedRefs, f.listRefs("ahead/app"))
}

func TestSalvage_readsTheDatabasesOfAHalfInstalledSnapshot(t *testing.T) {
	t.Parallel()
	f := startSalvageFixture(t, 1, 1)
	node := f.Nodes[0]
	node.CreateRepository("team/app")
	f.pushFile(testcluster.NewWorkTree(t), "team/app", rowBytes)
	refs, shard := f.listRefs("team/app"), model.ShardID(node.GetPlacement("team/app").Shard)
	name := filepath.Base(f.waitForDatabase("team/app"))
	node.Kill()
	directory := node.CopyData()
	f.StartAll()
	rows, err := catalogdb.OpenReadOnly(directory)
	require.NoError(t, err)
	position, err := rows.GetShard(shard).GetPosition()
	require.NoError(t, err)
	require.NoError(t, rows.Close())
	sealed := filepath.Join(repodb.GetSealedDirectory(directory, shard, position.Index), name)
	require.NoError(t, os.MkdirAll(filepath.Dir(sealed), 0o700))
	require.NoError(t, os.Rename(filepath.Join(repodb.GetShardDirectory(directory, shard), name), sealed))

	_, err = f.salvageDirectory(directory)
	require.NoError(t, err)
	f.restoreVerified(f, "team/app", "sealed/app")
	f.requireIntact("sealed/app", refs)

	// A low disk has the former database and the difference from it.
	content, err := os.ReadFile(sealed)
	require.NoError(t, err)
	require.NoError(t, os.Rename(sealed, sealed+"-base"))
	base, err := os.Open(sealed + "-base")
	require.NoError(t, err)
	defer base.Close()
	var delta bytes.Buffer
	require.NoError(t, pagedelta.Encode(&delta, base, bytes.NewReader(content)))
	require.NoError(t, os.WriteFile(sealed+"-0.delta", delta.Bytes(), 0o600))
	f.useEmptyStore()
	_, err = f.salvageDirectory(directory)
	require.NoError(t, err)
	f.restoreVerified(f, "team/app", "delta/app")
	f.requireIntact("delta/app", refs)
}

func TestSalvage_namesAForkWithAFileThatTheLaterAncestorLacks(t *testing.T) {
	t.Parallel()
	f, tree := startSalvageFixture(t, 4, 8), testcluster.NewWorkTree(t)
	f.WaitUntilBalanced()
	f.Nodes[0].CreateRepository("team/baseline")
	f.pushFile(tree, "team/baseline", inlineBytes)
	sideCommit := tree.CommitFile("side", []byte("only on this branch"))
	tree.RunGit("push", f.getRemote("team/baseline"), "HEAD:refs/heads/side")
	fork, forkNode := f.forkOntoOtherNode("team/baseline")
	forkTree := testcluster.CloneWorkTree(t, f.getRemote(fork))
	forkTree.CommitFile("own", []byte("only in the fork"))
	forkTree.RunGit("push", "origin", "HEAD")
	merge := map[string]string{"branch": "main", "source_ref": sideCommit, "strategy": "squash", "message": "squash"}
	forkNode.Call(http.MethodPost, "/v1/repos/"+fork+"/merges", merge, new(map[string]any))
	forkNode.Kill()
	forkDisk := forkNode.CopyData()
	forkNode.Start()

	require.NoError(t, f.admin.PurgeRepository(t.Context(), fork))
	tree.RunGit("push", f.getRemote("team/baseline"), ":side")
	f.pruneNow("team/baseline")
	f.createBackup(f.admin)
	_, err := f.salvageDirectory(forkDisk)
	require.ErrorContains(t, err, fork+": it builds on object")
}

// pushOrphanBranch pushes a branch that needs no inherited object.
func (f *fixture) pushOrphanBranch(name string) (commit string) {
	tree := testcluster.NewWorkTree(f.t)
	commit = tree.CommitFile("result", []byte("the only copy"))
	tree.RunGit("push", f.getRemote(name), "HEAD:refs/heads/result")
	return commit
}

func TestSalvage_savesWhatIsReadableOfAForkWithoutItsHistory(t *testing.T) {
	t.Parallel()
	f := startSalvageFixture(t, 4, 8)
	f.WaitUntilBalanced()
	f.Nodes[0].CreateRepository("team/baseline")
	f.pushFile(testcluster.NewWorkTree(t), "team/baseline", rowBytes)
	fork, forkNode := f.forkOntoOtherNode("team/baseline")
	f.pushFile(testcluster.CloneWorkTree(t, f.getRemote(fork)), fork, inlineBytes)
	commit := f.pushOrphanBranch(fork)
	forkNode.Kill()
	forkDisk := forkNode.CopyData()
	forkNode.Start()
	require.NoError(t, f.admin.PurgeRepository(t.Context(), fork))
	requireReadableBranch := func(name, expectedDamage string) {
		_, err := f.salvageDirectory(forkDisk)
		require.ErrorContains(t, err, fork+": "+expectedDamage)
		_, err = runBackupCommand[backup.RestoreReport](t, f.buildEnvironment(), "restore", f.directory, fork, "--as", name)
		require.ErrorContains(t, err, name+": "+expectedDamage)
		clone := testcluster.CloneWorkTree(t, f.getRemote(name), "--single-branch", "--branch=result")
		require.Contains(t, clone.RunGit("rev-parse", "HEAD"), commit)
		clone.RunGit("fsck", "--strict")
	}
	requireReadableBranch("absent/fork", "it inherits version")

	unrelated := testcluster.NewWorkTree(t)
	unrelated.RunGit("commit", "--allow-empty", "--message", "unrelated")
	unrelated.RunGit("push", "--force", f.getRemote("team/baseline"), "HEAD:refs/heads/main")
	f.pruneNow("team/baseline")
	f.createBackup(f.admin)
	requireReadableBranch("later/fork", "it builds on object")
}

func TestSalvage_namesAForkWhoseDatabaseIsAheadOfItsRecord(t *testing.T) {
	t.Parallel()
	f, tree := startSalvageFixture(t, 1, 1), testcluster.NewWorkTree(t)
	node := f.Nodes[0]
	node.CreateRepository("team/baseline")
	f.pushFile(tree, "team/baseline", inlineBytes)
	tree.CommitFile("secret", []byte("secret"))
	tree.RunGit("push", f.getRemote("team/baseline"), "HEAD:refs/heads/main")
	f.forkRepository("team/baseline", api.ForkRequest{Name: "team/fork"})
	node.Kill()
	earlier := node.CopyData()
	f.StartAll()
	tree.RunGit("push", "--force", f.getRemote("team/fork"), "HEAD~:refs/heads/main")
	f.pruneNow("team/fork")
	content := []byte("weights")
	require.NoError(t, node.TryUploadLFSObject("team/fork", testcluster.NewLFSPointer(content), content))
	refs := f.listRefs("team/fork")
	database, err := filepath.Rel(node.DataDirectory, f.waitForDatabase("team/fork"))
	require.NoError(t, err)
	node.Kill()
	copyFile(t, database, node.DataDirectory, earlier)
	f.StartAll()

	_, err = f.salvageDirectory(earlier)
	require.ErrorContains(t, err, "team/fork: its lineage is a guess")
	report := f.restoreBackup(f.admin, backup.RestoreOptions{Selection: "team", NewName: "copy"})
	require.Len(t, report.Damage, 1)
	require.Equal(t, "copy/fork", report.Damage[0].Name)
	f.requireIntact("copy/fork", refs)
	require.True(t, f.getRepository("copy/fork").RequireLFSObjects)
}

func TestSalvage_savesThePushesAfterALostPack(t *testing.T) {
	t.Parallel()
	f, tree := startSalvageFixture(t, 1, 1), testcluster.NewWorkTree(t)
	node := f.Nodes[0]
	node.CreateRepository("team/app")
	node.CreateRepository("other/app")
	f.pushFile(tree, "team/app", rowBytes)
	earlierRefs := f.listRefs("team/app")
	f.pushFile(tree, "team/app", fileBytes)
	tree.RunGit("reset", "--hard", "HEAD~")
	commit := tree.CommitFile("result", []byte("the only copy"))
	tree.RunGit("push", f.getRemote("team/app"), "HEAD:refs/heads/result")
	node.Kill()
	disk := node.CopyData()
	require.NoError(t, os.RemoveAll(filepath.Join(disk, "blobs")))
	f.StartAll()

	report, err := f.salvageDirectory(disk)
	require.ErrorContains(t, err, "team/app: it is saved at version")
	require.EqualValues(t, 3, report.RepositoryCount)
	match := regexp.MustCompile(`(\S+): it is version \d+ of team/app without the lost packs`).FindStringSubmatch(err.Error())
	require.NotNil(t, match, "%v", err)
	require.Empty(t, f.restoreBackup(f.admin, backup.RestoreOptions{Selection: "team", NewName: "earlier"}).Failures)
	f.requireIntact("earlier/app", earlierRefs)
	restored := f.restoreBackup(f.admin, backup.RestoreOptions{Selection: match[1], NewName: "later/app"})
	require.Contains(t, restored.Failures[0].Error, "refs/heads/main names the missing object")
	clone := testcluster.CloneWorkTree(t, f.getRemote("later/app"), "--single-branch", "--branch=result")
	require.Contains(t, clone.RunGit("rev-parse", "HEAD"), commit)
	clone.RunGit("fsck", "--strict")
}
