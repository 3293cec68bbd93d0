package product

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/client"
	"gitfleet/internal/workspace"
	"gitfleet/test/testcluster"
)

func TestForkWorkspace_branchesARollout(t *testing.T) {
	f := startFixture(t)
	cli, base := f.newCommandLine(), f.Nodes[0].CreateRepository("eval/base")
	source := testcluster.NewWorkTree(t)
	task := source.CommitFile("task", []byte("task\n"))
	source.RunGit("push", base.GetAuthenticatedRemote(), "main")
	image := testcluster.CloneWorkTree(t, base.GetAuthenticatedRemote(), "--depth=1")
	hiddenIDs := []string{source.CommitFile("solution", []byte("solution\n")), source.RunGit("rev-parse", "HEAD:solution")}
	source.RunGit("push", base.GetAuthenticatedRemote(), "main")

	first := runJSON[api.Repository](cli, "repo", "fork", "eval/base", "eval/first", "--commit="+task)
	sandbox := testcluster.CloneWorkTree(t, first.GetAuthenticatedRemote(), "--depth=1")
	runInSandbox(t, sandbox, `echo a > committed; git add .; git commit -qm step; git push -q; git branch Topic; git branch topic
		echo b >> task; echo c > untracked; gitfleet workspace save step`)
	savedState := runInSandbox(t, sandbox, printWorkspaceState)
	hiddenIDs = append(hiddenIDs, sandbox.CommitFile("later", []byte("later\n")), sandbox.RunGit("rev-parse", "HEAD:later"))
	sandbox.RunGit("push", "origin", "main", "main:other")

	second := runJSON[api.Repository](cli, "repo", "fork", "eval/first", "eval/second", "--workspace=step")
	require.Equal(t, "HEAD\nrefs/heads/Topic\nrefs/heads/main\nrefs/heads/topic\nrefs/workspaces/step\n",
		runInSandbox(t, source, "git ls-remote "+second.GetAuthenticatedRemote()+" | cut -f2"))
	// These are the commands of docs/evaluations.md for an image that has a checkout.
	runInSandbox(t, image, "git remote set-url origin "+second.GetAuthenticatedRemote()+`
		git fetch --quiet --prune origin; git checkout --quiet --force -B main origin/main; gitfleet workspace restore step`)
	require.Equal(t, savedState, runInSandbox(t, image, printWorkspaceState))
	runInSandbox(t, image, "git add .; git commit -qm final; git push -q origin HEAD:main; gitfleet workspace save step")
	files, err := client.Collect(f.admin.ListChangedFiles(t.Context(), second.Name, "", ""))
	require.NoError(t, err)
	var changes []string
	for _, file := range files {
		changes = append(changes, file.Status+" "+file.Path)
	}
	require.Equal(t, []string{"added committed", "modified task", "added untracked"}, changes)
	for _, id := range hiddenIDs {
		_, err := image.TryGit("fetch", "origin", id)
		require.ErrorContains(t, err, "not our ref")
	}

	// This parent has no fork point, and the workspace lacks its default branch.
	runInSandbox(t, source, "git remote add origin "+base.GetAuthenticatedRemote()+"; git branch -m work; gitfleet workspace save step")
	third := runJSON[api.Repository](cli, "repo", "fork", "eval/base", "eval/third", "--workspace=step")
	require.Equal(t, hiddenIDs[0], testcluster.CloneWorkTree(t, third.GetAuthenticatedRemote()).RunGit("rev-parse", "main"))
}

