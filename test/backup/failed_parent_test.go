package backup

import (
	"io/fs"
	"net/http"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/client"
	"gitfleet/internal/shard/backupapi"
	"gitfleet/internal/storage/backup"
	"gitfleet/internal/storage/filetest"
)

// backUpLayerlessFork backs up a chain of three repositories, of which team/middle inherits no layer of team/base.
func backUpLayerlessFork(t *testing.T) *fixture {
	t.Parallel()
	f := startFixture(t, 1)
	f.Nodes[0].CreateRepository("team/base")
	f.forkRepository("team/base", api.ForkRequest{Name: "team/middle"})
	f.commitFile("team/base", 20*rowBytes)
	f.commitFile("team/middle", inlineBytes)
	f.forkRepository("team/middle", api.ForkRequest{Name: "team/task"})
	f.createBackup(f.admin)
	return f
}

// requireLink also merges a new commit from the parent into the fork, and then purges the parent.
func (f *fixture) requireLink(parentName, forkName string) {
	f.t.Helper()
	parent := f.getRepository(parentName)
	require.EqualValues(f.t, parent.ID, f.getRepository(forkName).ParentID)
	var forks api.RepositoryList
	f.Nodes[0].Call(http.MethodGet, "/v1/repos/"+parentName+"/forks", nil, &forks)
	require.Len(f.t, forks.Repos, 1)
	require.Equal(f.t, forkName, forks.Repos[0].Name)

	f.commitFile(parentName, rowBytes)
	merge := api.MergeRequest{SourceRepo: parentName, SourceRef: "main", Branch: "upstream", Strategy: api.StrategyFastForward}
	f.Nodes[0].Call(http.MethodPost, "/v1/repos/"+forkName+"/merges", merge, nil)
	refs := f.listRefs(forkName)
	require.NoError(f.t, f.admin.PurgeRepository(f.t.Context(), parentName))
	f.Nodes[0].Restart()
	f.requireIntact(forkName, refs)
}

func TestRestore_linksForksToAParentWhoseShardWasUnavailableAtFirst(t *testing.T) {
	f, options := backUpLayerlessFork(t), backup.RestoreOptions{Selection: "team", NewName: "copy"}
	first := f.restoreBackup(interceptedCluster{f.admin, func(operation string, message []byte, forward func() error) error {
		var call backupapi.BeginCall
		if _, err := call.UnmarshalMsg(message); operation == backupapi.BeginOperation && err == nil && call.Name == "copy/base" {
			return &client.Error{Message: "shard 1 is unavailable", StatusCode: http.StatusServiceUnavailable, Retryable: true}
		}
		return forward()
	}}, options)
	require.Zero(t, f.restoreBackup(f.admin, options).FailedCount)
	require.EqualValues(t, f.getRepository("copy/base").ID, f.getRepository("copy/middle").ParentID)
	require.EqualValues(t, f.getRepository("copy/middle").ID, f.getRepository("copy/task").ParentID)
	f.requireIntact("copy/task", f.listRefs("team/task"))
	require.Len(t, first.Failures, 3)
	for _, failure := range first.Failures {
		require.Contains(t, failure.Error, "shard 1 is unavailable")
	}
}

func TestRestore_linksForksToAParentWhoseBackupWasDamagedAtFirst(t *testing.T) {
	f, options := backUpLayerlessFork(t), backup.RestoreOptions{Selection: "team", NewName: "copy"}
	var bundlePath string
	var bundleSize int64
	require.NoError(t, filepath.Walk(f.directory, func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Size() > bundleSize {
			bundlePath, bundleSize = path, info.Size()
		}
		return err
	}))
	filetest.FlipBit(t, bundlePath, bundleSize/2) // The pack of team/base is almost all of the bundle.
	first := f.restoreBackup(f.admin, options)
	require.EqualValues(t, 2, first.RestoredCount, "%v", first.Failures)
	filetest.FlipBit(t, bundlePath, bundleSize/2)
	second := f.restoreBackup(f.admin, options)
	require.Empty(t, second.Failures)
	require.EqualValues(t, 1, second.RestoredCount)
	f.requireLink("copy/base", "copy/middle")
}

func TestRestore_linksForksToAParentWhoseNameWasTakenAtFirst(t *testing.T) {
	t.Parallel()
	// At first the fork gets the original as its parent, or else a deleted ancestor.
	for name, purgedNames := range map[string][]string{"the original exists": nil, "the original is purged": {"team/task", "team/middle"}} {
		t.Run(name, func(t *testing.T) {
			f, options := backUpLayerlessFork(t), backup.RestoreOptions{Selection: "team", NewName: "copy"}
			for _, name := range purgedNames {
				require.NoError(t, f.admin.PurgeRepository(t.Context(), name))
			}
			f.Nodes[0].CreateRepository("copy/middle")
			require.EqualValues(t, 2, f.restoreBackup(f.admin, options).RestoredCount)
			require.NoError(t, f.admin.PurgeRepository(t.Context(), "copy/middle"))
			second := f.restoreBackup(f.admin, options)
			require.Empty(t, second.Failures)
			require.EqualValues(t, 1, second.RestoredCount)
			f.requireLink("copy/middle", "copy/task")
		})
	}
}
