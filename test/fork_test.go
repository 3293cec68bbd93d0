package test

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/git/gittest"
	"gitfleet/internal/support/failpoint"
	"gitfleet/internal/worker/actorapi"
	"gitfleet/test/testcluster"
)

// requireCompleteClone checks that a clone of remote is at head and passes git fsck.
func requireCompleteClone(t *testing.T, remote, head string, options ...string) *testcluster.WorkTree {
	t.Helper()
	clone := testcluster.CloneWorkTree(t, remote, options...)
	require.Equal(t, head, clone.RunGit("rev-parse", "HEAD"))
	require.Empty(t, clone.RunGit("fsck", "--full"))
	return clone
}

// requireHiddenCommit checks that remote neither serves the objects of commit, which
// source has, nor accepts a ref to it without a pack.
func requireHiddenCommit(t *testing.T, node *testcluster.Node, name string, source *testcluster.WorkTree, commit, fileName string) {
	t.Helper()
	empty := testcluster.NewWorkTree(t)
	for _, id := range strings.Fields(source.RunGit("rev-parse", commit, commit+"^{tree}", commit+":"+fileName)) {
		for _, version := range []string{"0", "2"} {
			_, err := empty.TryGit("-c", "protocol.version="+version, "fetch", node.GetRemote(name), id)
			require.ErrorContains(t, err, "not our ref")
		}
	}
	report, err := tryRawPush(node, name, strings.Repeat("0", 40), commit, "refs/heads/leak", new(gittest.PackBuilder).Encode())
	require.NoError(t, err)
	require.Contains(t, report, "ng refs/heads/leak missing necessary objects")

	child := newRawCommit(t, "child", commit)
	report, err = tryRawPush(node, name, strings.Repeat("0", 40), child.id, "refs/heads/leak", child.pack)
	require.NoError(t, err)
	require.Contains(t, report, "ng refs/heads/leak")
}

func TestFork_sourceTreeSurvivesDeletedParent(t *testing.T) {
	t.Parallel()
	goRoot, err := exec.Command("go", "env", "GOROOT").Output()
	require.NoError(t, err)
	for name, test := range map[string]struct{ directory, actorsPerWorker string }{
		"shared workers":       {"src", "0"},
		"one actor per worker": {"src/net", "1"},
	} {
		t.Run(name, func(t *testing.T) {
			nodes := testcluster.Start(t, testcluster.Options{NodeCount: 5, NodeFlags: []string{"--actors-per-worker=" + test.actorsPerWorker}}).Nodes
			source := testcluster.NewWorkTree(t)
			source.RunGit("--work-tree", filepath.Join(strings.TrimSpace(string(goRoot)), test.directory), "add", "--all")
			head := source.CommitFile("task.txt", []byte("task"))
			nodes[0].CreateRepository("team/baseline")
			source.RunGit("push", nodes[0].GetRemote("team/baseline"), "main")

			token := nodes[1].ForkRepository("team/baseline", "team/fork").Token
			getRemote := func(index int) string { return nodes[index].WithToken(token).GetRemote("team/fork") }
			agent := requireCompleteClone(t, getRemote(2), head, "--sparse")
			head = agent.CommitFile("task.txt", []byte("solution"))
			agent.RunGit("push")
			source.RunGit("fetch", getRemote(3), "main")
			require.Equal(t, head, source.RunGit("rev-parse", "FETCH_HEAD"))

			nodes[0].DeleteRepository("team/baseline")
			requireCompleteClone(t, getRemote(4), head, "--bare")
		})
	}
}

func TestFork_sharesNoLaterWrite(t *testing.T) {
	t.Parallel()
	node := testcluster.Start(t, testcluster.Options{}).Nodes[0]
	node.CreateRepository("team/parent")
	source := testcluster.NewWorkTree(t)
	base := source.CommitFile("file", []byte("base"))
	source.RunGit("push", node.GetRemote("team/parent"), "main")
	names := []string{"team/parent", "team/fork", "team/sibling"}
	var commits []string
	for _, name := range names[1:] {
		node.ForkRepository("team/parent", name)
	}
	for index, name := range names {
		source.RunGit("reset", "--hard", base)
		// The parent's push is large, so that it is stored outside the log.
		commits = append(commits, source.CommitFile("file", testcluster.GenerateBytes(uint64(index), 1<<20>>(8*index))))
		source.RunGit("push", node.GetRemote(name), "main", fmt.Sprint("main:refs/tags/", index))
	}
	for index, name := range names {
		expectedRefs := fmt.Sprintf("%[1]s\trefs/heads/main\n%[1]s\trefs/tags/%d", commits[index], index)
		require.Equal(t, expectedRefs, source.RunGit("ls-remote", "--refs", node.GetRemote(name)))
		for otherIndex, commit := range commits {
			if otherIndex != index {
				requireHiddenCommit(t, node, name, source, commit, "file")
			}
		}
	}
}

