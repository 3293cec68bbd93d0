package upgrade

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
	"gitfleet/internal/support/failpoint"
	"gitfleet/test/testcluster"
)

const verifiedFileSuffix = "GFBLOB\x00\x03"

// twinFiles has, for each of two repositories, the sorted paths of its extent files below a data
// directory: a pack, and an index unless that is inline. The sizes of the two lists are equal.
type twinFiles [2][]string

// writeTwins stores two repositories whose packs have equal sizes, and stops the cluster.
func writeTwins(d *dataSet) (twins twinFiles) {
	var earlierPaths []string
	for index := range twins {
		target := d.createRepository(fmt.Sprint("team-", index, "/app"), "sha1")
		target.RunGit("config", "core.compression", "0")
		target.CommitFile("data", testcluster.GenerateBytes(uint64(index+1), 2*largePushBytes))
		d.pushRefs(target)
		testcluster.WaitUntil(d.t, func() error {
			paths := listExtentFiles(d.node)
			for _, node := range d.cluster.Nodes {
				if actual := listExtentFiles(node); len(paths) == len(earlierPaths) || !slices.Equal(actual, paths) {
					return fmt.Errorf("node %s has the files %q, and node %s has %q", node.ID, actual, d.node.ID, paths)
				}
			}
			twins[index] = paths[len(earlierPaths):]
			return nil
		})
		earlierPaths = listExtentFiles(d.node)
	}
	d.cluster.KillAll()
	return twins
}

// listExtentFiles returns the files of the only shard in the order of their creation.
func listExtentFiles(node *testcluster.Node) (paths []string) {
	for path := range node.ListFiles("blobs/1") {
		paths = append(paths, filepath.Join("blobs/1", filepath.Base(path)))
	}
	// A name is the shard, the log index and a nonce whose last bits are combined with the ordinal.
	const stagePathLength = len("blobs/1/") + 2*(4+8)
	getSize := func(path string) int64 {
		info, err := os.Stat(filepath.Join(node.DataDirectory, path))
		if err != nil {
			return 0
		}
		return info.Size()
	}
	slices.SortFunc(paths, func(a, b string) int {
		if a[:stagePathLength] == b[:stagePathLength] {
			return int(getSize(b) - getSize(a))
		}
		return bytes.Compare([]byte(a), []byte(b))
	})
	return paths
}

// swap exchanges the files at the given indexes of the two lists.
func (f twinFiles) swap(t *testing.T, node *testcluster.Node, indexes ...int) {
	for _, index := range indexes {
		first, second := filepath.Join(node.DataDirectory, f[0][index]), filepath.Join(node.DataDirectory, f[1][index])
		contents := [2][]byte{readFile(t, first), readFile(t, second)}
		require.Len(t, contents[0], len(contents[1]))
		require.NoError(t, os.WriteFile(first, contents[1], 0o600))
		require.NoError(t, os.WriteFile(second, contents[0], 0o600))
	}
}

func readFile(t *testing.T, path string) []byte {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return content
}

// readContents returns the files of node, which have no extent id yet.
func (f twinFiles) readContents(t *testing.T, node *testcluster.Node) map[string][]byte {
	contents := map[string][]byte{}
	for _, path := range slices.Concat(f[0], f[1]) {
		contents[path] = readFile(t, filepath.Join(node.DataDirectory, path))
	}
	return contents
}

// countUnverified fails if a verified file differs from expected.
func countUnverified(d *dataSet, expected map[string][]byte) (count int) {
	for _, node := range d.cluster.Nodes {
		for path, content := range expected {
			if actual, _ := os.ReadFile(filepath.Join(node.DataDirectory, path)); bytes.HasSuffix(actual, []byte(verifiedFileSuffix)) {
				require.True(d.t, bytes.HasPrefix(actual, content), "node %s has verified a wrong %s", node.ID, path)
			} else {
				count++
			}
		}
	}
	return count
}

func requireRepair(d *dataSet, expected map[string][]byte) {
	testcluster.WaitUntil(d.t, func() error {
		if count := countUnverified(d, expected); count > 0 {
			return fmt.Errorf("%d files are unverified", count)
		}
		return nil
	})
	for _, node := range d.cluster.Nodes {
		d.verify(node)
	}
}

