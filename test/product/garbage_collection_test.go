package product

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/test/testcluster"
)

func pruneNow(node *testcluster.Node, name string) (result api.GarbageCollection) {
	node.Call(http.MethodPost, "/v1/repos/"+name+"/gc", api.GarbageCollectionRequest{Prune: api.PruneNow}, &result)
	return result
}

// isCommitReadable also requires Git and REST to agree.
func isCommitReadable(t *testing.T, node *testcluster.Node, name, id string) bool {
	t.Helper()
	_, err := testcluster.NewWorkTree(t).TryGit("fetch", node.GetRemote(name), id)
	expected := map[bool]int{true: http.StatusOK, false: http.StatusNotFound}[err == nil]
	require.Equal(t, expected, node.Send(http.MethodGet, "/v1/repos/"+name+"/commits/"+id, nil).StatusCode, "the fetch gave %v", err)
	return err == nil
}

func requireIntactClone(t *testing.T, node *testcluster.Node, name string, source *testcluster.WorkTree) {
	t.Helper()
	clone := testcluster.CloneWorkTree(t, node.GetRemote(name), "--mirror")
	require.Empty(t, clone.RunGit("fsck", "--strict", "--unreachable"))
	require.Equal(t, source.RunGit("rev-parse", "main"), clone.RunGit("rev-parse", "main"))
}

func sumStoredBytes(node *testcluster.Node) (total int64) {
	for _, size := range node.ListFiles("repos", "blobs") {
		total += size
	}
	return total
}

func waitForStoredBytes(t *testing.T, cluster *testcluster.Cluster, maxBytes int64) {
	t.Helper()
	testcluster.WaitUntil(t, func() error {
		for _, node := range cluster.Nodes {
			if total := sumStoredBytes(node); total > maxBytes {
				return fmt.Errorf("node %s stores %d bytes, expected at most %d", node.ID, total, maxBytes)
			}
		}
		return nil
	})
}

// searchDisks fails if a file in one of directories of any node has secret.
func searchDisks(cluster *testcluster.Cluster, secret []byte, directories ...string) error {
	for _, node := range cluster.Nodes {
		for path := range node.ListFiles(directories...) {
			content, _ := os.ReadFile(path) // The node may have removed the file.
			if bytes.Contains(content, secret) {
				return fmt.Errorf("%s has the secret", path)
			}
		}
	}
	return nil
}

func TestGC_erasesCachesAndLogsOfBusyNodes(t *testing.T) {
	t.Parallel()
	const name = "team/leaked"
	cluster := testcluster.Start(t, testcluster.Options{NodeCount: 4, ShardCount: 2})
	node, source := cluster.Nodes[0], testcluster.NewWorkTree(t)
	source.RunGit("config", "core.compression", "0")
	node.CreateRepository(name)
	base, secret := source.CommitFile("file", []byte("base")), testcluster.GenerateBytes(1, 32)
	for _, size := range []int{0, 200 << 10, 2 << 20} {
		source.CommitFile(fmt.Sprint("secret-", size), append(testcluster.GenerateBytes(uint64(size), size), secret...))
		source.RunGit("push", node.GetRemote(name), "main")
	}
	for _, gateway := range cluster.Nodes {
		testcluster.CloneWorkTree(t, gateway.GetRemote(name), "--depth=1")
	}
	source.RunGit("push", "--force", node.GetRemote(name), base+":main")
	require.Error(t, searchDisks(cluster, secret, "cache"))
	require.Zero(t, pruneNow(node, name).RetainingForks)

	var writeCount int
	ticks := time.Tick(time.Second)
	testcluster.WaitUntil(t, func() error {
		<-ticks
		writeCount++
		node.CreateRepository(fmt.Sprint("team/busy-", writeCount)) // An idle node would empty its log anyway.
		return searchDisks(cluster, secret, "repos", "blobs", "log", "catalog", "cache")
	})
}

