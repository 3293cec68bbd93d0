package backup

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/storage/backup"
	"gitfleet/internal/storage/objectstore"
	"gitfleet/test/testcluster"
)

// startSalvageFixture is startFixture with a checkpoint after each MiB of the log.
func startSalvageFixture(t *testing.T, nodeCount, shardCount int, nodeFlags ...string) *fixture {
	options := testcluster.Options{NodeCount: nodeCount, ShardCount: shardCount, NodeFlags: append(nodeFlags, "--checkpoint-bytes=1MiB")}
	f := &fixture{Cluster: testcluster.Start(t, options), t: t}
	f.admin = f.newClient(testcluster.Timeout)
	f.useEmptyStore()
	return f
}

func (f *fixture) useEmptyStore() {
	var err error
	f.directory = f.t.TempDir()
	f.store, err = objectstore.Open(f.directory, objectstore.S3Config{})
	require.NoError(f.t, err)
}

// describeFiles returns the modification time of everything below directory, and the hash of each file.
func describeFiles(t *testing.T, directory string) map[string]string {
	descriptions := map[string]string{}
	require.NoError(t, filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		var content []byte
		if err == nil && info.Mode().IsRegular() {
			content, err = os.ReadFile(path)
		}
		if err == nil {
			descriptions[path] = fmt.Sprint(info.ModTime(), sha256.Sum256(content))
		}
		return err
	}))
	return descriptions
}

// runSalvage returns the report, if there is one, and an error with the diagnostics.
func runSalvage(t *testing.T, dataDirectory, store string) (report backup.SalvageReport, err error) {
	var diagnostics strings.Builder
	command := exec.CommandContext(t.Context(), testcluster.GetExecutable(t), "salvage", dataDirectory, store, "--json")
	command.Stderr = &diagnostics
	output, err := command.Output()
	if len(output) > 0 {
		require.NoError(t, json.Unmarshal(output, &report))
	}
	if err != nil {
		err = fmt.Errorf("%w: %s", err, &diagnostics)
	}
	return report, err
}

// salvageDirectory writes to the fixture's store, and requires that dataDirectory does not change.
func (f *fixture) salvageDirectory(dataDirectory string) (backup.SalvageReport, error) {
	f.t.Helper()
	before := describeFiles(f.t, dataDirectory)
	report, err := runSalvage(f.t, dataDirectory, f.directory)
	require.Equal(f.t, before, describeFiles(f.t, dataDirectory))
	require.NotNil(f.t, report.Summary, "%v", err)
	return report, err
}

// restoreVerified restores the selection of the newest backup in source's store, and requires that nothing fails.
func (f *fixture) restoreVerified(source *fixture, selection, newName string) {
	f.t.Helper()
	verification, err := backup.Verify(f.t.Context(), source.store, "")
	require.NoError(f.t, err)
	require.Empty(f.t, verification.Failures)
	require.Empty(f.t, source.restoreBackup(f.admin, backup.RestoreOptions{Selection: selection, NewName: newName}).Failures)
}

// waitForDatabase writes to another repository until the effects of name are in its database, and no longer in the log.
func (f *fixture) waitForDatabase(name string) (path string) {
	node, tree := f.Nodes[0], testcluster.NewWorkTree(f.t)
	path = filepath.Join(node.DataDirectory, "repos", fmt.Sprint(node.GetPlacement(name).Shard), f.getRepository(name).ID+".db")
	node.CreateRepository("other/filler")
	segments := node.ListFiles("log")
	testcluster.WaitUntil(f.t, func() error {
		f.pushFile(tree, "other/filler", 500<<10)
		for segment := range node.ListFiles("log") {
			if _, isOld := segments[segment]; isOld && filepath.Ext(segment) == ".wal" {
				return fmt.Errorf("the log still has %s", segment)
			}
		}
		return nil
	})
	return path
}

