package backup

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"gitfleet/api"
	"gitfleet/internal/support/failpoint"
	"gitfleet/test/testcluster"
)

// runRepoCommand returns the output of `gitfleet repo`, with one space between its words.
func (f *fixture) runRepoCommand(token string, arguments ...string) string {
	f.t.Helper()
	command := exec.CommandContext(f.t.Context(), testcluster.GetExecutable(f.t), append([]string{"repo"}, arguments...)...)
	command.Env, command.Dir = f.buildEnvironment("GITFLEET_TOKEN="+token), f.t.TempDir()
	output, err := command.CombinedOutput()
	require.NoError(f.t, err, "%s", output)
	return strings.Join(strings.Fields(string(output)), " ")
}

// A purge by name would destroy the live repository, which never had the secret.
func TestErasure_purgesDeletedForksWhoseNamesWereReused(t *testing.T) {
	t.Parallel()
	f, tree := startFixture(t, 1, "--restore-window=1h"), testcluster.NewWorkTree(t)
	writer, err := f.admin.CreateToken(t.Context(), api.TokenRequest{Namespace: "team", Access: api.AccessWrite})
	require.NoError(t, err)
	f.Nodes[0].CreateRepository("team/base")
	firstCommit, secretCommit := f.pushFile(tree, "team/base", inlineBytes), f.pushFile(tree, "team/base", inlineBytes)
	ids := map[string]string{}
	for _, request := range []api.ForkRequest{{Name: "team/whole"}, {Name: "team/restricted", Commit: firstCommit}, {Name: "other/whole"}} {
		var fork api.Repository
		f.Nodes[0].Call(http.MethodPost, "/v1/repos/team/base/forks", request, &fork)
		require.NoError(t, f.admin.DeleteRepository(t.Context(), request.Name))
		f.Nodes[0].CreateRepository(request.Name)
		ids[request.Name] = fork.ID
	}
	tree.RunGit("push", "--force", f.getRemote("team/base"), firstCommit+":main")
	f.runRepoCommand(writer.Token, "gc", "team/base", "--prune", "now")

	require.Equal(t, "holder team/whole --id "+ids["team/whole"]+" (deleted)", f.runRepoCommand(writer.Token, "find-objects", "team", secretCommit))
	f.runRepoCommand(writer.Token, "delete", "team/whole", "--id", ids["team/whole"], "--purge")
	require.Equal(t, "no repository has these objects", f.runRepoCommand(writer.Token, "find-objects", "team", secretCommit))

	output := f.runRepoCommand(writer.Token, "gc", "team/base", "--prune", "now")
	require.Contains(t, output, "team/restricted --id "+ids["team/restricted"]+" (deleted)")
	require.NotContains(t, output, "other/")
	f.runRepoCommand(writer.Token, "delete", "team/restricted", "--id", ids["team/restricted"], "--purge")
	result := f.pruneNow("team/base")
	require.Empty(t, result.RetainingForkNames)
	require.Equal(t, []api.RepositoryReference{{Name: "other/whole", ID: ids["other/whole"], Deleted: true}}, result.RetainingDeletedForks)
	f.runRepoCommand(f.AdminToken, "delete", "other/whole", "--id", ids["other/whole"], "--purge")
	f.waitForNoRetainingFork("team/base")
	for name := range ids {
		f.Nodes[0].Call(http.MethodGet, "/v1/repos/"+name, nil, nil)
	}
}

// heldStep is a failpoint, and the change that a test makes while it holds a request.
type heldStep struct {
	name   failpoint.Name
	change func()
}

// startFixtureWithFailpoints returns a function that runs request, and holds it at each of steps in turn.
func startFixtureWithFailpoints(t *testing.T) (f *fixture, runWhileHeld func(request func() error, steps ...heldStep)) {
	directory := t.TempDir()
	f = &fixture{t: t, Cluster: testcluster.Start(t, testcluster.Options{ShardCount: 1, ConfigureNode: func(node *testcluster.Node) {
		node.Command = slices.Insert(node.Command, 0, "env", failpoint.DirectoryVariable+"="+directory)
	}})}
	f.admin = f.newClient(testcluster.Timeout)
	getPath := func(step heldStep) string { return filepath.Join(directory, string(step.name)) }
	return f, func(request func() error, steps ...heldStep) {
		require.NoError(t, os.WriteFile(getPath(steps[0]), nil, 0o600))
		var held errgroup.Group
		held.Go(request)
		for index, step := range steps {
			testcluster.WaitUntil(t, func() error { _, err := os.Stat(getPath(step) + failpoint.ReachedSuffix); return err })
			step.change()
			if index+1 < len(steps) {
				require.NoError(t, os.WriteFile(getPath(steps[index+1]), nil, 0o600))
			}
			require.NoError(t, os.Remove(getPath(step)))
		}
		require.NoError(t, held.Wait())
	}
}

