package product

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/git/gittest"
	"gitfleet/internal/workspace"
	"gitfleet/test/testcluster"
)

const printWorkspaceState = `git for-each-ref refs/heads; git status --porcelain=v2 --branch; git ls-files --stage; git diff
	git ls-files --others --exclude-standard | git hash-object --stdin-paths`

// runInSandbox runs a script that has the function gitfleet, but no GITFLEET_ variable.
func runInSandbox(t testing.TB, sandbox *testcluster.WorkTree, script string) string {
	t.Helper()
	command := exec.Command("sh", "-ec", `gitfleet() { "$0" "$@"; }; `+script, testcluster.GetExecutable(t))
	command.Dir, command.Env = sandbox.Directory, gittest.BuildEnvironment()
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s\n%s", script, output)
	return string(output)
}

func TestWorkspace_movesBetweenSandboxes(t *testing.T) {
	f := startFixture(t)
	for _, test := range []struct{ format, cloneOption string }{
		{"sha1", "--depth=1"}, {"sha1", "--filter=blob:none"}, {"sha256", "--no-tags"},
	} {
		name := "team/" + test.format + strings.NewReplacer("=", "", ":", "").Replace(test.cloneOption)
		base, err := f.admin.CreateRepository(t.Context(), api.CreateRequest{Name: name, ObjectFormat: test.format})
		require.NoError(t, err)
		seed := testcluster.NewWorkTree(t, "--object-format="+test.format)
		seed.CommitFile("a", []byte("first\n"))
		seed.CommitFile("a", []byte("second\n"))
		seed.RunGit("push", f.Nodes[0].GetRemote(base.Name), "HEAD:refs/heads/main")
		fork, err := f.admin.ForkRepository(t.Context(), name,
			api.ForkRequest{Name: name + "-fork", DenyForcePush: true, Access: api.AccessPush})
		require.NoError(t, err)
		clone := func(nodeIndex int) *testcluster.WorkTree {
			return testcluster.CloneWorkTree(t, f.Nodes[nodeIndex].WithToken(fork.Token).GetRemote(fork.Name), test.cloneOption)
		}

		first, second := clone(0), clone(1)
		output := runInSandbox(t, first, `echo stashed > a; git stash -q
			git checkout -q -b topic; echo theirs > a; git commit -qam theirs
			git checkout -q main; echo ours > a; git commit -qam ours; ! git merge topic
			echo staged > b; git add b; echo unstaged >> b; echo intended > c; git add -N c
			mkdir sub; cd sub; echo untracked > d; gitfleet workspace save task`)
		require.Contains(t, output, "not saved: the state of the merge in progress\nnot saved: the stashes\nsaved refs/workspaces/task at ")
		require.Contains(t, runInSandbox(t, second, "gitfleet workspace restore task"), "not saved: the stashes")
		require.Equal(t, runInSandbox(t, first, printWorkspaceState), runInSandbox(t, second, printWorkspaceState))

		// Both sandboxes save in turn, and one of them rewrites its branch.
		runInSandbox(t, second, "git commit -qa --amend -m resolved; echo more >> b; gitfleet workspace save task")
		runInSandbox(t, first, "gitfleet workspace save task")
		saved := decodeJSON[workspace.Result](t, []byte(runInSandbox(t, second, "gitfleet workspace save task --json")))
		require.Equal(t, workspace.Result{Ref: "refs/workspaces/task", Commit: saved.Commit, Omitted: []string{}}, saved)
		require.Contains(t, runInSandbox(t, first, "! gitfleet workspace restore task"), "pass --force")

		// Only the workspace's ref keeps the saved objects.
		f.newCommandLine().runCommand("repo", "gc", fork.Name, "--prune=now")
		for _, sandbox := range []*testcluster.WorkTree{first, clone(2)} {
			runInSandbox(t, sandbox, "gitfleet workspace restore task --force; git fsck")
			require.Equal(t, runInSandbox(t, second, printWorkspaceState), runInSandbox(t, sandbox, printWorkspaceState))
		}
	}
}

