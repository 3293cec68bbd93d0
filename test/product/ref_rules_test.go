package product

import (
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/test/testcluster"
)

func TestMisleadingRefName_isRefusedByEveryWrite(t *testing.T) {
	f := startFixtureWithOptions(t, testcluster.Options{NodeCount: 1})
	const path = "/v1/repos/team/app"
	repository, tip := f.createWithReadme("team/app")
	clone := testcluster.CloneWorkTree(t, repository.GetAuthenticatedRemote())
	expectedRefs := clone.RunGit("ls-remote")
	for _, shortName := range []string{"HEAD", "refs/notes/commits", "-f", tip} {
		for _, prefix := range []string{"refs/heads/", "refs/tags/", "refs/land/"} {
			_, err := clone.TryGit("push", "origin", "main:"+prefix+shortName)
			require.ErrorContains(t, err, "remote rejected")
		}
		branch := "refs/heads/" + shortName
		f.requireStatus(400, f.AdminToken, "PUT", path+"/refs/"+url.PathEscape(branch), api.RefRequest{Target: tip})
		f.requireStatus(400, f.AdminToken, "POST", path+"/commits", newOrphanRequest(branch, "a", "a"))
		f.requireStatus(400, f.AdminToken, "POST", path+"/merges", api.MergeRequest{Branch: branch, SourceRef: tip, Strategy: api.StrategyFastForward})
		f.requireStatus(400, f.AdminToken, "POST", path+"/forks", api.ForkRequest{Name: "team/new", Ref: branch, Commit: tip})
		f.requireStatus(400, f.AdminToken, "POST", "/v1/repos", api.CreateRequest{Name: "team/new", DefaultBranch: branch})
		f.requireStatus(400, f.AdminToken, "PATCH", path, api.UpdateRequest{DefaultBranch: &branch})
	}
	require.Equal(t, expectedRefs, clone.RunGit("ls-remote"))
}

func TestImport_omitsMisleadingRefNames(t *testing.T) {
	cli, source := startFixtureWithOptions(t, testcluster.Options{NodeCount: 1}).newCommandLine(), testcluster.NewWorkTree(t)
	tip := source.CommitFile("a", nil)
	source.RunGit("tag", "v1")
	expectedRefs := source.RunGit("ls-remote", "--refs", ".")
	for _, name := range []string{"refs/heads/refs/heads/main", "refs/heads/HEAD", "refs/tags/-f", "refs/tags/" + strings.Repeat("a", 40)} {
		source.RunGit("update-ref", name, tip)
	}
	imported := runJSON[api.Repository](cli, "repo", "import", source.Directory, "team/app")
	require.Equal(t, expectedRefs, source.RunGit("ls-remote", "--refs", imported.GetAuthenticatedRemote()))
	cli.runCommand("repo", "import", source.Directory, "team/app", "--force", "--prune")
	require.Equal(t, expectedRefs, source.RunGit("ls-remote", "--refs", imported.GetAuthenticatedRemote()))
}

func TestDenyForcePush_protectsEveryRef(t *testing.T) {
	f := startFixtureWithOptions(t, testcluster.Options{NodeCount: 1})
	const path = "/v1/repos/team/app"
	repository, first := f.createWithReadme("team/app")
	second := f.createCommit("team/app", newCommitRequest("main", first, "a", "a"))
	third := f.createCommit("team/app", newCommitRequest("main", second, "b", "b"))
	f.requireStatus(200, f.AdminToken, "PATCH", path, api.UpdateRequest{DenyForcePush: new(true)})
	clone := testcluster.CloneWorkTree(t, repository.GetAuthenticatedRemote())
	tree := clone.RunGit("rev-parse", "HEAD^{tree}")
	clone.RunGit("push", "origin", second+":refs/checkpoints/1", second+":refs/tags/v1", second+":refs/notes/commits", tree+":refs/trees/1")
	expectedRefs := clone.RunGit("ls-remote")
	for name, oldID := range map[string]string{"refs/checkpoints/1": second, "refs/tags/v1": second, "refs/notes/commits": second, "refs/trees/1": tree} {
		for _, target := range []string{"", first, clone.RunGit("rev-parse", first+"^{tree}")} {
			_, err := clone.TryGit("push", "--force", "origin", target+":"+name)
			require.ErrorContains(t, err, "remote rejected")
		}
		f.requireStatus(409, f.AdminToken, "PUT", path+"/refs/"+url.PathEscape(name), api.RefRequest{Target: first, ExpectedID: oldID})
		f.requireStatus(409, f.AdminToken, "DELETE", path+"/refs/"+url.PathEscape(name)+"?expected_id="+oldID, nil)
		f.requireStatus(200, f.AdminToken, "PUT", path+"/refs/"+url.PathEscape(name), api.RefRequest{Target: oldID, ExpectedID: oldID})
	}
	f.requireStatus(409, f.AdminToken, "PUT", path+"/refs/tags%2Fv1", api.RefRequest{Target: third, ExpectedID: second})
	require.Equal(t, expectedRefs, clone.RunGit("ls-remote"))
	clone.RunGit("push", "origin", third+":refs/checkpoints/1")
}