func TestMigration_repairsSwappedFilesDespiteKills(t *testing.T) {
	t.Parallel()
	const packFile, indexFile = 0, 1
	for name, testCase := range map[string]struct {
		release               string
		nodeCount, wrongCount int
		files                 []int
	}{
		"packs on one node":              {testcluster.Version3Release, 3, 1, []int{packFile}},
		"packs on every node":            {testcluster.Version3Release, 3, 3, []int{packFile}},
		"packs of a single node":         {testcluster.Version3Release, 1, 1, []int{packFile}},
		"indexes on two nodes":           {testcluster.Version1Release, 3, 2, []int{indexFile}},
		"indexes of a single node":       {testcluster.Version1Release, 1, 1, []int{indexFile}},
		"packs and indexes on two nodes": {testcluster.Version1Release, 3, 2, []int{packFile, indexFile}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := startRelease(t, testCase.release, testcluster.Options{NodeCount: testCase.nodeCount, ShardCount: 1})
			twins := writeTwins(d)
			expected := twins.readContents(t, d.node)
			for _, node := range d.cluster.Nodes[:testCase.wrongCount] {
				twins.swap(t, node, testCase.files...)
			}

			directory := t.TempDir()
			holdPath := filepath.Join(directory, string(failpoint.ExtentRewrite))
			require.NoError(t, os.WriteFile(holdPath, nil, 0o600))
			for _, node := range d.cluster.Nodes {
				node.Command = slices.Concat([]string{"env", failpoint.DirectoryVariable + "=" + directory, testcluster.GetExecutable(t)}, node.Command[1:])
			}
			for range 2 {
				d.cluster.StartAll()
				testcluster.WaitUntil(t, func() error { _, err := os.Stat(holdPath + failpoint.ReachedSuffix); return err })
				d.cluster.KillAll()
				require.NoError(t, os.Remove(holdPath+failpoint.ReachedSuffix))
			}
			require.NoError(t, os.Remove(holdPath))
			d.cluster.StartAll()
			testcluster.WaitUntil(t, func() error {
				if count := countUnverified(d, expected); count == len(expected)*len(d.cluster.Nodes) {
					return fmt.Errorf("all %d files are unverified", count)
				}
				return nil
			})
			d.restartWithExecutable("env")
			requireRepair(d, expected)
		})
	}
}

// Release 0.4 gives the right id to whatever a repair has copied.
func TestMigration_repairsAWrongCopyThatVersion4Identified(t *testing.T) {
	t.Parallel()
	d := startRelease(t, testcluster.Version3Release, testcluster.Options{ShardCount: 1})
	twins := writeTwins(d)
	expected := twins.readContents(t, d.node)
	for _, node := range d.cluster.Nodes[1:] {
		twins.swap(t, node, 0)
	}
	d.restartWithExecutable(testcluster.GetReleasedExecutable(t, testcluster.Version4Release), d.cluster.Nodes...)
	d.waitForVersion(model.ClusterVersion4)
	emptyNode(d.cluster, d.node)
	copied := readFile(t, filepath.Join(d.node.DataDirectory, twins[0][0]))
	require.True(t, bytes.HasPrefix(copied, expected[twins[1][0]]) && bytes.HasSuffix(copied, []byte("GFBLOB\x00\x02")))
	restartWithCurrentBinary(d)
	requireRepair(d, expected)
}

func TestMigration_verifiesNoPackAndIndexOfAnotherRepository(t *testing.T) {
	t.Parallel()
	d := startRelease(t, testcluster.Version1Release, testcluster.Options{NodeCount: 1, ShardCount: 1})
	twins := writeTwins(d)
	expected := twins.readContents(t, d.node)
	twins.swap(t, d.node, 0, 1)
	restartWithCurrentBinary(d)
	testcluster.WaitUntil(t, func() error {
		if log := readFile(t, d.node.LogPath); bytes.Count(log, []byte("names one of its commits")) < len(twins) {
			return fmt.Errorf("node %s has not reported both packs", d.node.ID)
		}
		return nil
	})
	require.Len(t, expected, countUnverified(d, expected))
}