func TestFork_options(t *testing.T) {
	t.Parallel()
	node := testcluster.Start(t, testcluster.Options{}).Nodes[0]
	node.CreateRepository("team/parent")
	source, content := testcluster.NewWorkTree(t), testcluster.GenerateBytes(1, 10_000)
	// In the one pushed pack, the task's blob is a delta against the solution's.
	task := source.CommitFile("file", content[:9000])
	source.RunGit("tag", "--annotate", "--message=release", "v1")
	solution := source.CommitFile("file", content)
	source.RunGit("push", node.GetRemote("team/parent"), "main", "v1", task+":refs/heads/task")
	const forksPath = "/v1/repos/team/parent/forks"

	for _, test := range []struct {
		request      api.ForkRequest
		expectedRefs string
	}{
		{api.ForkRequest{Name: "team/commit", Commit: task}, "refs/heads/main"},
		{api.ForkRequest{Name: "team/branch", Ref: "task"}, "refs/heads/task"},
		{api.ForkRequest{Name: "team/named", Ref: "work", Commit: task}, "refs/heads/work"},
		{api.ForkRequest{Name: "team/tag", Ref: "refs/tags/v1"}, "refs/heads/main\nrefs/tags/v1"},
	} {
		name := test.request.Name
		node.Call(http.MethodPost, forksPath, test.request, nil)
		node.ForkRepository(name, name+"-child")
		for _, name := range []string{name, name + "-child"} {
			clone := requireCompleteClone(t, node.GetRemote(name), task, "--mirror")
			require.Equal(t, test.expectedRefs, clone.RunGit("for-each-ref", "--format=%(refname)"))
			requireHiddenCommit(t, node, name, source, solution, "file")
		}
		source.RunGit("push", node.GetRemote(name), "main:refs/heads/supplied")
		requireCompleteClone(t, node.GetRemote(name), solution, "--branch=supplied")
	}

	for _, request := range []api.ForkRequest{{Ref: "absent"}, {Commit: strings.Repeat("1", 40)}, {Commit: "main"}} {
		request.Name = "team/invalid"
		require.Equal(t, http.StatusBadRequest, node.Send(http.MethodPost, forksPath, request).StatusCode, request)
		require.Equal(t, http.StatusNotFound, node.Send(http.MethodGet, "/v1/repos/team/invalid", nil).StatusCode)
	}

	node.Call(http.MethodPost, forksPath, api.ForkRequest{Name: "team/frozen", ReadOnly: true}, nil)
	_, err := source.TryGit("push", node.GetRemote("team/frozen"), "main:refs/heads/new")
	require.ErrorContains(t, err, "read-only")
	requireCompleteClone(t, node.GetRemote("team/frozen"), solution)
}

func TestFork_flattenedChainSurvivesDeletedAncestorsAndCrash(t *testing.T) {
	t.Parallel()
	const depth = 2*actorapi.MaxAncestors + 8
	cluster := testcluster.Start(t, testcluster.Options{})
	node, source := cluster.Nodes[0], testcluster.NewWorkTree(t)
	name, head := node.CreateRepository("chain/0").Name, ""
	for level := 1; level <= depth; level++ {
		head = source.CommitFile(fmt.Sprint(level), testcluster.GenerateBytes(uint64(level), 1000*level))
		source.RunGit("push", node.GetRemote(name), "main", fmt.Sprint("main:refs/tags/", level))
		parent := name
		name = node.ForkRepository(parent, fmt.Sprint("chain/", level)).Name
		node.DeleteRepository(parent)
	}
	cluster.KillAll()
	cluster.StartAll()
	clone := requireCompleteClone(t, node.GetRemote(name), head)
	require.Len(t, strings.Fields(clone.RunGit("tag")), depth)
}