func TestSalvage_hasEveryPushAndForkOfAKilledNode(t *testing.T) {
	t.Parallel()
	source, target := startSalvageFixture(t, 1, 3), startSalvageFixture(t, 1, 2)
	node, created := source.Nodes[0], source.createFamily()
	source.waitForDatabase("team/sha256")
	// These pushes are only in the log, and nothing there says that the last one is committed.
	tree := testcluster.CloneWorkTree(t, source.getRemote("run/unwritten"))
	for _, size := range []int{rowBytes, fileBytes, inlineBytes} {
		source.pushFile(tree, "run/unwritten", size)
	}
	created.refs["run/unwritten"] = source.listRefs("run/unwritten")

	_, err := runSalvage(t, node.DataDirectory, source.directory)
	require.ErrorContains(t, err, "needs a stopped node")
	node.Kill()
	_, err = runSalvage(t, node.DataDirectory, filepath.Join(node.DataDirectory, "store"))
	require.ErrorContains(t, err, "inside the data directory")
	_, err = runSalvage(t, t.TempDir(), source.directory)
	require.ErrorContains(t, err, "not the data directory of a node")

	report, err := source.salvageDirectory(node.DataDirectory)
	require.NoError(t, err)
	require.Equal(t, []any{backup.StatusComplete, node.ID}, []any{report.Status, report.SalvagedNode})
	target.restoreVerified(source, "", "")
	for name, refs := range created.refs {
		target.requireIntact(name, refs)
	}
	target.requireVisibility(created)
	require.Equal(t, http.StatusNotFound, target.Nodes[0].Send(http.MethodGet, "/v1/repos/run/chain-0", nil).StatusCode)
}

func TestSalvage_savesWhatADamagedDirectoryStillHas(t *testing.T) {
	t.Parallel()
	f := startSalvageFixture(t, 1, 1)
	node, tree := f.Nodes[0], testcluster.NewWorkTree(t)
	id := node.CreateRepository("team/app").ID
	f.pushFile(tree, "team/app", inlineBytes)
	node.Kill()
	old := node.CopyData()
	f.StartAll()
	f.pushFile(tree, "team/app", rowBytes)
	storedRefs := f.listRefs("team/app")
	database, err := filepath.Rel(node.DataDirectory, f.waitForDatabase("team/app"))
	require.NoError(t, err)
	otherFiles := node.ListFiles("blobs")
	f.pushFile(tree, "team/app", fileBytes)
	newestRefs := f.listRefs("team/app")
	node.Kill()
	lacksFile, lacksCatalog, lacksDatabase := node.CopyData(), node.CopyData(), node.CopyData()
	for path := range node.ListFiles("blobs") {
		if _, isOther := otherFiles[path]; !isOther {
			require.NoError(t, os.Truncate(strings.Replace(path, node.DataDirectory, lacksFile, 1), 1000))
		}
	}
	require.NoError(t, os.RemoveAll(filepath.Join(lacksCatalog, "catalog")))
	require.NoError(t, os.Truncate(filepath.Join(lacksDatabase, database), 100))
	require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(old, database)), 0o700))
	require.NoError(t, exec.Command("cp", filepath.Join(lacksFile, database), filepath.Join(old, database)).Run())
	f.StartAll()

	f.useEmptyStore()
	_, err = f.salvageDirectory(old)
	require.NoError(t, err)
	f.restoreVerified(f, "team/app", "ahead/app")
	f.requireIntact("ahead/app", storedRefs)

	f.useEmptyStore()
	_, err = f.salvageDirectory(lacksFile)
	require.ErrorContains(t, err, "team/app: it is saved at version")
	f.restoreVerified(f, "team/app", "older/app")
	f.requireIntact("older/app", storedRefs)

	f.useEmptyStore()
	report, err := f.salvageDirectory(lacksDatabase)
	require.ErrorContains(t, err, "team/app: database of repository")
	require.Equal(t, []any{backup.StatusPartial, int64(1)}, []any{report.Status, report.RepositoryCount})

	f.useEmptyStore()
	_, err = f.salvageDirectory(lacksCatalog)
	require.ErrorContains(t, err, "names and settings")
	f.restoreVerified(f, "salvaged/"+id, "unnamed/app")
	f.requireIntact("unnamed/app", newestRefs)
}

