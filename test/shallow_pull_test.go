package test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/object"
	"gitfleet/internal/support/knownbug"
	"gitfleet/test/testcluster"
)

const shallowPullHistoryLength = 300

// startLongHistory returns a node whose repository name has shallowPullHistoryLength commits on main.
func startLongHistory(t *testing.T, name string) (*testcluster.Node, *gittest.Repository) {
	node := testcluster.Start(t, testcluster.Options{NodeCount: 1, ShardCount: 1}).Nodes[0]
	node.CreateRepository(name)
	upstream := gittest.NewRepository(t, object.SHA1)
	upstream.AddCommits(shallowPullHistoryLength, 1, 20)
	upstream.RunGit("push", node.GetRemote(name), "main")
	return node, upstream
}

func countCommits(t *testing.T, workTree *testcluster.WorkTree, revision string) int {
	count, err := strconv.Atoi(workTree.RunGit("rev-list", "--count", revision))
	require.NoError(t, err)
	return count
}

func TestFetch_shallowCloneGetsTheHistoryBehindTheLandingOfAnOlderClone(t *testing.T) {
	t.Parallel()
	const name = "team/app"
	installation := findClientInstallation(t)
	node, upstream := startLongHistory(t, name)
	older := testcluster.CloneWorkTree(t, node.GetRemote(name), "--depth=1")
	upstream.AddCommits(3, 1, 20)
	upstream.RunGit("push", node.GetRemote(name), "main")
	var clients []gitClient
	// go-git does not name its shallow commits in a fetch without a depth, so no server can complete its history.
	for _, clientName := range []string{"system-git", "newest-git", "libgit2", "isomorphic-git", "dulwich"} {
		client := gitClient{testcluster.NewEmptyDirectory(t), clientName, installation}
		client.runOperation(t, "shallow-clone", node.GetRemote(name))
		clients = append(clients, client)
	}
	older.CommitFile("older", nil)
	older.RunGit("push", "origin", "HEAD:refs/land/main")
	for _, client := range clients {
		client.runOperation(t, "fetch", node.GetRemote(name))
		client.RunGit("fsck", "--full")
		client.RunGit("cat-file", "-e", "origin/main:older")
		require.Equal(t, shallowPullHistoryLength, countCommits(t, client.WorkTree, "origin/main^2^"), client.name)
	}
}

func TestFetch_shallowAgentsThatPullAndLandKeepValidClones(t *testing.T) {
	t.Parallel()
	const name = "team/app"
	node, _ := startLongHistory(t, name)
	random := rand.New(rand.NewPCG(1, 2))
	var agents []*testcluster.WorkTree
	const stepCount = 25
	for step := range stepCount {
		if step%5 == 0 {
			agents = append(agents, testcluster.CloneWorkTree(t, node.GetRemote(name), fmt.Sprint("--depth=", 1+random.IntN(3))))
		}
		agent := agents[random.IntN(len(agents))]
		agent.CommitFile(fmt.Sprint("step", step), []byte(fmt.Sprint(step)))
		if option := []string{"", "--rebase", "--no-rebase"}[random.IntN(3)]; option != "" {
			agent.RunGit("pull", option, "--no-edit")
		}
		agent.RunGit("push", "origin", "HEAD:refs/land/main")
	}
	complete := testcluster.CloneWorkTree(t, node.GetRemote(name))
	for _, agent := range agents {
		agent.RunGit("pull", "--ff-only")
		agent.RunGit("fsck", "--full")
		require.Equal(t, complete.RunGit("rev-parse", "HEAD"), agent.RunGit("rev-parse", "HEAD"))
		agent.RunGit("fetch", "--depth=2147483647") // Unlike --unshallow, it accepts a complete clone.
		agent.RunGit("fsck", "--full")
		require.Equal(t, countCommits(t, complete, "HEAD"), countCommits(t, agent, "HEAD"))
	}
}

