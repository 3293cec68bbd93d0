package backup

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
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

func TestSalvage_omitsAForkWhoseHistoryTheLaterAncestorLacks(t *testing.T) {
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

func TestSalvage_omitsAForkWithoutItsRecord(t *testing.T) {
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

func TestSalvage_omitsAForkWithAFileThatTheLaterAncestorLacks(t *testing.T) {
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
	require.ErrorContains(t, err, fork)
}
