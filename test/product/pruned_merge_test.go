package product

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/test/testcluster"
)

// team/middle shares later layers of its parent, and then prunes what they added.
func TestPrune_namesOnlyTheForksThatHaveAMergedObject(t *testing.T) {
	f := startFixtureWithOptions(t, testcluster.Options{NodeCount: 1, ShardCount: 2})
	node, tree := f.Nodes[0], testcluster.NewWorkTree(t)
	node.CreateRepository("team/base")
	start := tree.CommitFile("README", nil)
	tree.RunGit("push", node.GetRemote("team/base"), "main")
	node.ForkRepository("team/base", "team/middle")
	node.ForkRepository("team/middle", "team/unwritten")
	tree.RunGit("push", node.GetRemote("team/middle"), "main:topic")
	tree.RunGit("push", node.GetRemote("team/middle"), "main:deleted")
	tree.RunGit("push", node.GetRemote("team/middle"), ":deleted") // Only a garbage mark pins this version.
	for index := range 20 {
		node.Call(http.MethodPut, fmt.Sprint("/v1/repos/team/middle/refs/tags/v", index), api.RefRequest{Target: start}, nil)
		node.ForkRepository("team/middle", fmt.Sprint("team/older-", index))
	}

	// The secret is at first an own object of team/middle, of which its parent then gets a copy.
	tree.CommitFile("secret", []byte("password"))
	tree.RunGit("push", node.GetRemote("team/middle"), "main")
	node.ForkRepository("team/middle", "team/before-merge")
	tree.CommitFile("filler", testcluster.GenerateBytes(1, 100<<10))
	tree.RunGit("push", node.GetRemote("team/base"), "main")
	merge := api.MergeRequest{SourceRepo: "team/base", SourceRef: "main", Strategy: api.StrategyFastForward}
	node.Call(http.MethodPost, "/v1/repos/team/middle/merges", merge, nil)
	node.ForkRepository("team/middle", "team/after-merge")

	tree.RunGit("push", "--force", node.GetRemote("team/middle"), start+":refs/heads/main")
	var result api.GarbageCollection
	node.Call(http.MethodPost, "/v1/repos/team/middle/gc", api.GarbageCollectionRequest{Prune: api.PruneNow}, &result)
	require.Equal(t, []string{"team/after-merge", "team/before-merge"}, result.RetainingForkNames)
}
