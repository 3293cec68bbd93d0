package operations

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/test/testcluster"
)

func TestInit_requestsSucceedWhileLeadershipsMove(t *testing.T) {
	t.Parallel()
	tree := testcluster.NewWorkTree(t)
	tip := tree.CommitFile("file", nil)
	c := testcluster.Start(t, testcluster.Options{NodeCount: 4, ShardCount: 32, SkipsBalancing: true})
	for index := 0; index < len(c.Nodes) || !c.Nodes[0].GetStatus().Recovery.Balanced; index++ {
		writer, reader := c.Nodes[index%len(c.Nodes)], c.Nodes[(index+1)%len(c.Nodes)]
		name := writer.CreateRepository(fmt.Sprint("team/app-", index)).Name
		for _, refspec := range []string{"main:topic", ":topic", "main:topic"} {
			tree.RunGit("push", writer.GetRemote(name), refspec)
		}
		fork := reader.ForkRepository(name, name+"-fork")
		require.Contains(t, tree.RunGit("ls-remote", writer.GetRemote(fork.Name)), tip)
	}
}
