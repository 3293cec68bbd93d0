package backup

import (
	"cmp"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/storage/backup"
)

func TestRestore_linksAForkThatAnotherCommandRestoredBeforeItsParent(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ forkName, forkSelection, newForkName, parentSelection string }{
		"repositories": {"team/fork", "team/fork", "", "team/base"},
		"namespaces":   {"run/fork", "run", "", "team"},
		"renamed fork": {"team/fork", "team/fork", "run/renamed", "team/base"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, target := startFixture(t, 1), startFixture(t, 1)
			f.Nodes[0].CreateRepository("team/base")
			f.commitFile("team/base", inlineBytes)
			f.forkRepository("team/base", api.ForkRequest{Name: test.forkName})
			f.createBackup(f.admin)
			target.store = f.store
			forkName := cmp.Or(test.newForkName, test.forkName)
			require.Empty(t, target.restoreBackup(target.admin, backup.RestoreOptions{Selection: test.forkSelection, NewName: test.newForkName}).Failures)
			require.Empty(t, target.restoreBackup(target.admin, backup.RestoreOptions{Selection: "team/base", NewName: "team/copy"}).Failures)
			require.NotEqualValues(t, target.getRepository("team/copy").ID, target.getRepository(forkName).ParentID)
			require.Empty(t, target.restoreBackup(target.admin, backup.RestoreOptions{Selection: test.parentSelection}).Failures)
			target.requireLink("team/base", forkName)
		})
	}
}
