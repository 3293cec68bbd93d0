package upgrade

import (
	"net/http"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/test/testcluster"
)

// importSource runs `gitfleet repo import` with the executable of the node, and returns the resulting repository.
func (d *dataSet) importSource(t *testing.T, source *testcluster.WorkTree, name string, flags ...string) (imported api.Repository) {
	t.Helper()
	command := exec.CommandContext(t.Context(), d.node.Command[0], append([]string{"repo", "import", source.Directory, name}, flags...)...)
	command.Env = []string{"PATH=" + os.Getenv("PATH"), "TMPDIR=" + t.TempDir(), "GITFLEET_URL=" + d.node.URL, "GITFLEET_TOKEN=" + d.cluster.AdminToken}
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	d.node.Call(http.MethodGet, "/v1/repos/"+name, nil, &imported)
	return imported
}

// Only an earlier release can create these names. Imports, forks and revisions must keep handling them.
func TestMisleadingRefNames_workInImportsAndForks(t *testing.T) {
	t.Parallel()
	d := startRelease(t, testcluster.Version4Release, testcluster.Options{ShardCount: 1})
	const branch = "refs/heads/release"
	prefixed := testcluster.NewWorkTree(t, "--initial-branch="+branch)
	prefixed.CommitFile("a", nil)
	prefixed.RunGit("update-ref", "refs/heads/other", "HEAD")
	d.importSource(t, prefixed, "names/prefixed")

	ambiguous := testcluster.NewWorkTree(t)
	first, second := ambiguous.CommitFile("a", nil), ambiguous.CommitFile("b", nil)
	misleadingNames := []string{"refs/heads/refs/heads/main", "refs/tags/refs/heads/main", "refs/tags/-f", "refs/heads/" + second}
	for _, refName := range misleadingNames {
		ambiguous.RunGit("update-ref", refName, first)
	}
	d.importSource(t, ambiguous, "names/revisions")
	d.importSource(t, ambiguous, "names/pruned")
	restartWithCurrentBinary(d)

	readCommit := func(name, revision string) (commit api.Commit) {
		d.node.Call(http.MethodGet, "/v1/repos/"+name+"/commits/"+revision, nil, &commit)
		return commit
	}
	t.Run("fork", func(t *testing.T) {
		tip := prefixed.RunGit("rev-parse", "HEAD")
		for name, input := range map[string]api.ForkRequest{"names/commit": {Commit: tip}, "names/id": {Ref: tip}} {
			var fork api.Repository
			input.Name = name
			require.NoError(t, d.node.TryCall(http.MethodPost, "/v1/repos/names/prefixed/forks", input, &fork))
			require.Equal(t, []string{branch, tip}, []string{fork.DefaultBranch, readCommit(name, "HEAD").ID})
		}
	})
	t.Run("default branch", func(t *testing.T) {
		const name, path = "names/prefixed", "/v1/repos/names/prefixed"
		for _, test := range []struct {
			flags          []string
			expectedBranch string
		}{
			{nil, branch},
			{[]string{"--default-branch=other"}, "other"},
			{[]string{"--default-branch=refs/heads/" + branch}, branch},
			{nil, branch},
		} {
			require.Equal(t, test.expectedBranch, d.importSource(t, prefixed, name, test.flags...).DefaultBranch, test.flags)
		}
		absent := api.UpdateRequest{DefaultBranch: new("refs/heads/refs/heads/other")}
		require.Equal(t, http.StatusBadRequest, d.node.Send(http.MethodPatch, path, absent).StatusCode)

		landFile := func(branch, file string) string {
			var landed api.Commit
			d.node.Call(http.MethodPost, path+"/commits", api.CommitRequest{
				Branch: branch, Land: true, Message: file, Author: api.Signature{Name: "Test", Email: "test@example.com"},
				Changes: []api.FileChange{{Path: file, Content: &file}},
			}, &landed)
			return landed.ID
		}
		parents := []string{landFile("", "b"), landFile("other", "c")}
		d.node.Call(http.MethodPost, path+"/merges", api.MergeRequest{SourceRef: "other", Strategy: api.StrategyMerge}, nil)
		require.Equal(t, parents, readCommit(name, "HEAD").Parents)
	})
	t.Run("revisions", func(t *testing.T) {
		const name, path = "names/revisions", "/v1/repos/names/revisions/forks"
		require.Equal(t, second, readCommit(name, "refs/heads/main").ID, "a full name precedes a tag of that name")
		d.node.Call(http.MethodPost, path, api.ForkRequest{Name: "names/full", Ref: "refs/heads/main"}, nil)
		require.Equal(t, second, readCommit("names/full", "HEAD").ID)
		response := d.node.Send(http.MethodPost, path, api.ForkRequest{Name: "names/ambiguous", Ref: second})
		require.Equal(t, http.StatusBadRequest, response.StatusCode)
		require.ErrorContains(t, response, "refs/heads/"+second+" and object "+second)
	})
	t.Run("refresh", func(t *testing.T) {
		const name, newName = "names/pruned", "refs/tags/-new"
		requireSameRefs := func() {
			t.Helper()
			expected := strings.Replace(ambiguous.RunGit("ls-remote", "--refs", ".")+"\n", first+"\t"+newName+"\n", "", 1)
			require.Equal(t, expected, ambiguous.RunGit("ls-remote", "--refs", d.node.GetRemote(name))+"\n")
		}
		ambiguous.RunGit("update-ref", newName, first)
		ambiguous.RunGit("update-ref", misleadingNames[0], second)
		d.importSource(t, ambiguous, name)
		requireSameRefs()

		ambiguous.RunGit("update-ref", "-d", "refs/tags/-f")
		ambiguous.RunGit("branch", "--move", "trunk")
		d.importSource(t, ambiguous, name, "--force", "--prune", "--default-branch=trunk")
		requireSameRefs()
	})
}