func TestForkWorkspace_keepsTheTaskAndHidesTheSolution(t *testing.T) {
	f := startFixtureWithOptions(t, testcluster.Options{NodeCount: 1, ShardCount: 1})
	cli, base := f.newCommandLine(), f.Nodes[0].CreateRepository("eval/base")
	source := testcluster.NewWorkTree(t)
	source.CommitFile("root", nil)
	task := source.CommitFile("task", []byte("task\n"))
	source.RunGit("branch", "task")
	solution := source.CommitFile("solution", []byte("solution\n"))
	source.RunGit("push", base.GetAuthenticatedRemote(), "main", "task")
	requireRollout := func(parent, name string, flags ...string) {
		fork := runJSON[api.Repository](cli, append([]string{"repo", "fork", parent, name, "--workspace=step"}, flags...)...)
		_, err := testcluster.NewWorkTree(t).TryGit("fetch", fork.GetAuthenticatedRemote(), solution)
		require.ErrorContains(t, err, "not our ref")
		require.Equal(t, cli.runCommand("repo", "diff", parent, "--base="+task, "--head=refs/workspaces/step"),
			cli.runCommand("repo", "diff", name, "--head=refs/workspaces/step"))
	}
	const work = "echo fix > fix; git add fix; git commit -qm fix %s; echo notes > notes; gitfleet workspace save step"

	for name, option := range map[string]string{"eval/shallow": "--depth=1", "eval/complete": "--no-tags"} {
		fork := runJSON[api.Repository](cli, "repo", "fork", "eval/base", name, "--commit="+task)
		runInSandbox(t, testcluster.CloneWorkTree(t, fork.GetAuthenticatedRemote(), option), fmt.Sprintf(work, "--amend"))
		requireRollout(name, name+"-2")
		requireRollout(name+"-2", name+"-3")
	}

	renamed := runJSON[api.Repository](cli, "repo", "fork", "eval/base", "eval/renamed", "--commit="+task)
	runInSandbox(t, testcluster.CloneWorkTree(t, renamed.GetAuthenticatedRemote()), "git branch -m work; "+fmt.Sprintf(work, "--amend"))
	requireRollout("eval/renamed", "eval/renamed-2")

	// This parent has no fork point, and its default branch has no ancestor in common with the workspace.
	root := f.Nodes[0].CreateRepository("eval/root")
	source.RunGit("push", root.GetAuthenticatedRemote(), "task:main")
	runInSandbox(t, testcluster.CloneWorkTree(t, root.GetAuthenticatedRemote(), "--depth=1"), fmt.Sprintf(work, "--amend"))
	source.RunGit("push", root.GetAuthenticatedRemote(), "main")
	requireRollout("eval/root", "eval/root-2")

	// These workspaces lack the default branch. The first parent has no fork point, and that of the second is the solution.
	whole := runJSON[api.Repository](cli, "repo", "fork", "eval/base", "eval/whole")
	for _, remote := range []string{base.GetAuthenticatedRemote(), whole.GetAuthenticatedRemote()} {
		runInSandbox(t, testcluster.CloneWorkTree(t, remote, "--depth=1", "--branch=task"), fmt.Sprintf(work, ""))
	}
	requireRollout("eval/base", "eval/base-2")
	require.ErrorContains(t, workspace.SelectForkRefs(t.Context(), f.admin, "eval/whole", "step", &api.ForkRequest{}), "--fork-point")
	requireRollout("eval/whole", "eval/whole-2", "--fork-point="+task)
}

