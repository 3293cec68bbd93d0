package product

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/git/gittest"
	"gitfleet/internal/worker/actorapi"
	"gitfleet/test/testcluster"
)

func waitForDeletedAncestors(t *testing.T, node *testcluster.Node, namespace string, maxCount int) {
	t.Helper()
	testcluster.WaitUntil(t, func() error {
		var usage api.NamespaceUsage
		node.Call(http.MethodGet, "/v1/namespaces/"+namespace, nil, &usage)
		if int(usage.DeletedAncestors.RepoCount) > maxCount {
			return fmt.Errorf("namespace %s has %d deleted ancestors, expected at most %d", namespace, usage.DeletedAncestors.RepoCount, maxCount)
		}
		return nil
	})
}

func TestGC_freesADeletedAncestorInEveryOrderOfEvents(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{NodeCount: 1, ShardCount: 2, NodeFlags: []string{"--unreachable-retention=1s", "--restore-window=1h"}})
	node, source := cluster.Nodes[0], testcluster.NewWorkTree(t)
	source.CommitFile("file", []byte("base"))
	source.RunGit("checkout", "-b", "junk")
	source.CommitFile("junk", testcluster.GenerateBytes(1, 1<<20))
	createFork := func(namespace, ref string) string {
		source.RunGit("push", node.GetRemote(node.CreateRepository(namespace+"/parent").Name), "main", "junk")
		node.Call(http.MethodPost, "/v1/repos/"+namespace+"/parent/forks", api.ForkRequest{Name: namespace + "/fork", Ref: ref}, nil)
		return namespace + "/fork"
	}

	// The fork's periodic collection precedes the purge.
	source.RunGit("push", node.GetRemote(createFork("collected", "")), ":junk")
	testcluster.WaitUntil(t, func() error {
		if cluster.SumMetric(`gitfleet_shard_garbage_collections_total{result="ok"}`) == 0 {
			return fmt.Errorf("no collection has run")
		}
		return nil
	})
	node.Call(http.MethodDelete, "/v1/repos/collected/parent?purge=true", nil, nil)

	// The fork is in its restore window during the review. A sibling that is reviewed with it shows when that has happened.
	node.Call(http.MethodDelete, "/v1/repos/"+createFork("restored", "main"), nil, nil)
	node.Call(http.MethodPost, "/v1/repos/restored/parent/forks", api.ForkRequest{Name: "restored/sibling", Ref: "main"}, nil)
	node.Call(http.MethodDelete, "/v1/repos/restored/parent?purge=true", nil, nil)

	// The fork is never written, and its parent had garbage.
	source.RunGit("push", node.GetRemote(node.CreateRepository("unwritten/parent").Name), "main", "junk")
	source.RunGit("push", node.GetRemote("unwritten/parent"), ":junk")
	node.ForkRepository("unwritten/parent", "unwritten/fork")
	node.Call(http.MethodDelete, "/v1/repos/unwritten/parent?purge=true", nil, nil)

	waitForDeletedAncestors(t, node, "collected", 0)
	waitForDeletedAncestors(t, node, "unwritten", 0)
	testcluster.WaitUntil(t, func() error {
		var sibling api.Repository
		if node.Call(http.MethodGet, "/v1/repos/restored/sibling", nil, &sibling); sibling.InheritedBytes > 0 {
			return fmt.Errorf("restored/sibling inherits %d bytes", sibling.InheritedBytes)
		}
		return nil
	})
	node.Call(http.MethodPost, "/v1/repos/restored/fork/restore", api.RestoreRequest{}, nil)
	waitForDeletedAncestors(t, node, "restored", 0)
	for _, namespace := range []string{"collected", "restored", "unwritten"} {
		requireIntactClone(t, node, namespace+"/fork", source)
	}
}

func TestGC_countsADescendantThatHasCopiedTheRemovedObjects(t *testing.T) {
	t.Parallel()
	node := testcluster.Start(t, testcluster.Options{NodeCount: 1, ShardCount: 2}).Nodes[0]
	branch := &modelBranch{node: node, repository: node.CreateRepository("team/baseline").Name, name: "main"}
	const stepCount = actorapi.MaxAncestors + 3
	for step := range stepCount {
		parent := branch.repository
		branch.pushContent(t, step, fmt.Append(nil, step))
		branch.repository = node.ForkRepository(parent, fmt.Sprint("team/step-", step)).Name
		if step > 1 {
			node.Call(http.MethodDelete, "/v1/repos/"+parent+"?purge=true", nil, nil)
		}
	}
	waitForDeletedAncestors(t, node, "team", 3)
	// A purged fork counts as one until the prune has made it release its pin. Two descendants cannot be mistaken for that.
	const descendantCount = 2
	node.ForkRepository(branch.repository, "team/second")
	secretID := branch.history[1]
	require.NoError(t, updateBranch(node, "team/step-0", "main", secretID, branch.history[0], new(gittest.PackBuilder)))
	testcluster.WaitUntil(t, func() error {
		result := pruneNow(node, "team/step-0")
		require.GreaterOrEqual(t, result.RetainingForks, descendantCount)
		require.LessOrEqual(t, result.RetainingForks, descendantCount+1)
		require.Empty(t, result.RetainingForkNames, "the descendants keep no version of team/step-0")
		if result.RetainingForks > descendantCount {
			return fmt.Errorf("retaining_forks is %d, expected %d", result.RetainingForks, descendantCount)
		}
		return nil
	})
	require.True(t, isCommitReadable(t, node, branch.repository, secretID.String()))
}
