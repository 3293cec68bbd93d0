package largepush

import (
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/housekeeping"
	"gitfleet/internal/model"
	"gitfleet/internal/storage/filetest"
	"gitfleet/internal/support/knownbug"
	"gitfleet/test/testcluster"
)

// waitForDatabases returns the replicas' database files of the repository with id, once the size of each passes isExpected.
func waitForDatabases(t *testing.T, cluster *testcluster.Cluster, id string, isExpected func(size int64) bool) (paths []string) {
	testcluster.WaitUntil(t, func() error {
		var sizes []int64
		paths = nil
		for _, node := range cluster.Nodes {
			for path, size := range node.ListFiles("repos") {
				if strings.HasSuffix(path, id+".db") {
					if sizes = append(sizes, size); isExpected(size) {
						paths = append(paths, path)
					}
				}
			}
		}
		if len(paths) < 3 {
			return fmt.Errorf("the databases have the unexpected sizes %v", sizes)
		}
		return nil
	})
	return paths
}

func waitForCompaction(t *testing.T, cluster *testcluster.Cluster) {
	testcluster.WaitUntil(t, func() error {
		if cluster.SumMetric(`gitfleet_shard_compactions_total{result="ok"}`) == 0 {
			return fmt.Errorf("repository %s was not compacted", repositoryName)
		}
		return nil
	})
}

func readCheckpointCounts(cluster *testcluster.Cluster) (counts []float64) {
	for _, node := range cluster.Nodes {
		counts = append(counts, node.ReadMetric(`gitfleet_shard_checkpoints_total{result="ok"}`))
	}
	return counts
}

// waitForCheckpoints waits until three nodes have finished more checkpoints than previousCounts has.
func waitForCheckpoints(t *testing.T, cluster *testcluster.Cluster, previousCounts []float64) {
	testcluster.WaitUntil(t, func() error {
		nodeCount := 0
		for index, count := range readCheckpointCounts(cluster) {
			if count > previousCounts[index] {
				nodeCount++
			}
		}
		if nodeCount < 3 {
			return fmt.Errorf("%d nodes have finished a checkpoint, expected 3", nodeCount)
		}
		return nil
	})
}

// The cluster has enough nodes without a replica for those to read through cache peers.
func TestSessionWithMidSizedPushes_livesInItsDatabase(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{NodeCount: 6, ShardCount: 1})
	cluster.WaitUntilBalanced()
	created := cluster.Nodes[0].CreateRepository(repositoryName)
	source, pushedBytes := testcluster.NewWorkTree(t), int64(0)
	sizes := []int{300 << 10, model.MaxRowPackBytes - 1000, 100}
	for range 36 { // These start a compaction.
		sizes = append(sizes, 60<<10)
	}
	for index, size := range sizes {
		source.CommitFile(fmt.Sprint(index), testcluster.GenerateBytes(uint64(index), size))
		source.RunGit("push", cluster.Nodes[index%len(cluster.Nodes)].GetRemote(repositoryName), "main")
		pushedBytes += int64(size)
	}
	waitForCompaction(t, cluster)
	checkpointCounts := readCheckpointCounts(cluster)
	cluster.Nodes[0].Call(http.MethodPost, "/v1/repos/"+repositoryName+"/forks", api.ForkRequest{Name: "team/fork"}, nil)
	expected := source.RunGit("for-each-ref")
	requireClones := func(nodes ...*testcluster.Node) {
		for index, node := range nodes {
			require.Equal(t, expected, cloneAndListRefs(t, node, []string{repositoryName, "team/fork"}[index%2]))
		}
	}
	requireClones(cluster.Nodes...)
	require.Zero(t, cluster.SumMetric("gitfleet_worker_exclusive_calls_total"))
	paths := waitForDatabases(t, cluster, created.ID, func(size int64) bool { return size > pushedBytes })
	// A checkpoint writes the database before the catalog. A replica that is killed in between reads only its log.
	waitForCheckpoints(t, cluster, checkpointCounts)
	waitForStoredBytes(t, cluster, 0, 0)

	// The restart empties the caches. Two of the three copies of the last chunks are damaged.
	cluster.KillAll()
	for _, path := range paths[:2] {
		info, err := os.Stat(path)
		require.NoError(t, err)
		for offset := info.Size() / 2; offset < info.Size()-50_000; offset += 50_000 {
			filetest.FlipBit(t, path, offset)
		}
	}
	cluster.StartAll()
	cluster.WaitUntilBalanced()
	requireClones(cluster.Nodes...)
	require.NotZero(t, cluster.SumMetric(`gitfleet_shard_database_repairs_total{result="ok"}`))
}