func TestForkRefs_keepExactlyTheHistoriesOfUnrelatedCommits(t *testing.T) {
	f := startFixture(t)
	cli, base := f.newCommandLine(), f.Nodes[0].CreateRepository("team/base")
	source := testcluster.NewWorkTree(t)
	root, commits, blobs := source.CommitFile("root", nil), map[string]string{}, map[string]string{}
	for _, branch := range []string{"main", "a", "b", "hidden"} {
		source.RunGit("checkout", "-B", branch, root)
		commits[branch], blobs[branch] = source.CommitFile("file", []byte(branch)), source.RunGit("rev-parse", "HEAD:file")
	}
	source.RunGit("push", base.GetAuthenticatedRemote(), "--all")
	head := map[string]string{"refs/heads/main": root}
	for _, body := range []map[string]any{
		{"refs": map[string]string{}}, {"refs": nil}, {"refs": head, "ref": "main"}, {"refs": head, "commit": root}, {"refs": head, "keep_tags": true},
		{"refs": map[string]string{"refs/heads/a": root}}, {"refs": map[string]string{"refs/heads/main": "main"}},
		{"refs": map[string]string{"refs/heads/main": blobs["a"]}}, {"refs": head, "fork_point": commits["a"]}, {"fork_point": root},
	} {
		body["name"] = "team/fork"
		f.requireStatus(400, f.AdminToken, "POST", "/v1/repos/team/base/forks", body)
	}
	fork := runJSON[api.Repository](cli, "repo", "fork", "team/base", "team/fork", "--fork-point="+root,
		"--keep-ref=refs/heads/main="+commits["main"], "--keep-ref=refs/heads/a="+commits["a"], "--keep-ref=refs/notes/b="+commits["b"])
	require.Contains(t, cli.runCommand("repo", "diff", "team/fork", "--head=a"), "new file")
	requireContent := func(remote string) {
		testcluster.CloneWorkTree(t, remote, "--mirror").RunGit("fsck", "--strict")
		for branch := range commits {
			for _, id := range []string{commits[branch], blobs[branch]} {
				_, err := testcluster.NewWorkTree(t).TryGit("fetch", remote, id)
				require.Equal(t, branch == "hidden", err != nil, "%s of %s: %v", id, branch, err)
			}
		}
	}
	requireContent(fork.GetAuthenticatedRemote())
	sandbox := testcluster.CloneWorkTree(t, fork.GetAuthenticatedRemote(), "--depth=1", "--branch=a")
	sandbox.CommitFile("next", nil)
	sandbox.RunGit("push")
	f.requireStatus(204, f.AdminToken, "DELETE", "/v1/repos/team/base?purge=true", nil)
	cli.runCommand("repo", "gc", "team/fork", "--prune=now")
	requireContent(new(f.Nodes[0].ForkRepository("team/fork", "team/copy")).GetAuthenticatedRemote())
}

// BenchmarkForkRefs times forks whose refs name commits of which none reaches another, and the first requests to them.
func BenchmarkForkRefs(b *testing.B) {
	node := testcluster.Start(b, testcluster.Options{}).Nodes[0]
	base, source := node.CreateRepository("team/base"), testcluster.NewWorkTree(b)
	runInSandbox(b, source, fmt.Sprintf(`seq %d | awk '{ for (side = 0; side < 2; side++) {
		print "commit refs/heads/" (side ? "b" $1 : "main") "\ncommitter a <a@example.com> " $1 " +0000\ndata 0"
		if (side) print "from refs/heads/main"
		print "M 644 inline d" $1 %% 50 "/f" $1 %% 47 "\ndata <<END\n" side " " $1 "\nEND" } }' | git fast-import --quiet`, api.MaxForkRefCount))
	source.RunGit("push", base.GetAuthenticatedRemote(), "--all")
	tips, forkCount := strings.Fields(source.RunGit("for-each-ref", "--format=%(objectname)")), 0
	for _, refCount := range []int{1, 3, 100, api.MaxForkRefCount} {
		input := api.ForkRequest{Refs: map[string]string{"refs/heads/main": tips[len(tips)-1]}}
		for index := range refCount - 1 {
			input.Refs[fmt.Sprint("refs/heads/agent/", index)] = tips[index]
		}
		for name, path := range map[string]string{"fork": "", "fork and read a commit": "/commits/" + tips[max(refCount-2, 0)]} {
			if refCount == 1 && path != "" {
				continue
			}
			b.Run(fmt.Sprintf("%d refs/%s", refCount, name), func(b *testing.B) {
				for b.Loop() {
					forkCount++
					input.Name = fmt.Sprint("team/fork-", forkCount)
					node.Call("POST", "/v1/repos/team/base/forks", input, nil)
					if path != "" {
						require.Equal(b, 200, node.Send("GET", "/v1/repos/"+input.Name+path, nil).StatusCode)
					}
				}
			})
		}
	}
}