// landBehindBoundary returns a depth-1 clone whose commit of the file "reverted" has landed and was reverted. After
// that, a clone from before its boundary has landed.
func landBehindBoundary(t *testing.T) (agent *testcluster.WorkTree, remote string) {
	const name = "team/app"
	node, upstream := startLongHistory(t, name)
	remote = node.GetRemote(name)
	older := testcluster.CloneWorkTree(t, remote, "--depth=1")
	upstream.AddCommits(3, 1, 20)
	upstream.RunGit("push", remote, "main")
	agent = testcluster.CloneWorkTree(t, remote, "--depth=1")
	agent.CommitFile("reverted", []byte("reverted"))
	agent.RunGit("push", "origin", "HEAD:refs/land/main")
	reverter := testcluster.CloneWorkTree(t, remote)
	reverter.RunGit("revert", "--no-edit", "HEAD")
	reverter.RunGit("push")
	older.CommitFile("older", nil)
	older.RunGit("push", "origin", "HEAD:refs/land/main")
	return agent, remote
}

func TestFetch_shallowPullWithRebaseKeepsARevert(t *testing.T) {
	t.Parallel()
	for name, program := range map[string]string{"system-git": "git", "newest-git": findClientInstallation(t) + "/conda/bin/git"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			agent, remote := landBehindBoundary(t)
			agent.CommitFile("later", nil)
			pull := exec.CommandContext(t.Context(), program, "-c", "user.name=Test", "-c", "user.email=test@example.com", "pull", "--rebase")
			pull.Dir, pull.Env = agent.Directory, []string{"PATH=" + os.Getenv("PATH"), "GIT_CONFIG_NOSYSTEM=1"}
			output, err := pull.CombinedOutput()
			require.NoError(t, err, "%s", output)
			require.NotContains(t, string(output), "error:")
			agent.RunGit("push", "origin", "HEAD:refs/land/main")
			require.Equal(t, "later\nolder", testcluster.CloneWorkTree(t, remote).RunGit("ls-files", "later", "older", "reverted"))
		})
	}
}

// These are the commands of docs/merging.md.
func TestFetch_shallowCloneStaysShallowIfItFetchesWithADepthAfterLanding(t *testing.T) {
	t.Parallel()
	agent, _ := landBehindBoundary(t)
	for _, path := range []string{"later", "latest"} {
		agent.CommitFile(path, nil)
		agent.RunGit("push", "origin", "HEAD:refs/land/main")
		agent.RunGit("fetch", "--depth", "1")
		agent.RunGit("reset", "--keep", "origin/main")
		require.Equal(t, 1, countCommits(t, agent, "HEAD"))
	}
	require.Equal(t, "later\nlatest\nolder", agent.RunGit("ls-files", "later", "latest", "older", "reverted"))
}

func TestFetch_withoutADepthTruncatesNoOtherBranch(t *testing.T) {
	t.Parallel()
	const name = "team/app"
	node, upstream := startLongHistory(t, name)
	remote := node.GetRemote(name)
	older := testcluster.CloneWorkTree(t, remote, "--depth=1")
	upstream.AddCommits(3, 1, 20)
	upstream.RunGit("push", remote, "main:refs/heads/release")
	upstream.AddCommits(3, 1, 20)
	upstream.RunGit("push", remote, "main")
	client := testcluster.CloneWorkTree(t, remote, "--depth=1")
	client.RunGit("fetch", "origin", "release:release")
	for index := range 20 { // The first round of haves then lacks the branch.
		client.CommitFile("local", []byte{byte(index)})
	}
	expectedCount := countCommits(t, client, "release")
	older.CommitFile("older", nil)
	older.RunGit("push", "origin", "HEAD:refs/land/main")
	client.RunGit("fetch")
	require.Equal(t, expectedCount, countCommits(t, client, "release"))
}

func TestFetch_knownIssueLeavesGoGitWithoutAParent(t *testing.T) {
	t.Parallel()
	const name = "team/app"
	node, upstream := startLongHistory(t, name)
	older := testcluster.CloneWorkTree(t, node.GetRemote(name), "--depth=1")
	upstream.AddCommits(3, 1, 20)
	upstream.RunGit("push", node.GetRemote(name), "main")
	client := gitClient{testcluster.NewEmptyDirectory(t), "go-git", findClientInstallation(t)}
	client.runOperation(t, "shallow-clone", node.GetRemote(name))
	older.CommitFile("older", nil)
	older.RunGit("push", "origin", "HEAD:refs/land/main")
	client.runOperation(t, "fetch", node.GetRemote(name))
	knownbug.ExpectFailure(t, "a shallow go-git clone gets a commit without its parent", func(t require.TestingT) {
		_, err := client.TryGit("fsck", "--full")
		require.NoError(t, err)
	})
}
