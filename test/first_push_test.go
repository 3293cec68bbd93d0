package test

import (
	"fmt"
	"os/exec"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/git/gittest"
	"gitfleet/test/testcluster"
)

// firstPushSizes has one size for a pack in the log, and one for a spooled pack.
var firstPushSizes = []int{100, 2 << 20}

// tryNewestPush pushes with the newest git, because git 2.39 cannot choose among object formats.
func tryNewestPush(t *testing.T, source *testcluster.WorkTree, remote, refspec string) error {
	command := exec.CommandContext(t.Context(), findClientInstallation(t)+"/conda/bin/git", "-C", source.Directory, "push", remote, refspec)
	command.Env = gittest.BuildEnvironment()
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, output)
	}
	return nil
}

func requireClone(t *testing.T, node *testcluster.Node, name, expectedFormat, expectedBranch, expectedTip string) {
	t.Helper()
	var repository api.Repository
	node.Call("GET", "/v1/repos/"+name, nil, &repository)
	require.Equal(t, []string{expectedFormat, expectedBranch}, []string{repository.ObjectFormat, repository.DefaultBranch})
	clone := testcluster.CloneWorkTree(t, node.GetRemote(name))
	require.Equal(t, expectedTip, clone.RunGit("rev-parse", "HEAD"))
	clone.RunGit("fsck", "--full")
}

func TestFirstPush_choosesTheObjectFormat(t *testing.T) {
	t.Parallel()
	installation := findClientInstallation(t)
	cluster := testcluster.Start(t, testcluster.Options{})
	node := cluster.Nodes[0]
	for _, size := range firstPushSizes {
		t.Run(fmt.Sprint("fork/", size), func(t *testing.T) {
			parent := fmt.Sprint("first/parent", size)
			node.CreateWithDefaults(parent)
			for _, suffix := range []string{"-sha1", "-merged"} {
				node.ForkRepository(parent, parent+suffix)
			}
			testcluster.CloneWorkTree(t, node.GetRemote(parent)) // The actor now has version 0 in SHA-1.
			source, other := testcluster.NewWorkTree(t, "--object-format=sha256"), testcluster.NewWorkTree(t)
			tip, otherTip := source.CommitFile("a", testcluster.GenerateBytes(1, size)), other.CommitFile("a", nil)
			require.NoError(t, tryNewestPush(t, source, node.GetRemote(parent), "main:master"))
			require.Error(t, tryNewestPush(t, other, node.GetRemote(parent), "main"))
			requireClone(t, cluster.Nodes[1], parent, "sha256", "master", tip)

			other.RunGit("push", node.GetRemote(parent+"-sha1"), "main:trunk")
			requireClone(t, cluster.Nodes[1], parent+"-sha1", "sha1", "trunk", otherTip)
			node.Call("POST", "/v1/repos/"+parent+"-merged/merges", api.MergeRequest{SourceRepo: parent, SourceRef: "master", Strategy: api.StrategyFastForward}, nil)
			requireClone(t, cluster.Nodes[1], parent+"-merged", "sha256", "main", tip)
		})
		t.Run(fmt.Sprint("race/", size), func(t *testing.T) {
			formats := []string{"sha1", "sha256"}
			var sources [2]*testcluster.WorkTree
			var tips [2]string
			for index, format := range formats {
				sources[index] = testcluster.NewWorkTree(t, "--object-format="+format)
				tips[index] = sources[index].CommitFile("a", testcluster.GenerateBytes(1, size))
			}
			for round := range 4 {
				name := fmt.Sprint("first/race", size, "-", round)
				node.CreateWithDefaults(name)
				var pushErrors [2]error
				var pushes sync.WaitGroup
				for index, format := range formats {
					pushes.Go(func() {
						pushErrors[index] = tryNewestPush(t, sources[index], cluster.Nodes[index].GetRemote(name), "main:"+format)
					})
				}
				pushes.Wait()
				require.NotEqual(t, pushErrors[0] == nil, pushErrors[1] == nil, "%v", pushErrors)
				winner := map[bool]int{false: 1}[pushErrors[0] == nil]
				requireClone(t, cluster.Nodes[2], name, formats[winner], formats[winner], tips[winner])
			}
		})
	}
	t.Run("chosen", func(t *testing.T) {
		node.Call("POST", "/v1/repos", api.CreateRequest{Name: "first/chosen", ObjectFormat: "sha1"}, nil)
		source := testcluster.NewWorkTree(t, "--object-format=sha256")
		source.CommitFile("a", nil)
		require.ErrorContains(t, tryNewestPush(t, source, node.GetRemote("first/chosen"), "main"), "hash algorithm")
	})
	for _, clientName := range clientNames {
		t.Run(clientName, func(t *testing.T) {
			name, client := "first/"+clientName, gitClient{testcluster.NewEmptyDirectory(t), clientName, installation}
			node.CreateWithDefaults(name)
			if clientName == "go-git" { // It refuses to clone any empty repository.
				client.RunGit("clone", node.GetRemote(name), ".")
			} else {
				client.runOperation(t, "clone", node.GetRemote(name))
			}
			client.RunGit("symbolic-ref", "HEAD", "refs/heads/main")
			tip := client.CommitFile("a", nil)
			client.runOperation(t, "push", node.GetRemote(name))
			requireClone(t, cluster.Nodes[1], name, "sha1", "main", tip)
		})
	}
}
