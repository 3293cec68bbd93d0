package backup

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/storage/backup"
	"gitfleet/test/testcluster"
)

func TestRestore_namesARepositoryThatWasWrittenAfterAnEarlierRestore(t *testing.T) {
	t.Parallel()
	f, tree := startFixture(t, 1), testcluster.NewWorkTree(t)
	f.Nodes[0].CreateRepository("team/app")
	f.pushFile(tree, "team/app", inlineBytes)
	f.createBackup(f.admin)
	options := backup.RestoreOptions{Selection: "team", NewName: "copy"}
	require.EqualValues(t, 1, f.restoreBackup(f.admin, options).RestoredCount)
	f.pruneNow("copy/app")
	require.EqualValues(t, 1, f.restoreBackup(f.admin, options).PresentCount)

	tree.RunGit("commit", "--amend", "--message=rewritten")
	tree.RunGit("push", "--force", f.getRemote("copy/app"), "HEAD:refs/heads/main")
	report := f.restoreBackup(f.admin, options)
	require.Zero(t, report.PresentCount)
	require.Len(t, report.Failures, 1)
	require.Contains(t, report.Failures[0].Error, "has been written since")
}

func TestList_failsForAMissingStore(t *testing.T) {
	t.Parallel()
	_, err := runBackupCommand[[]backup.Summary](t, nil, "list", filepath.Join(t.TempDir(), "mistyped"))
	require.ErrorContains(t, err, "the store does not exist")
}