func TestGC_countsAndReducesForSeveralDescendants(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ShardCount: 4})
	node, source := cluster.Nodes[0], testcluster.NewWorkTree(t)
	source.CommitFile("file", testcluster.GenerateBytes(1, 10_000))
	source.RunGit("checkout", "-b", "junk")
	source.CommitFile("junk", testcluster.GenerateBytes(2, 900_000))
	createParent := func(name string) {
		node.CreateRepository(name)
		source.RunGit("push", node.GetRemote(name), "main", "junk")
	}
	forkBranch := func(parent, name, branch string) {
		node.Call(http.MethodPost, "/v1/repos/"+parent+"/forks", api.ForkRequest{Name: name, Ref: branch}, nil)
	}
	waitForDeletedAncestors := func(namespace string, expectedCount int) {
		testcluster.WaitUntil(t, func() error {
			var usage api.NamespaceUsage
			node.Call(http.MethodGet, "/v1/namespaces/"+namespace, nil, &usage)
			if int(usage.DeletedAncestors.RepoCount) != expectedCount {
				return fmt.Errorf("namespace %s has %d deleted ancestors, expected %d", namespace, usage.DeletedAncestors.RepoCount, expectedCount)
			}
			return nil
		})
	}

	createParent("counted/parent")
	node.ForkRepository("counted/parent", "counted/a")
	// Without a layer of its own, its forks would release it within a second of its deletion.
	source.RunGit("push", node.GetRemote("counted/a"), "main:own")
	for _, pair := range [][2]string{{"parent", "b"}, {"a", "c"}, {"a", "d"}, {"d", "e"}} {
		node.ForkRepository("counted/"+pair[0], "counted/"+pair[1])
	}
	source.RunGit("push", node.GetRemote("counted/parent"), ":junk")
	require.Equal(t, 5, pruneNow(node, "counted/parent").RetainingForks)
	node.ForkRepository("counted/parent", "counted/later")
	node.ForkRepository("counted/later", "counted/latest")
	node.DeleteRepository("counted/a")
	waitForDeletedAncestors("counted", 1)
	require.Equal(t, 4, pruneNow(node, "counted/parent").RetainingForks)

	// Twenty copies of main are smaller than the parent. One fork needs nearly all of it until that is deleted.
	createParent("many/parent")
	forkBranch("many/parent", "many/large", "junk")
	for index := range 20 {
		forkBranch("many/parent", fmt.Sprint("many/fork-", index), "main")
	}
	node.DeleteRepository("many/parent")
	waitForDeletedAncestors("many", 1)
	var unchanged api.GarbageCollection
	node.Call(http.MethodPost, "/v1/repos/many/large/gc", nil, &unchanged)
	require.Zero(t, unchanged.SizeBytes)
	node.DeleteRepository("many/large")
	waitForDeletedAncestors("many", 0)
	requireIntactClone(t, node, "many/fork-7", source)

	// The parent is freed when the last fork that inherits it through a live repository is gone.
	createParent("nested/parent")
	forkBranch("nested/parent", "nested/child", "main")
	node.ForkRepository("nested/child", "nested/grandchild")
	node.DeleteRepository("nested/parent")
	waitForDeletedAncestors("nested", 1)
	require.NotZero(t, pruneNow(node, "nested/child").SizeBytes)
	requireIntactClone(t, node, "nested/grandchild", source)
	node.DeleteRepository("nested/grandchild")
	waitForDeletedAncestors("nested", 0)
	requireIntactClone(t, node, "nested/child", source)
}

func TestGC_removesSecretsOfEverySizeFromRepositoryAndDisks(t *testing.T) {
	t.Parallel()
	const name = "team/leaked"
	cluster := testcluster.Start(t, testcluster.Options{ShardCount: 2})
	node, source := cluster.Nodes[0], testcluster.NewWorkTree(t)
	source.RunGit("config", "core.compression", "0")
	node.CreateRepository(name)
	push := func() { source.RunGit("push", "--force", node.GetRemote(name), "main") }
	base := source.CommitFile("file", []byte("base"))
	push()
	node.ForkRepository(name, "team/before")
	secret := testcluster.GenerateBytes(1, 32)
	var mistakes []string
	for _, size := range []int{0, 200 << 10, 2 << 20} {
		mistakes = append(mistakes, source.CommitFile(fmt.Sprint("secret-", size), append(testcluster.GenerateBytes(uint64(size), size), secret...)))
		push()
	}
	node.ForkRepository(name, "team/holder")
	source.RunGit("reset", "--hard", base)
	source.CommitFile("file", []byte("replacement"))
	push()

	var unchanged api.GarbageCollection
	node.Call(http.MethodPost, "/v1/repos/"+name+"/gc", nil, &unchanged)
	require.Zero(t, unchanged.RemovedObjects)
	require.True(t, isCommitReadable(t, node, name, mistakes[0]))
	require.Equal(t, http.StatusBadRequest, node.Send(http.MethodPost, "/v1/repos/"+name+"/gc", `{"prune": "yesterday"}`).StatusCode)

	result := pruneNow(node, name)
	require.EqualValues(t, 3*len(mistakes), result.RemovedObjects)
	require.Greater(t, result.RemovedBytes, int64(2<<20))
	require.Less(t, result.SizeBytes, int64(2000))
	require.Equal(t, 1, result.RetainingForks)
	node.ForkRepository(name, "team/after")
	for index, id := range mistakes {
		require.False(t, isCommitReadable(t, cluster.Nodes[index], name, id))
		require.False(t, isCommitReadable(t, cluster.Nodes[index], "team/after", id))
		require.True(t, isCommitReadable(t, cluster.Nodes[index], "team/holder", id))
	}
	require.Equal(t, api.GarbageCollection{SizeBytes: result.SizeBytes, RetainingForks: 1, RetainingForkNames: []string{"team/holder"}}, pruneNow(node, name))

	node.DeleteRepository("team/holder")
	testcluster.WaitUntil(t, func() error { return searchDisks(cluster, secret, "repos", "blobs", "log", "catalog") })
	require.Zero(t, pruneNow(node, name).RetainingForks)
	requireIntactClone(t, node, "team/after", source)

	// The advertisement must not claim a former tip, or git would omit its objects.
	source.RunGit("reset", "--hard", mistakes[2])
	source.CommitFile("file", []byte("again"))
	push()
	requireIntactClone(t, node, name, source)
}

