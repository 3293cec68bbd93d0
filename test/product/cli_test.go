package product

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/git/gittest"
	"gitfleet/test/testcluster"
)

// commandLine runs programs with GITFLEET_ variables of its own.
type commandLine struct {
	t           *testing.T
	environment []string
}

func (f *fixture) newCommandLine() commandLine {
	return commandLine{f.t, []string{"GITFLEET_URL=" + f.Nodes[0].URL, "GITFLEET_TOKEN=" + f.AdminToken}}
}

func (c commandLine) tryProgram(input, program string, arguments ...string) (string, error) {
	var diagnostics strings.Builder
	command := exec.CommandContext(c.t.Context(), program, arguments...)
	command.Env = gittest.BuildEnvironment(c.environment...)
	command.Stdin, command.Stderr = strings.NewReader(input), &diagnostics
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("%v: %w: %s", arguments, err, &diagnostics)
	}
	return string(output), err
}

func (c commandLine) runCommand(arguments ...string) string {
	c.t.Helper()
	output, err := c.tryProgram("", testcluster.GetExecutable(c.t), arguments...)
	require.NoError(c.t, err)
	return output
}

func (c commandLine) requireFailure(expectedMessage string, arguments ...string) {
	c.t.Helper()
	_, err := c.tryProgram("", testcluster.GetExecutable(c.t), arguments...)
	require.ErrorContains(c.t, err, expectedMessage)
}

func runJSON[T any](c commandLine, arguments ...string) T {
	c.t.Helper()
	return decodeJSON[T](c.t, []byte(c.runCommand(append(arguments, "--json")...)))
}

func TestCommandLineManagesRepositoriesAndTokens(t *testing.T) {
	cli := startFixture(t).newCommandLine()
	created := runJSON[api.Repository](cli, "repo", "create", "team/app", "--ttl=2h")
	require.Equal(t, "2h0m0s", created.ExpiresAt.Sub(created.CreatedAt).String())
	require.Contains(t, cli.runCommand("repo", "fork", created.Remote+"/", "team/fork", "--read-only"), "git clone http://git:gf2_")
	agent := runJSON[api.Repository](cli, "repo", "fork", "team/app", "other/agent")
	cli.requireFailure("requires a write token", "repo", "fork", agent.Name, "other/copy", "--token="+agent.Token)
	cli.requireFailure("requires a write token", "repo", "delete", agent.Name, "--token="+agent.Token)
	cli.runCommand("repo", "delete", agent.Name)
	require.True(t, runJSON[api.Repository](cli, "repo", "update", "team/fork", "--ttl=1h").ReadOnly)
	require.False(t, runJSON[api.Repository](cli, "repo", "update", "team/fork", "--read-only=false").ReadOnly)
	require.Regexp(t, `team/fork +team/app`, cli.runCommand("repo", "list", "team"))

	token := cli.runCommand("token", "create", "--repo=team/app")
	require.Contains(t, cli.runCommand("repo", "show", "team/app.git", "--token="+token), created.ID)
	cli.requireFailure("requires a write token", "repo", "delete", "team/app", "--token="+token)
	cli.runCommand("token", "revoke", token)
	cli.requireFailure("revoked", "repo", "show", "team/app", "--token="+token)

	cli.requireFailure("expected namespace/name", "repo", "show", "app")
	cli.requireFailure("usage: gitfleet repo fork PARENT NAMESPACE/NAME", "repo", "fork", "team/app")
	cli.requireFailure(`unknown command "craete"`, "repo", "craete")
	cli.environment = append(cli.environment, "GITFLEET_NAMESPACE=team")
	cli.requireFailure("expected either a repository name or --namespace", "repo", "delete")
	cli.runCommand("repo", "delete", "team/app")
	require.Equal(t, 1, runJSON[api.NamespaceDeletion](cli, "repo", "delete", "--namespace=team").DeletedCount)
	require.Equal(t, "[]\n", cli.runCommand("repo", "list", "--json"))
}