func TestMigration_verifiesAPackThatOnlyAnAnnotatedTagReaches(t *testing.T) {
	t.Parallel()
	d := startRelease(t, testcluster.Version1Release, testcluster.Options{NodeCount: 1, ShardCount: 1})
	target := d.createRepository("team/app", "sha1")
	remote := d.node.GetRemote(target.Name)
	target.CommitFile("data", testcluster.GenerateBytes(1, 2*largePushBytes))
	target.RunGit("push", remote, "HEAD:refs/heads/release")
	target.RunGit("tag", "--annotate", "--message=release", "v1")
	target.RunGit("push", remote, "v1")
	target.RunGit("push", remote, ":release")
	require.Len(t, listExtentFiles(d.node), 2, "expected a pack and its index")
	restartWithCurrentBinary(d)
	d.waitForVerifiedFiles()
}

// waitForVerifiedFiles returns once the migration has verified every extent file.
func (d *dataSet) waitForVerifiedFiles() {
	testcluster.WaitUntil(d.t, func() error {
		for _, node := range d.cluster.Nodes {
			for path := range node.ListFiles("blobs") {
				if content, err := os.ReadFile(path); err == nil && !bytes.HasSuffix(content, []byte(verifiedFileSuffix)) {
					return fmt.Errorf("%s is unverified", path)
				}
			}
		}
		return nil
	})
}

// Each file names the extent that it is stored as, so moving one to its proper name would make it look damaged.
func TestMigration_repairsSwappedFilesThatVersion4IdentifiedOnEveryNode(t *testing.T) {
	t.Parallel()
	d := startRelease(t, testcluster.Version3Release, testcluster.Options{ShardCount: 1})
	twins := writeTwins(d)
	expected := twins.readContents(t, d.node)
	for _, node := range d.cluster.Nodes {
		twins.swap(t, node, 0)
	}
	d.restartWithExecutable(testcluster.GetReleasedExecutable(t, testcluster.Version4Release), d.cluster.Nodes...)
	d.waitForVersion(model.ClusterVersion4)
	for _, node := range d.cluster.Nodes {
		emptyNode(d.cluster, node)
	}
	restartWithCurrentBinary(d)
	requireRepair(d, expected)
}

// A worker exits if an index that it has mapped is modified.
func TestMigration_endsNoWorkerThatHasMappedAnIndex(t *testing.T) {
	t.Parallel()
	const fileCount = 3000 // Their index is not inline.
	d, owner := startSingleShardCluster(t, testcluster.Version4Release)
	target := d.createRepository("team/app", "sha1")
	for index := range fileCount {
		content := testcluster.GenerateBytes(uint64(index), 2*largePushBytes/fileCount)
		require.NoError(t, os.WriteFile(filepath.Join(target.Directory, fmt.Sprint("file-", index)), content, 0o600))
	}
	target.RunGit("add", ".")
	d.pushCommit(target, smallPushBytes)
	require.Len(t, owner.ListFiles("blobs/1"), 2)
	directory := t.TempDir()
	holdPath := filepath.Join(directory, string(failpoint.ExtentRewrite))
	require.NoError(t, os.WriteFile(holdPath, nil, 0o600))
	for _, node := range d.cluster.Nodes {
		node.Command = slices.Concat([]string{"env", failpoint.DirectoryVariable + "=" + directory, testcluster.GetExecutable(t)}, node.Command[1:])
	}
	d.restartWithExecutable("env")
	testcluster.WaitUntil(t, func() error { _, err := os.Stat(holdPath + failpoint.ReachedSuffix); return err })
	readFileThroughIndex := func(name string) {
		require.Equal(t, http.StatusOK, owner.Send(http.MethodGet, "/v1/repos/team/app/raw?path="+name, nil).StatusCode)
	}
	readFileThroughIndex("file-1")

	require.NoError(t, os.Remove(holdPath))
	d.waitForVerifiedFiles()
	readFileThroughIndex("file-2")
	require.NotRegexp(t, "worker exit", string(readFile(t, owner.LogPath)))
}