func TestGC_hidesInheritedObjectsWithoutCopyingTheBaseline(t *testing.T) {
	t.Parallel()
	node, source := testcluster.Start(t, testcluster.Options{ShardCount: 2}).Nodes[0], testcluster.NewWorkTree(t)
	node.CreateRepository("team/baseline")
	base := source.CommitFile("large", testcluster.GenerateBytes(1, 2<<20))
	source.RunGit("tag", "--annotate", "--message=Release", "v1")
	mistake := source.CommitFile("secret", []byte("secret"))
	source.RunGit("push", "--tags", node.GetRemote("team/baseline"), "main")
	node.ForkRepository("team/baseline", "team/fork")
	require.Zero(t, pruneNow(node, "team/fork"))
	source.RunGit("reset", "--hard", base)
	source.CommitFile("file", []byte("replacement"))
	source.RunGit("push", "--force", node.GetRemote("team/fork"), "main")

	require.Less(t, pruneNow(node, "team/fork").SizeBytes, int64(2000))
	require.False(t, isCommitReadable(t, node, "team/fork", mistake))
	require.True(t, isCommitReadable(t, node, "team/baseline", mistake))
	requireIntactClone(t, node, "team/fork", source)
	require.Contains(t, source.RunGit("ls-remote", node.GetRemote("team/fork")), "refs/tags/v1^{}")
}

func TestGC_collectsByItselfAfterTheRetention(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ShardCount: 2, NodeFlags: []string{"--unreachable-retention=1s"}})
	node, source := cluster.Nodes[0], testcluster.NewWorkTree(t)
	source.CommitFile("file", []byte("base"))
	source.RunGit("checkout", "-b", "junk")
	junk := source.CommitFile("junk", testcluster.GenerateBytes(1, 2<<20))
	for _, name := range []string{"team/live", "team/deleted"} {
		node.CreateRepository(name)
		source.RunGit("push", node.GetRemote(name), "main", "junk")
	}
	source.RunGit("push", node.GetRemote("team/live"), ":junk")
	node.Call(http.MethodPost, "/v1/repos/team/deleted/forks", api.ForkRequest{Name: "team/fork", Ref: "main"}, nil)
	node.DeleteRepository("team/deleted")

	waitForStoredBytes(t, cluster, 1<<20)
	for _, name := range []string{"team/live", "team/fork"} {
		require.False(t, isCommitReadable(t, node, name, junk))
		requireIntactClone(t, node, name, source)
	}
}

func TestGC_chainThatForksAndDeletesUsesBoundedDisk(t *testing.T) {
	t.Parallel()
	// With a restore window, the parent of the newest fork is not finally deleted when that is forked.
	const stepCount, fileBytes = 60, 200 << 10
	cluster := testcluster.Start(t, testcluster.Options{ShardCount: 4, NodeFlags: []string{"--restore-window=1s", "--unreachable-retention=1s"}})
	node, source := cluster.Nodes[0], testcluster.NewWorkTree(t)
	name, base := node.CreateRepository("team/step").Name, source.CommitFile("file", []byte("base"))
	for step := range stepCount {
		source.RunGit("reset", "--hard", base)
		source.CommitFile("output", testcluster.GenerateBytes(uint64(step), fileBytes))
		source.RunGit("push", "--force", node.GetRemote(name), "main")
		request := api.ForkRequest{Name: fmt.Sprint("team/step-", step), Ref: []string{"", "main"}[step/20%2]}
		node.Call(http.MethodPost, "/v1/repos/"+name+"/forks", request, nil)
		node.DeleteRepository(name)
		name = request.Name
	}
	testcluster.WaitUntil(t, func() error {
		if count := cluster.SumMetric(`gitfleet_shard_collections_total{result="ok"}`); count < stepCount-2 {
			return fmt.Errorf("%.0f of %d deleted ancestors have been freed", count, stepCount)
		}
		return nil
	})
	waitForStoredBytes(t, cluster, 10*fileBytes)
	cluster.KillAll() // This empties the caches.
	cluster.StartAll()
	requireIntactClone(t, node, name, source)
}
