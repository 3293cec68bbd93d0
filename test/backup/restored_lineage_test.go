package backup

import (
	"bytes"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/backupapi"
	"gitfleet/internal/storage/backup"
	"gitfleet/test/testcluster"
)

// commitFile adds a new file of size bytes to the default branch.
func (f *fixture) commitFile(name string, size int) string {
	f.t.Helper()
	f.seed++
	commit, err := f.admin.CreateCommit(f.t.Context(), name, api.CommitRequest{
		Land: f.listRefs(name) != "", Message: "Add a file", Author: api.Signature{Name: "Test", Email: "test@example.com"},
		Changes: []api.FileChange{{Path: fmt.Sprint("file-", f.seed), ContentBase64: testcluster.GenerateBytes(f.seed, size)}},
	})
	require.NoError(f.t, err)
	return commit.ID
}

func (f *fixture) mergeFrom(name, source string) error {
	_, err := f.admin.CreateMerge(f.t.Context(), name, api.MergeRequest{SourceRepo: source, SourceRef: "main", Strategy: api.StrategyMerge})
	return err
}

// restartWithoutCaches calls whileStopped with the data directory of each node.
func (f *fixture) restartWithoutCaches(whileStopped func(dataDirectory string)) {
	f.KillAll()
	for _, node := range f.Nodes {
		whileStopped(node.DataDirectory)
	}
	f.StartAll()
	f.WaitUntilHealthy()
}

func TestRestore_keepsAParentUnwrittenWhoseForkWasBackedUpLater(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1)
	f.Nodes[0].CreateRepository("team/base")
	f.commitFile("team/base", inlineBytes)
	f.forkRepository("team/base", api.ForkRequest{Name: "team/middle"})
	f.forkRepository("team/middle", api.ForkRequest{Name: "team/task"})
	f.commitFile("team/task", inlineBytes)
	f.commitFile("team/base", 2*rowBytes)
	middleRefs := f.listRefs("team/middle")
	middleExported := make(chan struct{})
	reportExport := sync.OnceFunc(func() { close(middleExported) })
	f.createBackup(interceptedCluster{f.admin, func(operation string, message []byte, forward func() error) error {
		switch {
		case operation != backupapi.ExportOperation:
		case bytes.Contains(message, []byte("team/middle")):
			defer reportExport()
		case bytes.Contains(message, []byte("team/task")):
			<-middleExported
			assert.NoError(t, f.mergeFrom("team/middle", "team/base"))
			assert.NoError(t, f.mergeFrom("team/task", "team/middle"))
		}
		return forward()
	}})
	require.EqualValues(t, 3, f.restoreBackup(f.admin, backup.RestoreOptions{Selection: "team", NewName: "copy"}).RestoredCount)
	f.requireIntact("copy/middle", middleRefs)
	f.requireIntact("copy/task", f.listRefs("team/task"))
}

func TestRestore_reportsARepositoryWithAMissingRefTarget(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1)
	f.Nodes[0].CreateRepository("team/base")
	f.commitFile("team/base", inlineBytes)
	f.forkRepository("team/base", api.ForkRequest{Name: "team/fork"})
	f.Nodes[0].Call(http.MethodPut, "/v1/repos/team/fork/refs/heads/other", api.RefRequest{Target: "main"}, nil)
	f.createBackup(f.admin)
	report := f.restoreBackup(interceptedCluster{f.admin, func(operation string, message []byte, forward func() error) error {
		var call backupapi.FinishCall
		if _, err := call.UnmarshalMsg(message); operation != backupapi.FinishOperation || err != nil || call.Repository == nil {
			return forward()
		}
		call.Repository.State.Lineage = model.Lineage{}
		changed, err := call.MarshalMsg(nil)
		if err == nil {
			_, err = f.admin.CallBackupOperation(t.Context(), operation, changed, nil)
		}
		return err
	}}, backup.RestoreOptions{Selection: "team/fork", NewName: "copy/fork"})
	require.Len(t, report.Failures, 1)
	require.Contains(t, report.Failures[0].Error, "refs/heads/other names the missing object")
	require.Zero(t, report.RestoredCount)
	require.Contains(t, f.listRefs("copy/fork"), "refs/heads/other")
}

func TestRestore_keepsWhatASeparatelyRestoredForkMergesFromItsParent(t *testing.T) {
	t.Parallel()
	source, f := startFixture(t, 1), startFixture(t, 2)
	source.Nodes[0].CreateRepository("team/template")
	firstCommit := source.commitFile("team/template", rowBytes)
	largeCommit := source.commitFile("team/template", 20*rowBytes)
	source.Nodes[0].Call(http.MethodPut, "/v1/repos/team/template/refs/heads/large", api.RefRequest{Target: largeCommit}, nil)
	testcluster.CloneWorkTree(t, source.getRemote("team/template")).RunGit("push", "--force", "origin", firstCommit+":main")
	source.forkRepository("team/template", api.ForkRequest{Name: "team/app"})
	require.NoError(t, source.admin.PurgeRepository(t.Context(), "team/template"))
	source.commitFile("team/app", 2*rowBytes)
	source.forkRepository("team/app", api.ForkRequest{Name: "agent/task", Commit: firstCommit})
	source.createBackup(source.admin)

	f.store = source.store
	for _, namespace := range []string{"team", "agent"} {
		require.EqualValues(t, 1, f.restoreBackup(f.admin, backup.RestoreOptions{Selection: namespace}).RestoredCount)
	}
	require.NoError(t, f.mergeFrom("agent/task", "team/app"))
	f.commitFile("agent/task", inlineBytes)
	expectedRefs := f.listRefs("agent/task")
	f.Nodes[0].Call(http.MethodDelete, "/v1/repos/team/app/refs/heads/large?expected_id="+largeCommit, nil, nil)
	f.pruneNow("team/app")
	require.Zero(t, f.getRepository("team/app").InheritedBytes)
	// The reviews that are due run together, so that of team/app is not later than the release of this ancestor.
	f.Nodes[0].CreateRepository("probe/parent")
	f.commitFile("probe/parent", rowBytes)
	f.forkRepository("probe/parent", api.ForkRequest{Name: "team/probe"})
	require.NoError(t, f.admin.PurgeRepository(t.Context(), "probe/parent"))
	f.pruneNow("team/probe")
	require.NoError(t, f.admin.PurgeRepository(t.Context(), "team/probe"))
	f.waitForDiskBytes(0, "probe")
	f.restartWithoutCaches(func(string) {})
	f.requireIntact("agent/task", expectedRefs)
}

func TestRestore_sharesNoDamagedPackOfTheCluster(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1)
	f.Nodes[0].CreateRepository("team/base")
	f.pushFile(testcluster.NewWorkTree(t), "team/base", fileBytes)
	f.forkRepository("team/base", api.ForkRequest{Name: "agent/task"})
	expectedRefs := f.listRefs("agent/task")
	f.createBackup(f.admin)
	damagedCount := 0
	f.restartWithoutCaches(func(dataDirectory string) {
		require.NoError(t, filepath.Walk(filepath.Join(dataDirectory, "blobs"), func(path string, info fs.FileInfo, err error) error {
			if err != nil || info.Size() < fileBytes {
				return err
			}
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			content[len(content)/2] ^= 1
			damagedCount++
			return os.WriteFile(path, content, 0o600)
		}))
	})
	require.GreaterOrEqual(t, damagedCount, 2)
	require.EqualValues(t, 1, f.restoreBackup(f.admin, backup.RestoreOptions{Selection: "agent", NewName: "copy"}).RestoredCount)
	f.requireIntact("copy/task", expectedRefs)
}
