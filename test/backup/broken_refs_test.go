package backup

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/shard/backupapi"
	"gitfleet/internal/storage/backup"
	"gitfleet/test/testcluster"
)

// lineageOmittingCluster exports the fork forkName without its oldest ancestor, so the refs to that one's objects are broken.
type lineageOmittingCluster struct {
	backup.Cluster
	forkName string
}

func (c lineageOmittingCluster) CallBackupOperation(ctx context.Context, operation string, message []byte, openFiles func() io.Reader) ([]byte, error) {
	encoded, err := c.Cluster.CallBackupOperation(ctx, operation, message, openFiles)
	if operation != backupapi.ExportOperation || err != nil {
		return encoded, err
	}
	var response backupapi.ExportResponse
	if _, err := response.UnmarshalMsg(encoded); err != nil || response.Repository.Name != c.forkName {
		return encoded, err
	}
	response.Repository.State.Lineage.Ancestors = response.Repository.State.Lineage.Ancestors[1:]
	return response.MarshalMsg(nil)
}

func TestVerify_reportsTheBrokenRefsThatRestoreReports(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1)
	f.Nodes[0].CreateRepository("team/base")
	tree := testcluster.NewWorkTree(t)
	for index := range 200 { // The index of so many objects is an extent.
		require.NoError(t, os.WriteFile(filepath.Join(tree.Directory, fmt.Sprint(index)), fmt.Append(nil, index), 0o600))
	}
	tree.RunGit("add", ".")
	var commits []string
	for _, size := range []int{fileBytes, rowBytes, inlineBytes} {
		commits = append(commits, f.pushFile(tree, "team/base", size))
	}
	for _, name := range []string{"team/broken", "team/intact"} {
		f.forkRepository("team/base", api.ForkRequest{Name: name})
		for index, commit := range commits {
			f.Nodes[0].Call(http.MethodPut, fmt.Sprint("/v1/repos/", name, "/refs/heads/topic-", index), api.RefRequest{Target: commit}, nil)
		}
	}
	f.forkRepository("team/base", api.ForkRequest{Name: "team/restricted", Commit: commits[0]})
	f.forkRepository("team/intact", api.ForkRequest{Name: "team/with-deletion"})
	tree.RunGit("push", f.getRemote("team/with-deletion"), ":topic-0")
	source := lineageOmittingCluster{f.admin, "team/broken"}
	older := f.createBackup(source)

	verification, err := runBackupCommand[backup.Verification](t, nil, "verify", f.directory)
	require.ErrorContains(t, err, "team/broken")
	report := f.restoreBackup(f.admin, backup.RestoreOptions{Selection: "team", NewName: "copy"})
	for _, failures := range [][]backup.Failure{verification.Failures, report.Failures} {
		require.Len(t, failures, 1)
		require.Contains(t, failures[0].Error, "refs/heads/topic-0 names the missing object "+commits[0])
	}
	require.EqualValues(t, 4, report.RestoredCount)
	require.Equal(t, report.RestoredCount, verification.IntactCount)

	f.createBackup(source)
	deletion, err := backup.Delete(t.Context(), f.store, backup.DeleteOptions{KeptCount: 1})
	require.NoError(t, err)
	require.Equal(t, []string{older.ID}, deletion.Deleted, "a ref that is broken in the cluster is no damage of the backup")
}

func TestVerify_reportsBrokenInheritedRefsAndTagTargets(t *testing.T) {
	t.Parallel()
	f, tree := startFixture(t, 1), testcluster.NewWorkTree(t)
	f.Nodes[0].CreateRepository("team/base")
	commit := f.pushFile(tree, "team/base", fileBytes)
	f.forkRepository("team/base", api.ForkRequest{Name: "team/tagged"})
	tree.RunGit("tag", "--annotate", "--message=release", "v1")
	tree.RunGit("push", f.getRemote("team/tagged"), "v1")
	for _, name := range []string{"team/inheriting", "team/repaired"} {
		f.forkRepository("team/tagged", api.ForkRequest{Name: name})
		f.pushOrphanBranch(name)
	}
	tree.RunGit("push", f.getRemote("team/repaired"), ":v1")
	var source backup.Cluster = f.admin
	for _, name := range []string{"team/tagged", "team/inheriting", "team/repaired"} {
		source = lineageOmittingCluster{source, name}
	}
	f.createBackup(source)

	verification, err := backup.Verify(t.Context(), f.store, "")
	require.NoError(t, err)
	report := f.restoreBackup(f.admin, backup.RestoreOptions{Selection: "team", NewName: "copy"})
	for _, failures := range [][]backup.Failure{verification.Failures, report.Failures} {
		require.Len(t, failures, 2)
		for index, suffix := range []string{"/inheriting", "/tagged"} {
			require.Contains(t, failures[index].Name, suffix)
			require.Contains(t, failures[index].Error, "refs/tags/v1 names the missing object "+commit)
		}
	}
}