// purgeForkAndWaitForRelease purges "fork", the only repository of namespace.
func (f *fixture) purgeForkAndWaitForRelease(namespace string) {
	require.NoError(f.t, f.admin.PurgeRepository(f.t.Context(), namespace+"/fork"))
	f.waitForDiskBytes(0, namespace)
}

func TestPrune_countsAForkThatReleasesItsParentDuringTheCount(t *testing.T) {
	t.Parallel()
	f, runWhileHeld := startFixtureWithFailpoints(t)
	tree := testcluster.NewWorkTree(t)
	f.Nodes[0].CreateRepository("team/base")
	firstCommit := f.pushFile(tree, "team/base", inlineBytes)
	f.forkRepository("team/base", api.ForkRequest{Name: "middle/fork"})
	secretCommit := f.pushFile(tree, "team/base", inlineBytes)
	f.pushFile(tree, "middle/fork", fileBytes)
	f.forkRepository("middle/fork", api.ForkRequest{Name: "team/task", Commit: secretCommit})
	tree.RunGit("push", "--force", f.getRemote("team/base"), firstCommit+":main")

	var result *api.GarbageCollection
	runWhileHeld(func() (err error) {
		result, err = f.admin.CollectGarbage(t.Context(), "team/base", api.GarbageCollectionRequest{Prune: api.PruneNow})
		return err
	}, heldStep{failpoint.ForkCount, func() { f.purgeForkAndWaitForRelease("middle") }})
	require.True(t, f.isCommitReadable("team/task", secretCommit))
	require.Positive(t, result.RetainingForks)
}

func TestPrune_countsAForkWhoseTwoAncestorsArePurgedDuringTheCount(t *testing.T) {
	t.Parallel()
	f, runWhileHeld := startFixtureWithFailpoints(t)
	tree := testcluster.NewWorkTree(t)
	f.Nodes[0].CreateRepository("team/base")
	firstCommit := f.pushFile(tree, "team/base", inlineBytes)
	f.forkRepository("team/base", api.ForkRequest{Name: "upper/fork"})
	secretCommit := f.pushFile(tree, "team/base", inlineBytes)
	f.pushFile(tree, "upper/fork", fileBytes)
	f.forkRepository("upper/fork", api.ForkRequest{Name: "lower/fork", Commit: secretCommit})
	tree.RunGit("push", "--force", f.getRemote("team/base"), firstCommit+":main")

	var result *api.GarbageCollection
	runWhileHeld(func() (err error) {
		result, err = f.admin.CollectGarbage(t.Context(), "team/base", api.GarbageCollectionRequest{Prune: api.PruneNow})
		return err
	}, heldStep{failpoint.CandidateCount, func() { f.purgeForkAndWaitForRelease("upper") }}, heldStep{failpoint.MovedForkCount, func() {
		f.pushFile(tree, "lower/fork", fileBytes)
		f.forkRepository("lower/fork", api.ForkRequest{Name: "team/task", Commit: secretCommit})
		f.purgeForkAndWaitForRelease("lower")
	}})
	require.True(t, f.isCommitReadable("team/task", secretCommit))
	require.Positive(t, f.pruneNow("team/base").RetainingForks)
	require.Positive(t, result.RetainingForks)
}

func TestSearchObjects_omitsARepositoryThatIsPurgedDuringTheSearch(t *testing.T) {
	t.Parallel()
	f, runWhileHeld := startFixtureWithFailpoints(t)
	f.Nodes[0].CreateRepository("team/base")
	commit := f.commitFile("team/base", inlineBytes)
	f.Nodes[0].CreateRepository("team/purged")
	f.commitFile("team/purged", inlineBytes)

	var result *api.ObjectSearchPage
	runWhileHeld(func() (err error) {
		result, err = f.admin.SearchObjects(t.Context(), "team", []string{commit})
		return err
	}, heldStep{failpoint.ObjectSearch, func() { require.NoError(t, f.admin.PurgeRepository(t.Context(), "team/purged")) }})
	require.Equal(t, []string{"team/base"}, result.Holders)
	require.Empty(t, result.Unsearched)
}

func TestPrune_scansNoRecordsAgainInAClusterWithoutRestores(t *testing.T) {
	t.Parallel()
	f, tree := startFixture(t, 2), testcluster.NewWorkTree(t)
	f.Nodes[0].CreateRepository("team/base")
	firstCommit, _ := f.pushFile(tree, "team/base", inlineBytes), f.pushFile(tree, "team/base", inlineBytes)
	tree.RunGit("push", "--force", f.getRemote("team/base"), firstCommit+":main")
	require.Zero(t, f.pruneNow("team/base").RetainingForks)
	const metric = "gitfleet_shard_fork_scans_total"
	require.Positive(t, f.SumMetric(metric))
	testcluster.WaitUntil(t, func() error { // A new leader scans once more.
		previousCount := f.SumMetric(metric)
		f.pruneNow("team/base")
		if count := f.SumMetric(metric) - previousCount; count > 0 {
			return fmt.Errorf("the prune scanned %v shards, expected 0", count)
		}
		return nil
	})
}
