package test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/bench/stockgit"
	"gitfleet/test/testcluster"
)

// editBranches runs a command of git update-ref on count branches.
func editBranches(t *testing.T, source *testcluster.WorkTree, commandFormat string, count int) {
	var commands strings.Builder
	for index := range count {
		fmt.Fprintf(&commands, commandFormat+"\n", fmt.Sprint("refs/heads/", strings.Repeat("agent-", 30), index))
	}
	_, err := stockgit.Run(source.Directory, strings.NewReader(commands.String()), "update-ref", "--stdin")
	require.NoError(t, err)
}

func TestLongRefList(t *testing.T) {
	t.Parallel()
	const branchCount = 1000
	cluster := testcluster.Start(t, testcluster.Options{})
	node, source := cluster.Nodes[0], testcluster.NewWorkTree(t)
	source.CommitFile("a", nil)
	source.RunGit("tag", "--message=Version 1", "v1")
	editBranches(t, source, "create %s HEAD", branchCount)
	source.RunGit("push", "--mirror", node.GetRemote(node.CreateRepository("long/parent").Name))
	node.ForkRepository("long/parent", "long/fork")
	pushAndCompare := func() {
		t.Helper()
		source.RunGit("push", "--mirror", node.GetRemote("long/fork"))
		for _, version := range []string{"protocol.version=0", "protocol.version=2"} {
			expected := source.RunGit("-c", version, "ls-remote", "--symref", ".")
			for _, gateway := range cluster.Nodes {
				require.Equal(t, expected, source.RunGit("-c", version, "ls-remote", "--symref", gateway.GetRemote("long/fork")))
			}
		}
	}
	pushAndCompare()

	const peerBytesMetric = "gitfleet_transport_peer_written_bytes_total"
	source.CommitFile("b", nil)
	editBranches(t, source, "update %s HEAD", 4)
	editBranches(t, source, "delete %s", 2)
	peerBytes := cluster.SumMetric(peerBytesMetric)
	pushAndCompare()
	peerBytes = cluster.SumMetric(peerBytesMetric) - peerBytes
	require.Less(t, int(peerBytes), 2*len(source.RunGit("ls-remote", ".")), "the owner relayed the list for each of at least four requests")

	editBranches(t, source, "update %s HEAD", branchCount/2)
	pushAndCompare()
	editBranches(t, source, "delete %s", branchCount-10)
	pushAndCompare()

	for _, clientName := range clientNames {
		t.Run(clientName, func(t *testing.T) {
			t.Parallel()
			client := gitClient{testcluster.NewEmptyDirectory(t), clientName, findClientInstallation(t)}
			remote := node.GetRemote(node.ForkRepository("long/parent", "long/"+clientName).Name)
			client.runOperation(t, "clone", remote)
			pushed := client.CommitFile("c", nil)
			client.runOperation(t, "push", remote)
			require.Contains(t, client.RunGit("ls-remote", remote, "main"), pushed)
		})
	}
}