func TestFork_ofDeepChainDoesNotWaitForTheCopyOfALargePack(t *testing.T) {
	t.Parallel()
	const levelBytes = 10_000
	holdPath := filepath.Join(t.TempDir(), string(failpoint.Replicating))
	node := testcluster.Start(t, testcluster.Options{NodeCount: 1, ConfigureNode: func(node *testcluster.Node) {
		node.Command = slices.Insert(node.Command, 0, "env", failpoint.DirectoryVariable+"="+filepath.Dir(holdPath))
	}}).Nodes[0]
	name, source := node.CreateRepository("chain/0").Name, testcluster.NewWorkTree(t)
	for level := 1; level <= actorapi.MaxAncestors; level++ {
		source.CommitFile("level", fmt.Append(nil, level)) // A fork without a write adds no ancestor.
		source.RunGit("push", node.GetRemote(name), "main")
		name = node.ForkRepository(name, fmt.Sprint("chain/", level)).Name
	}
	head := source.CommitFile("large", testcluster.GenerateBytes(1, 32<<20))
	source.RunGit("push", node.GetRemote(name), "main")
	node.ForkRepository(name, "chain/parent")

	require.NoError(t, os.WriteFile(holdPath, nil, 0o600))
	node.ForkRepository("chain/parent", "chain/fork")
	require.NoFileExists(t, holdPath+failpoint.ReachedSuffix)
	require.NoError(t, os.Remove(holdPath))

	name = "chain/fork"
	var parent api.Repository
	for level := range actorapi.MaxAncestors + 1 {
		head = source.CommitFile("level", testcluster.GenerateBytes(uint64(2+level), levelBytes))
		source.RunGit("push", node.GetRemote(name), "main")
		fork := node.ForkRepository(name, fmt.Sprint("chain/later-", level))
		node.Call(http.MethodGet, "/v1/repos/"+name, nil, &parent)
		name = fork.Name
	}
	require.InDelta(t, (actorapi.MaxAncestors+1)*levelBytes, parent.SizeBytes, 2*levelBytes, "the last parent copies only the layers after the large one")
	requireCompleteClone(t, node.GetRemote(name), head)

	head = source.CommitFile("update", testcluster.GenerateBytes(100, 200<<10))
	source.RunGit("push", node.GetRemote("chain/parent"), "main")
	node.Call(http.MethodPost, "/v1/repos/chain/fork/merges", api.MergeRequest{SourceRepo: "chain/parent", SourceRef: "main", Strategy: "fast_forward"}, nil)
	var updated api.Repository
	node.Call(http.MethodGet, "/v1/repos/chain/fork", nil, &updated)
	require.Less(t, updated.SizeBytes, int64(2*levelBytes), "a merge from the parent copies nothing")
	requireCompleteClone(t, node.GetRemote("chain/fork"), head)
}

func TestFork_deletionAndExpiryFreeDisk(t *testing.T) {
	t.Parallel() // Most of its time is spent waiting for idle checkpoints and grace periods.
	const fileBytes = 4 << 20
	cluster := testcluster.Start(t, testcluster.Options{})
	node, source := cluster.Nodes[0], testcluster.NewWorkTree(t)
	node.CreateRepository("team/parent")
	source.CommitFile("parent", testcluster.GenerateBytes(1, fileBytes))
	source.RunGit("push", node.GetRemote("team/parent"), "main")
	node.ForkRepository("team/parent", "team/fork")
	head := source.CommitFile("fork", testcluster.GenerateBytes(2, fileBytes))
	source.RunGit("push", node.GetRemote("team/fork"), "main")
	node.ForkRepository("team/fork", "team/untouched")
	node.DeleteRepository("team/parent")
	node.DeleteRepository("team/fork")
	waitForFileCount := func(subdirectory string, expectedCount int) {
		testcluster.WaitUntil(t, func() error {
			for _, node := range cluster.Nodes {
				if files := node.ListFiles(subdirectory); len(files) != expectedCount {
					return fmt.Errorf("%s of node %s has the files %v, expected %d", subdirectory, node.ID, files, expectedCount)
				}
			}
			return nil
		})
	}
	waitForFileCount("repos", 2)
	waitForFileCount("blobs", 2) // Their indexes are small enough to be inline.
	requireCompleteClone(t, node.GetRemote("team/untouched"), head)

	node.Call(http.MethodPatch, "/v1/repos/team/untouched", `{"ttl_seconds": 1}`, nil)
	waitForFileCount("repos", 0)
	waitForFileCount("blobs", 0)
}
