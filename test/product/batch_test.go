package product

import (
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/git/gittest"
	"gitfleet/internal/support/prerequisite"
	"gitfleet/test/testcluster"
)

var batchTaskCount = flag.Int("batch-tasks", 6, "number of tasks in TestBatchExample")

// This test follows docs/evaluations.md.
func TestBatchExample(t *testing.T) {
	f := startFixture(t)
	const versionCount = 4
	lib, app := testcluster.NewWorkTree(t), testcluster.NewWorkTree(t)
	var commits []string
	for version := range versionCount {
		app.RunGit("update-index", "--add", "--cacheinfo", "160000,"+lib.CommitFile("lib.txt", fmt.Append(nil, version))+",vendor/lib")
		commits = append(commits, app.CommitFile(".gitmodules", []byte("[submodule \"lib\"]\n\tpath = vendor/lib\n\turl = ../lib\n")))
	}
	operator := f.newCommandLine()
	operator.runCommand("repo", "import", lib.Directory, "baselines/lib")
	diagnostics, err := operator.tryProgram("", "sh", "-c", `"$0" repo import "$1" baselines/app 2>&1`, testcluster.GetExecutable(t), app.Directory)
	require.NoError(t, err)
	require.Contains(t, diagnostics, `Not imported: the submodule "lib" at "../lib"`)
	token := operator.runCommand("token", "create", "--namespace=eval", "--access=write", "--read-namespace=baselines")

	// Within one namespace, the relative URL needs no configuration.
	fork := runJSON[api.Repository](operator, "repo", "fork", "baselines/app", "baselines/fork", "--read-repo=baselines/lib")
	require.FileExists(t, filepath.Join(testcluster.CloneWorkTree(t, fork.GetAuthenticatedRemote(), "--recurse-submodules").Directory, "vendor/lib/lib.txt"))

	tasks := map[string]string{}
	for index := range *batchTaskCount {
		tasks[fmt.Sprint("task-", index)] = commits[index%versionCount]
	}
	manifest, err := json.Marshal(map[string]any{
		"baseline": "baselines/app", "tasks": tasks, "submodules": []any{map[string]string{"name": "lib", "path": "vendor/lib", "baseline": "baselines/lib"}},
	})
	require.NoError(t, err)
	harness, python := newPythonHarness(t, f.Nodes[1].URL, strings.TrimSpace(token))
	outputDirectory, cursorDirectory := t.TempDir(), t.TempDir()
	startGrader := func(partitionIndex int) (stop func()) {
		grader := exec.Command(python, "../../examples/batch/grader.py", "eval", filepath.Join(cursorDirectory, fmt.Sprint(partitionIndex)), fmt.Sprintf("--partition=%d/2", partitionIndex))
		grader.Env, grader.Stderr = gittest.BuildEnvironment(harness.environment...), os.Stderr
		require.NoError(t, grader.Start())
		return func() { _, _ = grader.Process.Kill(), grader.Wait() }
	}
	// Each run kills its graders, and the next one restarts them with their cursors.
	runBatch := func(program ...string) {
		defer startGrader(0)()
		defer startGrader(1)()
		output, err := harness.tryProgram(string(manifest), python, append(program, "/dev/stdin", "eval", outputDirectory, "--grade-timeout=120")...)
		require.NoError(t, err)
		t.Log("\n" + output)
		encoded, err := os.ReadFile(filepath.Join(outputDirectory, "grades.json"))
		require.NoError(t, err)
		require.Equal(t, slices.Repeat([]string{"pass"}, len(tasks)), slices.Collect(maps.Values(decodeJSON[map[string]string](t, encoded))))
	}
	runBatch("../../examples/batch/batch.py")
	runBatch("-c", crashingAgentProgram)
	for index := range *batchTaskCount {
		patch, err := os.ReadFile(filepath.Join(outputDirectory, fmt.Sprintf("task-%d.patch", index)))
		require.NoError(t, err)
		require.Contains(t, string(patch), fmt.Sprintf("+task-%d saw %d commits\n", index, 2*(index%versionCount+1)))
	}
	app.RunGit("apply", filepath.Join(outputDirectory, "task-0.patch"))
	require.Empty(t, runJSON[[]api.Repository](harness, "repo", "list", "eval"))
}

// newPythonHarness returns an environment that has the Python client and the command gitfleet.
func newPythonHarness(t *testing.T, urls, token string) (harness commandLine, python string) {
	directory := t.TempDir()
	require.NoError(t, os.Symlink(testcluster.GetExecutable(t), filepath.Join(directory, "gitfleet")))
	return commandLine{t, []string{
		"GITFLEET_URL=" + urls, "GITFLEET_TOKEN=" + token, "PATH=" + directory + ":" + os.Getenv("PATH"),
		"PYTHONPATH=../../clients/python/src:../../examples/batch", "PYTHONDONTWRITEBYTECODE=1", "no_proxy=*",
	}}, prerequisite.RequireProgram(t, "../../bin/python/bin/python")
}

