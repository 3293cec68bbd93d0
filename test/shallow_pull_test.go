package test

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/object"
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

func TestFetch_shallowCloneStaysShallowAfterTheLandingOfAnOlderClone(t *testing.T) {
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
		if client.name == "system-git" || client.name == "newest-git" {
			require.Equal(t, 6, countCommits(t, client.WorkTree, "origin/main"), client.name)
		}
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
		require.Less(t, countCommits(t, agent, "HEAD"), shallowPullHistoryLength/2)
		agent.RunGit("fetch", "--unshallow")
		agent.RunGit("fsck", "--full")
		require.Equal(t, countCommits(t, complete, "HEAD"), countCommits(t, agent, "HEAD"))
	}
}
