package product

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/test/testcluster"
)

func TestImportRefreshesExistingRepository(t *testing.T) {
	f := startFixture(t)
	cli, source := f.newCommandLine(), testcluster.NewWorkTree(t)
	source.CommitFile("a", nil)
	source.RunGit("branch", "old")
	baseline := runJSON[api.Repository](cli, "repo", "import", source.Directory, "team/app")
	fork := f.Nodes[0].ForkRepository("team/app", "team/fork")
	listRefs := func(remote string) string { return source.RunGit("ls-remote", "--symref", remote) }
	firstRefs := listRefs(".")

	source.CommitFile("b", nil)
	source.RunGit("tag", "v2")
	refreshed := runJSON[api.Repository](cli, "repo", "import", "file://"+source.Directory, "team/app", "--label=upstream=v2")
	require.Equal(t, []string{baseline.ID, "v2"}, []string{refreshed.ID, refreshed.Labels["upstream"]})
	secondRefs := listRefs(".")
	require.Equal(t, secondRefs, listRefs(baseline.GetAuthenticatedRemote()))

	source.RunGit("commit", "--amend", "--message=Rewritten")
	source.RunGit("branch", "--move", "old", "new")
	cli.requireFailure("--force", "repo", "import", source.Directory, "team/app", "--prune")
	for _, branch := range []string{"main", "trunk"} {
		unrelated := testcluster.NewWorkTree(t, "--initial-branch="+branch)
		unrelated.CommitFile("other", nil)
		cli.requireFailure("already exists", "repo", "import", unrelated.Directory, "team/app")
		cli.requireFailure("--force", "repo", "import", unrelated.Directory, "team/app", "--default-branch="+branch)
	}
	require.Equal(t, secondRefs, listRefs(baseline.GetAuthenticatedRemote()))

	cli.runCommand("repo", "import", source.Directory, "team/app", "--force", "--prune")
	require.Equal(t, listRefs("."), listRefs(baseline.GetAuthenticatedRemote()))
	require.Equal(t, firstRefs, listRefs(fork.GetAuthenticatedRemote()))

	source.RunGit("branch", "--move", "main", "trunk")
	cli.runCommand("repo", "import", source.Directory, "team/app", "--force", "--prune", "--default-branch=trunk")
	require.Equal(t, listRefs("."), listRefs(baseline.GetAuthenticatedRemote()))
	cli.runCommand("repo", "update", "team/app", "--read-only")
	cli.requireFailure("--read-only=false", "repo", "import", source.Directory, "team/app")
}

func TestImportPrunesOrRefusesForSourceWithoutRefs(t *testing.T) {
	f := startFixtureWithOptions(t, testcluster.Options{NodeCount: 1})
	cli, source, emptySource := f.newCommandLine(), testcluster.NewWorkTree(t), testcluster.NewWorkTree(t)
	source.CommitFile("a", nil)
	source.RunGit("tag", "v1")
	withBranch := runJSON[api.Repository](cli, "repo", "import", source.Directory, "team/branch")
	cli.requireFailure("cannot delete the default branch", "repo", "import", emptySource.Directory, withBranch.Name, "--force", "--prune")
	require.Equal(t, source.RunGit("ls-remote", "."), source.RunGit("ls-remote", withBranch.GetAuthenticatedRemote()))

	withTag := f.Nodes[0].CreateRepository("team/tag")
	remote := withTag.GetAuthenticatedRemote()
	source.RunGit("push", remote, "v1")
	for range 2 {
		cli.runCommand("repo", "import", emptySource.Directory, "team/tag", "--force", "--prune")
		require.Empty(t, source.RunGit("ls-remote", remote))
	}
}

func TestImportKeepsPushThatPrecedesPruningOfPreviousDefaultBranch(t *testing.T) {
	f := startFixtureWithOptions(t, testcluster.Options{NodeCount: 1})
	cli, source, writer := f.newCommandLine(), testcluster.NewWorkTree(t), testcluster.NewWorkTree(t)
	source.CommitFile("a", nil)
	source.RunGit("branch", "obsolete")
	repository := runJSON[api.Repository](cli, "repo", "import", source.Directory, "team/app")
	remote := repository.GetAuthenticatedRemote()
	source.RunGit("branch", "--delete", "obsolete")
	source.RunGit("branch", "--move", "main", "trunk")
	writer.RunGit("pull", source.Directory, "trunk")
	writer.RunGit("branch", "--move", "main", "trunk")
	writer.CommitFile("b", nil)
	writer.RunGit("branch", "topic")

	nodeURL, err := url.Parse(f.Nodes[0].URL)
	require.NoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(nodeURL)
	proxy.ModifyResponse = func(response *http.Response) error {
		if response.Request.Method == http.MethodPatch && response.StatusCode == http.StatusOK {
			_, err := cli.tryProgram("", "git", "-C", writer.Directory, "push", remote, "trunk", "topic")
			assert.NoError(t, err)
		}
		return nil
	}
	server := httptest.NewServer(proxy)
	defer server.Close()
	proxiedCLI := commandLine{t, []string{"GITFLEET_URL=" + server.URL, "GITFLEET_TOKEN=" + f.AdminToken}}
	proxiedCLI.runCommand("repo", "import", source.Directory, "team/app", "--force", "--prune", "--default-branch=trunk")
	require.Equal(t, writer.RunGit("ls-remote", "--symref", "."), writer.RunGit("ls-remote", "--symref", remote))
}