// crashingAgentProgram runs the example with an agent that counts all commits that it can fetch, and loses its first sandbox.
const crashingAgentProgram = `
import batch

def run_agent(sandbox: batch.Sandbox) -> None:
    answer = sandbox.directory / "answer.txt"
    if not answer.exists():
        count_commits = "git fetch --quiet --depth=1000 origin '+refs/*:refs/all/*' && git rev-list --all"
        commits = sandbox.run_program("sh", "-c", count_commits) + sandbox.run_program("git", "submodule", "--quiet", "foreach", count_commits)
        answer.write_text(f"{sandbox.task.id} saw {len(commits.split())} commits\n")
        sandbox.save_workspace()
        raise RuntimeError("the sandbox was lost")
    sandbox.run_program("git", "add", "answer.txt")
    sandbox.run_program("git", "commit", "--message=Answer")
    sandbox.run_program("sh", "-c", "! git push origin HEAD:refs/submissions/final && git push origin HEAD:refs/heads/result")

batch.run_agent = run_agent
batch.main()
`

// customAgentProgram runs the example with an agent that pushes twice, or never in the task "idle".
const customAgentProgram = `
import signal
import batch

def run_agent(sandbox: batch.Sandbox) -> None:
    for content in [] if sandbox.task.id == "idle" else ["draft", "final"]:
        (sandbox.directory / "answer.txt").write_text(content)
        sandbox.run_program("git", "add", "answer.txt")
        sandbox.run_program("git", "commit", "--message=Answer")
        sandbox.run_program("git", "push", "origin", "HEAD:refs/heads/result")

signal.alarm(120)
batch.run_agent = run_agent
batch.main()
`

func TestBatchExampleCollectsLastPushAndReportsAgentWithoutResult(t *testing.T) {
	f := startFixtureWithOptions(t, testcluster.Options{NodeCount: 1})
	source := testcluster.NewWorkTree(t)
	commit := source.CommitFile("a", nil)
	f.newCommandLine().runCommand("repo", "import", source.Directory, "eval/app")
	outputDirectory := t.TempDir()
	runTask := func(urls, taskID string) error {
		harness, python := newPythonHarness(t, urls, f.AdminToken)
		manifest := fmt.Sprintf(`{"baseline": "eval/app", "tasks": {%q: %q}}`, taskID, commit)
		_, err := harness.tryProgram(manifest, python, "-c", customAgentProgram, "/dev/stdin", "eval", outputDirectory)
		return err
	}
	url := f.Nodes[0].URL
	var diffCount atomic.Int32
	proxy := f.newProxy()
	breakingProxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if strings.HasSuffix(request.URL.Path, "/diff") && diffCount.Add(1) == 1 {
			writer.Header().Set("Content-Length", "100")
			return
		}
		proxy.ServeHTTP(writer, request)
	}))
	defer breakingProxy.Close()
	for taskID, urls := range map[string]string{"short": url, "broken-body": breakingProxy.URL, strings.Repeat("x", api.MaxTokenLabelBytes+1): url, "url-list": url + "/," + url} {
		t.Run(taskID, func(t *testing.T) {
			require.NoError(t, runTask(urls, taskID))
			patch, err := os.ReadFile(filepath.Join(outputDirectory, taskID+".patch"))
			require.NoError(t, err)
			require.Contains(t, string(patch), "+final")
		})
	}
	require.ErrorContains(t, runTask(url, "idle"), "task idle failed")
}

// runSingleTask runs the example harness for commit of eval/app, and requires its patch.
func runSingleTask(t *testing.T, harness commandLine, python, commit string) {
	outputDirectory := t.TempDir()
	manifest := fmt.Sprintf(`{"baseline": "eval/app", "tasks": {"task": %q}}`, commit)
	_, err := harness.tryProgram(manifest, python, "../../examples/batch/batch.py", "/dev/stdin", "eval", outputDirectory)
	require.NoError(t, err)
	patch, err := os.ReadFile(filepath.Join(outputDirectory, "task.patch"))
	require.NoError(t, err)
	require.Contains(t, string(patch), "+The answer to task")
}

func TestBatchExample_skipsUnlistedSubmodule(t *testing.T) {
	f := startFixtureWithOptions(t, testcluster.Options{NodeCount: 1})
	source := testcluster.NewWorkTree(t)
	source.RunGit("update-index", "--add", "--cacheinfo", "160000,"+source.CommitFile("a", nil)+",theme")
	commit := source.CommitFile(".gitmodules", []byte("[submodule \"theme\"]\n\tpath = theme\n\turl = ../missing\n"))
	f.newCommandLine().runCommand("repo", "import", source.Directory, "eval/app")
	harness, python := newPythonHarness(t, f.Nodes[0].URL, f.AdminToken)
	runSingleTask(t, harness, python, commit)
}

func TestBatchExample_trustsPrivateCertificateAuthority(t *testing.T) {
	t.Parallel()
	_, pemPath := writeTestCertificate(t)
	cluster := testcluster.Start(t, testcluster.Options{NodeCount: 1, NodeFlags: []string{"--tls-certificate=" + pemPath, "--tls-key=" + pemPath}})
	harness, python := newPythonHarness(t, cluster.Nodes[0].URL, cluster.AdminToken)
	harness.environment = append(harness.environment, "SSL_CERT_FILE="+pemPath)
	source := testcluster.NewWorkTree(t)
	commit := source.CommitFile("a", nil)
	harness.runCommand("repo", "import", source.Directory, "eval/app")
	runSingleTask(t, harness, python, commit)
}
