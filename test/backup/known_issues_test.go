package backup

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/storage/backup"
	"gitfleet/internal/support/knownbug"
)

func TestRestore_knownIssueListsNoForkThatPrecededItsParent(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1)
	f.Nodes[0].CreateRepository("team/base")
	f.commitFile("team/base", inlineBytes)
	f.forkRepository("team/base", api.ForkRequest{Name: "team/fork"})
	f.createBackup(f.admin)
	target := startFixture(t, 1)
	target.store = f.store
	for _, name := range []string{"team/fork", "team/base"} {
		require.Empty(t, target.restoreBackup(target.admin, backup.RestoreOptions{Selection: name}).Failures)
	}
	var forks api.RepositoryList
	target.Nodes[0].Call(http.MethodGet, "/v1/repos/team/base/forks", nil, &forks)
	knownbug.ExpectFailure(t, "the forks of a repository omit one that was restored before it", func(t require.TestingT) { require.Len(t, forks.Repos, 1) })
}