func TestWorkspace_restoredCloneHasTheHistoryOfTheOriginal(t *testing.T) {
	f := startFixtureWithOptions(t, testcluster.Options{NodeCount: 1, ShardCount: 1})
	remote := f.Nodes[0].GetRemote(f.Nodes[0].CreateRepository("team/app").Name)
	maintainer := testcluster.NewWorkTree(t)
	pushCommits := `for n in 1 2 3; do echo $n >> counter; git add .; git commit -qm $n; done; git push -q ` + remote + ` HEAD:main`
	runInSandbox(t, maintainer, pushCommits)
	original := testcluster.CloneWorkTree(t, remote, "--depth=1")
	runInSandbox(t, original, "echo own > own; git add .; git commit -qm own; git push -q; gitfleet workspace save task")

	restore := func(options ...string) *testcluster.WorkTree {
		sandbox := testcluster.CloneWorkTree(t, remote, options...)
		runInSandbox(t, sandbox, "gitfleet workspace restore task; git fsck")
		return sandbox
	}
	const amend = "git commit -q --amend -m amended; git rev-parse HEAD^"
	require.Equal(t, original.RunGit("rev-parse", "HEAD^")+"\n", runInSandbox(t, restore("--depth=1"), amend))

	runInSandbox(t, original, "echo next > next; git add .; git commit -qm next; gitfleet workspace save task")
	runInSandbox(t, maintainer, "git pull -q "+remote+" main; git revert --no-edit HEAD; "+pushCommits)
	const pull = "git pull -q --rebase; git log --format='%s %T'; cat .git/shallow"
	expected := runInSandbox(t, original, pull)
	require.Equal(t, expected, runInSandbox(t, restore("--depth=1"), pull))
	require.Equal(t, expected, runInSandbox(t, restore("--depth=2", "--filter=blob:none"), pull))
}

func TestWorkspace_savesBesideInheritedLFSFilesAndForeignPointers(t *testing.T) {
	f := startFixtureWithOptions(t, testcluster.Options{NodeCount: 1, ShardCount: 1})
	f.Nodes[0].CreateRepository("team/app")
	author := testcluster.NewLFSWorkTree(t)
	author.CommitFile("model.bin", testcluster.GenerateBytes(1, 2<<20))
	author.RunGit("push", f.Nodes[0].GetRemote("team/app"), "main")
	fork := runJSON[api.Repository](f.newCommandLine(), "repo", "fork", "team/app", "team/fork", "--max-bytes=1MB")
	first := testcluster.CloneLFSWorkTree(t, fork.GetAuthenticatedRemote(), "--depth=1")
	pointer := testcluster.NewLFSPointer([]byte("absent")).Encode()
	require.NoError(t, os.WriteFile(filepath.Join(first.Directory, "sample.wav"), pointer, 0o666))
	require.NotContains(t, runInSandbox(t, first, "echo new > new.bin; gitfleet workspace save task"), "not saved")
	second := testcluster.CloneLFSWorkTree(t, fork.GetAuthenticatedRemote(), "--depth=1")
	runInSandbox(t, second, "gitfleet workspace restore task")
	const printFiles = "cksum *; git status --porcelain"
	require.Equal(t, runInSandbox(t, first, printFiles), runInSandbox(t, second, printFiles))
}

// BenchmarkWorkspaceSave times the command after a small edit in a depth-1 clone with 7,000 files.
func BenchmarkWorkspaceSave(b *testing.B) {
	node := testcluster.Start(b, testcluster.Options{}).Nodes[0]
	remote := node.GetRemote(node.CreateRepository("team/app").Name)
	seed := testcluster.NewWorkTree(b)
	for i := range 7000 { // 3,200 directories, about as many as in Django.
		path := filepath.Join(seed.Directory, fmt.Sprintf("d%d/d%d/f%d", i%200, i%3000, i))
		require.NoError(b, os.MkdirAll(filepath.Dir(path), 0o777))
		require.NoError(b, os.WriteFile(path, testcluster.GenerateBytes(uint64(i), 4000), 0o666))
	}
	runInSandbox(b, seed, "git add .; git -c gc.auto=0 commit -qm files; git push -q "+remote+" HEAD:refs/heads/main")
	sandbox := testcluster.CloneWorkTree(b, remote, "--depth=1")
	start := time.Now()
	runInSandbox(b, sandbox, "gitfleet workspace save task")
	firstDuration := time.Since(start)
	for b.Loop() {
		runInSandbox(b, sandbox, "echo edit >> d0/d0/f0; gitfleet workspace save task")
	}
	b.ReportMetric(float64(firstDuration.Milliseconds()), "first-save-ms")
}