func TestCommandLineImportsRepository(t *testing.T) {
	f := startFixture(t)
	cli := f.newCommandLine()
	source := testcluster.NewWorkTree(t, "--object-format=sha256", "--initial-branch=trunk")
	source.CommitFile("a", []byte("a"))
	source.CommitFile("directory/b", testcluster.GenerateBytes(1, 2<<20))
	source.RunGit("tag", "--annotate", "--message=Release", "v1")
	source.RunGit("notes", "add", "--message=Note")
	for name, location := range map[string]string{"team/directory": source.Directory, "team/url": "file://" + source.Directory} {
		imported := runJSON[api.Repository](cli, "repo", "import", location, name)
		require.Equal(t, source.RunGit("ls-remote", "--symref", "."), source.RunGit("ls-remote", "--symref", imported.GetAuthenticatedRemote()))
	}
	cli.requireFailure("already exists", "repo", "import", testcluster.NewWorkTree(t).Directory, "team/url")
	cli.requireFailure("subdirectory", "repo", "import", filepath.Join(source.Directory, "directory"), "team/failed")
	cli.requireFailure("shallow clone", "repo", "import", testcluster.CloneWorkTree(t, "file://"+source.Directory, "--depth=1").Directory, "team/failed")
	blob := source.RunGit("rev-parse", "HEAD:a")
	require.NoError(t, os.Remove(filepath.Join(source.Directory, ".git", "objects", blob[:2], blob[2:])))
	cli.requireFailure("git push", "repo", "import", source.Directory, "team/failed")
	f.requireStatus(404, f.AdminToken, "GET", "/v1/repos/team/failed", nil)
}

func TestCommandLineSendsTokenOnlyToItsCluster(t *testing.T) {
	f := startFixture(t)
	repository, commit := f.createWithReadme("team/app")
	directory, executable := t.TempDir(), testcluster.GetExecutable(t)
	manifest, err := json.Marshal(map[string]any{"admin_token": f.AdminToken, "nodes": []any{f.Nodes[0].Node}})
	require.NoError(t, err)
	cli := commandLine{t, []string{"GITFLEET_DATA_DIR=" + directory}}
	cli.requireFailure("set GITFLEET_URL and GITFLEET_TOKEN", "status")
	require.NoError(t, os.WriteFile(filepath.Join(directory, "cluster.json"), manifest, 0o600))

	refs, err := cli.tryProgram("", "git", "-c", "credential.helper=!'"+executable+"' credential", "ls-remote", repository.Remote)
	require.NoError(t, err)
	require.Contains(t, refs, commit)
	unlistedURL := f.Nodes[1].URL
	cli.requireFailure("no token for "+unlistedURL, "status", "--url="+unlistedURL)
	answer, err := cli.tryProgram("protocol=http\nhost="+strings.TrimPrefix(unlistedURL, "http://")+"\n", executable, "credential", "get")
	require.NoError(t, err)
	require.Empty(t, answer)
}

func TestCommandLineDrainsAndRemovesNode(t *testing.T) {
	f := startFixture(t)
	cli := f.newCommandLine()
	f.AddNode()
	require.Regexp(t, `n3 +live`, cli.runCommand("status"))
	require.Equal(t, "drained n1\n", cli.runCommand("drain", "n1"))
	require.Equal(t, "removed n1\n", cli.runCommand("remove", "n1"))
	require.Len(t, runJSON[api.Cluster](cli, "status").Nodes, 3)
	cli.requireFailure("--accept-data-loss", "force-recover", "--lost=n1")
	cli.requireFailure("--survivors is missing", "force-recover", "--lost=n1", "--accept-data-loss")
	cli.requireFailure("--lost NODE", "force-recover", "1", "--accept-data-loss")
	cli.requireFailure("--accept-data-loss", "recreate-shard", "1")
}

func TestRaceExample(t *testing.T) {
	output, err := startFixture(t).newCommandLine().tryProgram("", "go", "run", "gitfleet/examples/race", "-agents=6")
	require.NoError(t, err)
	require.Contains(t, output, "Verified: main has 7 commits")
	require.Contains(t, output, "Deleted 7 repositories")
}
