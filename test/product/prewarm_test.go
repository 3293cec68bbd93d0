package product

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/test/testcluster"
)

const derivedBuildsMetric = "gitfleet_derived_builds_total"

// pushDerivedHistory creates a repository with commitCount commits, and with enough objects for derived packs.
func (f *fixture) pushDerivedHistory(name string, commitCount int) (commits []string) {
	work := testcluster.NewWorkTree(f.t)
	for index := range 300 {
		require.NoError(f.t, os.WriteFile(filepath.Join(work.Directory, fmt.Sprint("file-", index)), fmt.Append(nil, index), 0o600))
	}
	work.RunGit("add", ".")
	for index := range commitCount {
		commits = append(commits, work.CommitFile("changed", fmt.Append(nil, "version ", index)))
	}
	f.Nodes[0].CreateRepository(name)
	work.RunGit("push", f.Nodes[0].GetRemote(name), "main")
	return commits
}

func (f *fixture) requireShallowClone(name, commit string) {
	clone := testcluster.CloneWorkTree(f.t, f.Nodes[0].GetRemote(name), "--depth=1")
	require.Equal(f.t, commit, clone.RunGit("rev-list", "HEAD"))
	require.Empty(f.t, clone.RunGit("fsck", "--strict", "--unreachable"))
}

func TestPrewarm_clonesOfForksDeriveNothing(t *testing.T) {
	f := startFixtureWithOptions(t, testcluster.Options{NodeCount: 1}) // Other nodes would repeat the derivations of a slow one.
	commits := f.pushDerivedHistory("test/parent", 7)
	prewarmed := []string{commits[4], commits[0], commits[2], commits[0], strings.ToUpper(commits[1])}
	require.NoError(t, f.admin.PrewarmClones(t.Context(), "test/parent", prewarmed))
	const buildCount = 4.0
	require.Equal(t, buildCount, f.SumMetric(derivedBuildsMetric))
	for _, index := range []int{0, 1, 2, 4} {
		name := fmt.Sprint("test/fork-", index)
		f.requireStatus(http.StatusCreated, f.AdminToken, "POST", "/v1/repos/test/parent/forks", api.ForkRequest{Name: name, Commit: commits[index]})
		f.requireShallowClone(name, commits[index])
	}
	require.Equal(t, buildCount, f.SumMetric(derivedBuildsMetric))

	// The prewarmed commits do not displace those that clients have cloned from the advertisement for a push.
	require.NotContains(t, string(f.requireStatus(http.StatusOK, f.AdminToken, "GET", "/test/parent.git/info/refs?service=git-receive-pack", nil)), commits[2])

	tree := decodeJSON[api.Commit](t, f.requireStatus(http.StatusOK, f.AdminToken, "GET", "/v1/repos/test/parent/commits/main", nil)).Tree
	for _, test := range []struct {
		name           string
		commits        []string
		expectedStatus int
	}{
		{"test/fork-2", commits[1:3], http.StatusNoContent},
		{"test/fork-2", commits[2:4], http.StatusNotFound}, // The second is hidden from the fork.
		{"test/parent", []string{tree}, http.StatusNotFound},
		{"test/missing", commits[:1], http.StatusNotFound},
		{"test/parent", []string{"main"}, http.StatusBadRequest},
		{"test/parent", []string{}, http.StatusBadRequest},
		{"test/parent", make([]string, api.MaxPrewarmedCommits+1), http.StatusBadRequest},
	} {
		f.requireStatus(test.expectedStatus, f.AdminToken, "POST", "/v1/repos/"+test.name+"/prewarm", api.PrewarmRequest{Commits: test.commits})
	}
}

func TestFork_atCommitStartsItsDerivation(t *testing.T) {
	f := startFixture(t)
	commits := f.pushDerivedHistory("test/parent", 2)
	f.requireStatus(http.StatusCreated, f.AdminToken, "POST", "/v1/repos/test/parent/forks", api.ForkRequest{Name: "test/fork", Commit: commits[0]})
	testcluster.WaitUntil(t, func() error {
		if f.SumMetric(derivedBuildsMetric) == 0 {
			return fmt.Errorf("%s is 0", derivedBuildsMetric)
		}
		return nil
	})
	f.requireShallowClone("test/fork", commits[0])
}