// forkOntoOtherNode returns a fork of parent and its owner, which has no replica of parent.
func (f *fixture) forkOntoOtherNode(parent string) (name string, owner *testcluster.Node) {
	replicas := f.Nodes[0].GetPlacement(parent).Replicas
	for index := range 200 {
		name = fmt.Sprint("run/fork-", index)
		f.forkRepository(parent, api.ForkRequest{Name: name})
		if owner = f.GetOwner(name); !slices.Contains(replicas, owner.ID) {
			return name, owner
		}
		f.Nodes[0].DeleteRepository(name)
	}
	require.FailNow(f.t, "no fork has an owner outside of the parent's replicas")
	return "", nil
}

func TestSalvage_takesTheAncestorsOfAForkFromTheStore(t *testing.T) {
	t.Parallel()
	f, tree := startSalvageFixture(t, 4, 8), testcluster.NewWorkTree(t)
	f.WaitUntilBalanced()
	f.Nodes[0].CreateRepository("team/baseline")
	f.pushFile(tree, "team/baseline", rowBytes)
	fork, forkNode := f.forkOntoOtherNode("team/baseline")
	forkTree := testcluster.CloneWorkTree(t, f.getRemote(fork))
	forkCommit := f.pushFile(forkTree, fork, inlineBytes)
	forkRefs, laterCommit := f.listRefs(fork), f.pushFile(tree, "team/baseline", inlineBytes)
	parentNode := f.GetOwner("team/baseline")
	f.KillAll()
	forkDisk, parentDisk := forkNode.CopyData(), parentNode.CopyData()
	f.StartAll()

	_, err := f.salvageDirectory(forkDisk)
	require.ErrorContains(t, err, fork+": it inherits version")
	_, err = f.salvageDirectory(parentDisk)
	require.NoError(t, err)
	_, err = f.salvageDirectory(forkDisk)
	require.NoError(t, err)
	f.restoreVerified(f, fork, "exact/fork")
	f.requireIntact("exact/fork", forkRefs)
	require.False(t, f.isCommitReadable("exact/fork", laterCommit))

	// A cluster that has lost the fork backs up only the parent's current version.
	var list api.RepositoryList
	f.Nodes[0].Call(http.MethodGet, "/v1/repos", nil, &list)
	for _, repository := range list.Repos {
		if repository.Name != "team/baseline" {
			f.Nodes[0].DeleteRepository(repository.Name)
		}
	}
	f.useEmptyStore()
	clusterBackup := f.createBackup(f.admin)
	report, err := f.salvageDirectory(forkDisk)
	require.ErrorContains(t, err, fork+": its lineage is a guess: it inherits a later version")
	require.Equal(t, backup.StatusPartial, report.Status)
	_, err = runBackupCommand[backup.Verification](t, nil, "verify", f.directory)
	require.ErrorContains(t, err, fork+": its lineage is a guess")
	_, err = runBackupCommand[backup.RestoreReport](t, f.buildEnvironment(), "restore", f.directory, fork, "--as", "reported/fork")
	require.ErrorContains(t, err, "reported/fork: its lineage is a guess")
	f.restoreVerified(f, fork, "later/fork")
	f.requireIntact("later/fork", forkRefs)
	require.True(t, f.isCommitReadable("later/fork", forkCommit))

	deletion, err := backup.Delete(t.Context(), f.store, backup.DeleteOptions{KeptCount: 1})
	require.NoError(t, err)
	require.NotContains(t, deletion.Deleted, clusterBackup.ID, "a salvage does not replace a backup of the cluster")
	f.createBackup(f.admin)
	deletion, err = backup.Delete(t.Context(), f.store, backup.DeleteOptions{KeptCount: 1})
	require.NoError(t, err)
	require.Equal(t, []string{clusterBackup.ID}, deletion.Deleted)
	require.Contains(t, deletion.Warning, report.ID)
	require.Empty(t, f.restoreBackup(f.admin, backup.RestoreOptions{ID: report.ID, Selection: fork, NewName: "kept/fork"}).Failures)
	f.requireIntact("kept/fork", forkRefs)
}
