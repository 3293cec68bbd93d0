package product

import (
	"encoding/json"
	"flag"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/support/prerequisite"
	"gitfleet/test/testcluster"
)

var batchTaskCount = flag.Int("batch-tasks", 6, "number of tasks in TestBatchExample")

// This test follows docs/batches.md.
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
	token := operator.runCommand("token", "create", "--namespace=eval", "--access=write", "--read-repo=baselines/app,baselines/lib")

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
	harness, outputDirectory := commandLine{t, []string{"GITFLEET_URL=" + f.Nodes[1].URL, "GITFLEET_TOKEN=" + strings.TrimSpace(token)}}, t.TempDir()
	output, err := harness.tryProgram(string(manifest), prerequisite.RequireProgram(t, "python3"), "../../examples/batch/batch.py", "/dev/stdin", "eval", outputDirectory)
	require.NoError(t, err)
	t.Log("\n" + output)
	for index := range *batchTaskCount {
		patch, err := os.ReadFile(filepath.Join(outputDirectory, fmt.Sprintf("task-%d.patch", index)))
		require.NoError(t, err)
		require.Contains(t, string(patch), fmt.Sprintf("+task-%d saw %d commits\n", index, 2*(index%versionCount+1)))
	}
	app.RunGit("apply", filepath.Join(outputDirectory, "task-0.patch"))
	require.Empty(t, runJSON[[]api.Repository](harness, "repo", "list"))
}

// customAgentProgram runs the example with an agent that pushes twice, or never in the task "idle".
const customAgentProgram = `
import signal, sys, tempfile
from pathlib import Path
sys.path.insert(0, "../../examples/batch")
import batch

def run_agent(self: batch.Batch, sandbox: batch.Sandbox) -> None:
    token = sandbox.repository["token"]
    with tempfile.TemporaryDirectory() as directory:
        batch.run_git(directory, token, "clone", self.get_remote(sandbox.repository["name"]), ".")
        for content in [] if sandbox.task_id == "idle" else ["draft", "final"]:
            Path(directory, "answer.txt").write_text(content)
            batch.run_git(directory, token, "add", "answer.txt")
            batch.run_git(directory, token, "commit", "--message=Answer")
            batch.run_git(directory, token, "push", "origin", "HEAD:refs/heads/result")

signal.alarm(120)
batch.Batch.run_agent = run_agent
batch.main()
`

func TestBatchExampleCollectsLastPushAndReportsAgentWithoutResult(t *testing.T) {
	f := startFixtureWithOptions(t, testcluster.Options{NodeCount: 1})
	source := testcluster.NewWorkTree(t)
	commit := source.CommitFile("a", nil)
	f.newCommandLine().runCommand("repo", "import", source.Directory, "eval/app")
	outputDirectory := t.TempDir()
	runTask := func(urls, taskID string) error {
		harness := commandLine{t, []string{"GITFLEET_URL=" + urls, "GITFLEET_TOKEN=" + f.AdminToken}}
		manifest := fmt.Sprintf(`{"baseline": "eval/app", "tasks": {%q: %q}}`, taskID, commit)
		_, err := harness.tryProgram(manifest, prerequisite.RequireProgram(t, "python3"), "-B", "-c", customAgentProgram, "/dev/stdin", "eval", outputDirectory)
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