func TestImportSendsNoHistoryOfRenamedDefaultBranch(t *testing.T) {
	const fileBytes = 200_000
	cli, source := startFixtureWithOptions(t, testcluster.Options{NodeCount: 1}).newCommandLine(), testcluster.NewWorkTree(t)
	source.CommitFile("a", testcluster.GenerateBytes(1, fileBytes))
	imported := runJSON[api.Repository](cli, "repo", "import", source.Directory, "team/app")
	source.RunGit("branch", "--move", "main", "trunk")
	source.CommitFile("b", nil)
	refreshed := runJSON[api.Repository](cli, "repo", "import", source.Directory, "team/app", "--force", "--prune", "--default-branch=trunk")
	require.Less(t, refreshed.SizeBytes, imported.SizeBytes+fileBytes/2)
	require.Equal(t, source.RunGit("ls-remote", "."), source.RunGit("ls-remote", imported.GetAuthenticatedRemote()))

	unrelated := testcluster.NewWorkTree(t)
	unrelated.CommitFile("c", nil)
	cli.runCommand("repo", "import", unrelated.Directory, "team/app", "--force", "--prune", "--default-branch=main")
	require.Equal(t, unrelated.RunGit("ls-remote", "."), unrelated.RunGit("ls-remote", imported.GetAuthenticatedRemote()))
}

func TestImportRenamesDefaultBranchToConflictingName(t *testing.T) {
	f := startFixtureWithOptions(t, testcluster.Options{NodeCount: 1})
	cli, source := f.newCommandLine(), testcluster.NewWorkTree(t, "--initial-branch=release")
	source.CommitFile("a", nil)
	repository := runJSON[api.Repository](cli, "repo", "import", source.Directory, "team/app")
	listRefs := func(remote string) string { return source.RunGit("ls-remote", "--symref", remote) }

	nodeURL, err := url.Parse(f.Nodes[0].URL)
	require.NoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(nodeURL)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !strings.HasSuffix(request.URL.Path, "/git-receive-pack") {
			proxy.ServeHTTP(writer, request)
			return
		}
		_, err := f.admin.GetCommit(t.Context(), repository.Name, "HEAD")
		assert.NoError(t, err)
		http.Error(writer, "push refused", http.StatusForbidden)
	}))
	defer server.Close()
	refusedCLI := commandLine{t, []string{"GITFLEET_URL=" + server.URL, "GITFLEET_TOKEN=" + f.AdminToken}}

	for _, branch := range []string{"release/2", "release"} {
		previousRefs := listRefs(".")
		source.RunGit("branch", "--move", branch)
		arguments := []string{"repo", "import", source.Directory, repository.Name, "--force", "--prune", "--default-branch=" + branch}
		refusedCLI.requireFailure("push refused", arguments...)
		require.Equal(t, previousRefs, listRefs(repository.GetAuthenticatedRemote()))
		cli.runCommand(arguments...)
		require.Equal(t, listRefs("."), listRefs(repository.GetAuthenticatedRemote()))
	}
}

func TestImportRemovesTemporaryDefaultBranchAfterFailedVerification(t *testing.T) {
	f := startFixtureWithOptions(t, testcluster.Options{NodeCount: 1})
	source := testcluster.NewWorkTree(t, "--initial-branch=release")
	source.CommitFile("a", nil)
	repository := runJSON[api.Repository](f.newCommandLine(), "repo", "import", source.Directory, "team/app")
	source.RunGit("branch", "--move", "release/2")
	expectedRefs := source.RunGit("ls-remote", "--symref", ".")
	source.RunGit("branch", "topic")

	nodeURL, err := url.Parse(f.Nodes[0].URL)
	require.NoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(nodeURL)
	proxy.ModifyResponse = func(response *http.Response) error {
		if !strings.HasSuffix(response.Request.URL.Path, "/git-receive-pack") {
			return nil
		}
		report, err := io.ReadAll(response.Body)
		response.Body = io.NopCloser(bytes.NewReader(report))
		return errors.Join(err, f.admin.DeleteRef(t.Context(), repository.Name, "refs/heads/topic", source.RunGit("rev-parse", "topic")))
	}
	server := httptest.NewServer(proxy)
	defer server.Close()
	cli := commandLine{t, []string{"GITFLEET_URL=" + server.URL, "GITFLEET_TOKEN=" + f.AdminToken}}
	cli.requireFailure("refs/heads/topic", "repo", "import", source.Directory, repository.Name, "--force", "--prune", "--default-branch=release/2")
	require.Equal(t, expectedRefs, source.RunGit("ls-remote", "--symref", repository.GetAuthenticatedRemote()))
}

func TestImportSendsNoHistoryOfAmendedDefaultBranch(t *testing.T) {
	const fileBytes = 200_000
	cli, source := startFixtureWithOptions(t, testcluster.Options{NodeCount: 1}).newCommandLine(), testcluster.NewWorkTree(t)
	source.CommitFile("a", testcluster.GenerateBytes(1, fileBytes))
	source.CommitFile("b", nil)
	imported := runJSON[api.Repository](cli, "repo", "import", source.Directory, "team/app")
	source.RunGit("commit", "--amend", "--message=Amended")
	refreshed := runJSON[api.Repository](cli, "repo", "import", "file://"+source.Directory, "team/app", "--force")
	require.Less(t, refreshed.SizeBytes, imported.SizeBytes+fileBytes/2)
	require.Equal(t, source.RunGit("ls-remote", "."), source.RunGit("ls-remote", imported.GetAuthenticatedRemote()))
}