func TestPush_aboveTheRowLimitIsStoredAsRows(t *testing.T) {
	t.Parallel()
	node, source := testcluster.Start(t, testcluster.Options{NodeCount: 1, ShardCount: 1}).Nodes[0], testcluster.NewWorkTree(t)
	remote := node.GetRemote(node.CreateRepository(repositoryName).Name)
	pushAndSumFileBytes := func(size int) (fileBytes int64) {
		source.CommitFile("file", testcluster.GenerateBytes(uint64(size), size))
		source.RunGit("push", remote, "main")
		for _, fileSize := range node.ListFiles("blobs") {
			fileBytes += fileSize
		}
		return fileBytes
	}
	require.Zero(t, pushAndSumFileBytes(model.MaxRowPackBytes/2))
	fileBytes := pushAndSumFileBytes(2 * model.MaxRowPackBytes)
	knownbug.ExpectFailure(t, "packs above 1 MiB are files instead of chunked rows", func(t require.TestingT) { require.Zero(t, fileBytes) })
}

func TestDatabase_shrinksOnceItsPinsAreGone(t *testing.T) {
	t.Parallel()
	const bytesPerFork, forkCount = 1000 << 10, 34
	cluster := testcluster.Start(t, testcluster.Options{ShardCount: 1})
	node := cluster.Nodes[0]
	created, source := node.CreateRepository(repositoryName), testcluster.NewWorkTree(t)
	var pushCount uint64
	pushFile := func(size int) {
		pushCount++
		source.CommitFile("file", testcluster.GenerateBytes(pushCount, size))
		source.RunGit("push", node.GetRemote(repositoryName), "main")
	}
	for index := range forkCount {
		partCount := 1
		if index >= 8 {
			partCount = 4 // From this size of the repository, a larger pack would be a file.
		}
		for range partCount {
			pushFile(bytesPerFork / partCount)
		}
		node.ForkRepository(repositoryName, fmt.Sprint("team/fork-", index))
	}
	// The large pushes have started a compaction into a file, and the small ones make it an old version.
	waitForCompaction(t, cluster)
	waitForStoredBytes(t, cluster, bytesPerFork, 2*forkCount*bytesPerFork)
	for range 2 * housekeeping.RecentVersionCount {
		pushFile(10)
	}
	waitForDatabases(t, cluster, created.ID, func(size int64) bool { return size > forkCount*bytesPerFork })
	require.NotEmpty(t, cloneAndListRefs(t, node, "team/fork-5"))
	for index := range forkCount {
		node.DeleteRepository(fmt.Sprint("team/fork-", index))
	}
	waitForDatabases(t, cluster, created.ID, func(size int64) bool { return size < 3*bytesPerFork })
	require.Equal(t, source.RunGit("for-each-ref"), cloneAndListRefs(t, node, repositoryName))
}

func TestSessionThatForksToCheckpoint_storesMidSizedPushesAsFiles(t *testing.T) {
	t.Parallel()
	const pushBytes, rowPushCount, filePushCount = 1000 << 10, 9, 3
	cluster := testcluster.Start(t, testcluster.Options{ShardCount: 1})
	node, source := cluster.Nodes[0], testcluster.NewWorkTree(t)
	node.CreateRepository(repositoryName)
	var checkpoint string
	for index := range rowPushCount + filePushCount {
		source.CommitFile("file", testcluster.GenerateBytes(uint64(index), pushBytes))
		source.RunGit("push", cluster.Nodes[index%len(cluster.Nodes)].GetRemote(repositoryName), "main")
		checkpoint = fmt.Sprint("team/checkpoint-", index)
		node.ForkRepository(repositoryName, checkpoint)
	}
	waitForStoredBytes(t, cluster, filePushCount*pushBytes, (filePushCount+1)*pushBytes)
	require.Equal(t, source.RunGit("for-each-ref"), cloneAndListRefs(t, node, checkpoint))
}
