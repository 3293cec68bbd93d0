package product

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/lfs"
	"gitfleet/internal/limiter"
	"gitfleet/internal/workspace"
	"gitfleet/test/testcluster"
)

// lfsSizes has an object for each way to store a pack: inline, in rows, and in a file that is copied after or during its upload.
var lfsSizes = []int{1000, 100 << 10, 600 << 10, 1200 << 10, 5 << 20}

func requireFile(t *testing.T, tree *testcluster.WorkTree, name string, expected []byte) {
	t.Helper()
	content, err := os.ReadFile(filepath.Join(tree.Directory, name))
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, content), "%s has %d bytes that differ from the expected %d", name, len(content), len(expected))
}

func (f *fixture) uploadLFSObject(name string, content []byte) lfs.Pointer {
	f.t.Helper()
	pointer := testcluster.NewLFSPointer(content)
	require.NoError(f.t, f.Nodes[0].TryUploadLFSObject(name, pointer, content))
	return pointer
}

func (f *fixture) requireLFSObjects(name string, contents ...[]byte) {
	f.t.Helper()
	for _, expected := range contents {
		content, err := f.GetRunningNode().TryDownloadLFSObject(name, testcluster.NewLFSPointer(expected))
		require.NoError(f.t, err, name)
		require.True(f.t, bytes.Equal(expected, content), "%s returned other bytes", name)
	}
}

// requireNoLFSObjects tries every request that could tell the objects from unknown ones.
func (f *fixture) requireNoLFSObjects(name string, contents ...[]byte) {
	f.t.Helper()
	for _, content := range contents {
		node, pointer := f.GetRunningNode(), testcluster.NewLFSPointer(content)
		_, err := node.TryDownloadLFSObject(name, pointer)
		require.ErrorContains(f.t, err, "has no LFS object", name)
		download, err := node.TryLFSBatch(name, "download", pointer)
		require.NoError(f.t, err)
		require.Equal(f.t, 404, download.Error.Code)
		upload, err := node.TryLFSBatch(name, "upload", pointer)
		require.NoError(f.t, err)
		require.Contains(f.t, upload.Actions, "upload")
	}
}

func TestLFS_gitLFSClonesPushesFetchesAndForks(t *testing.T) {
	f := startFixture(t)
	base := f.Nodes[0].CreateWithDefaults("team/base")
	author := testcluster.NewLFSWorkTree(t)
	for _, size := range lfsSizes {
		author.CommitFile(fmt.Sprint(size, ".bin"), testcluster.GenerateBytes(1, size))
	}
	author.Environment = []string{"GIT_TRACE=1"}
	trace := author.TraceGit("push", f.Nodes[0].WithToken(base.Token).GetRemote("team/base"), "main")
	require.Contains(t, trace, "HTTP: PUT")
	require.NotContains(t, trace, "HTTP: 401", "git-lfs sends each object once")
	fork := f.Nodes[0].ForkRepository("team/base", "team/fork")
	require.True(t, fork.RequireLFSObjects)
	require.Zero(t, fork.SizeBytes)
	require.Greater(t, fork.InheritedBytes, int64(6<<20))

	ofParent, ofFork := testcluster.GenerateBytes(2, 3000), testcluster.GenerateBytes(3, 2<<20)
	author.CommitFile("later.bin", ofParent)
	author.RunGit("push", f.Nodes[1].GetRemote("team/base"), "main")
	agent := testcluster.CloneLFSWorkTree(t, f.Nodes[1].WithToken(fork.Token).GetRemote("team/fork"))
	reader := testcluster.CloneLFSWorkTree(t, f.Nodes[2].URL+"/team/fork", "--config=http.extraHeader=Authorization: Bearer "+fork.Token)
	agent.CommitFile("result.bin", ofFork)
	agent.RunGit("push")
	f.requireNoLFSObjects("team/fork", ofParent)
	f.requireNoLFSObjects("team/base", ofFork)
	reader.RunGit("pull")
	requireFile(t, reader, "result.bin", ofFork)

	f.Nodes[0].Call("DELETE", "/v1/repos/team/base?purge=true", nil, nil)
	f.GetOwner("team/fork").Kill()
	clone := testcluster.CloneLFSWorkTree(t, f.GetRunningNode().GetRemote("team/fork"))
	requireFile(t, clone, "result.bin", ofFork)
	for _, size := range lfsSizes {
		requireFile(t, clone, fmt.Sprint(size, ".bin"), testcluster.GenerateBytes(1, size))
	}
}

func TestLFS_refusesBadRequestsAndStoresNothing(t *testing.T) {
	f := startFixtureWithOptions(t, testcluster.Options{NodeCount: 1, ShardCount: 1})
	node := f.Nodes[0]
	var created, reader api.Repository
	node.Call("POST", "/v1/repos", api.CreateRequest{Name: "team/app", MaxBytes: 6 << 20}, &created)
	for _, size := range append([]int{0}, lfsSizes...) {
		content := testcluster.GenerateBytes(1, size)
		pointer, other := testcluster.NewLFSPointer(content), testcluster.NewLFSPointer([]byte("other")).OID
		for expected, wrong := range map[string]lfs.Pointer{
			"has the SHA-256": {OID: other, Size: pointer.Size}, "but size is": {OID: pointer.OID, Size: pointer.Size + 1},
		} {
			require.ErrorContains(t, node.TryUploadLFSObject("team/app", wrong, content), expected)
		}
		response, err := node.SendLFS("PUT", "team/app", fmt.Sprintf("objects/%s?size=%d", pointer.OID, size), append(content, 0))
		require.NoError(t, err)
		require.Equal(t, 400, response.StatusCode, "git-lfs ignores a 422")
		require.Contains(t, string(response.Body), "longer than its size")
		f.requireNoLFSObjects("team/app", content)
	}
	node.Call("GET", "/v1/repos/team/app", nil, &created)
	require.Zero(t, created.SizeBytes)
	require.False(t, created.RequireLFSObjects)

	stored := f.uploadLFSObject("team/app", testcluster.GenerateBytes(1, 5<<20))
	for expected, pointer := range map[string]lfs.Pointer{"quota exceeded": {Size: 2 << 20}, "the limit is": {Size: 1 << 62}, "size is -1": {Size: -1}} {
		answer, err := node.TryLFSBatch("team/app", "upload", pointer)
		require.NoError(t, err)
		require.Contains(t, answer.Error.Message, expected)
	}
	author := testcluster.NewLFSWorkTree(t)
	author.CommitFile("large.bin", testcluster.GenerateBytes(2, 2<<20))
	output, err := author.TryGit("push", node.GetRemote("team/app"), "main")
	require.Contains(t, fmt.Sprint(output, err), "quota exceeded")

	node.Call("POST", "/v1/repos/team/app/forks", api.ForkRequest{Name: "team/reader", Access: api.AccessRead}, &reader)
	_, err = node.WithToken(reader.Token).TryLFSBatch("team/reader", "upload", stored)
	require.ErrorContains(t, err, "403")
	require.ErrorContains(t, node.WithToken(reader.Token).TryUploadLFSObject("team/reader", testcluster.NewLFSPointer(nil), nil), "403")
	_, err = node.WithToken(reader.Token).TryDownloadLFSObject("team/app", stored)
	require.Error(t, err)
	_, err = node.WithToken("").TryDownloadLFSObject("team/app", stored)
	require.ErrorContains(t, err, "401")
	f.requireStatus(501, "", "POST", "/team/app/info/lfs/locks/verify", nil)
	node.CreateRepository("info/lfs")
	f.requireStatus(200, f.AdminToken, "GET", "/v1/repos/info/lfs/refs", nil)
	f.requireNoLFSObjects("info/lfs", testcluster.GenerateBytes(1, 5<<20))
}

func TestLFS_servesRangesAndRawContent(t *testing.T) {
	f := startFixtureWithOptions(t, testcluster.Options{NodeCount: 1, ShardCount: 1})
	node := f.Nodes[0]
	node.Call("POST", "/v1/repos", api.CreateRequest{Name: "team/app", ObjectFormat: "sha256", RequireLFSObjects: new(false)}, nil)
	author := testcluster.NewWorkTree(t, "--object-format=sha256")
	for _, size := range lfsSizes {
		content := testcluster.GenerateBytes(1, size)
		pointer := f.uploadLFSObject("team/app", content)
		author.CommitFile(fmt.Sprint("stored/", size), pointer.Encode())
		for text, expected := range map[string][2]int{"700-": {700, size}, "3-9": {3, 10}, "-5": {size - 5, size}, "1-99999999": {1, size}} {
			response, err := node.SendLFS("GET", "team/app", "objects/"+pointer.OID.String(), nil, "Range", "bytes="+text)
			require.NoError(t, err)
			require.Equal(t, 206, response.StatusCode)
			require.Equal(t, fmt.Sprintf("bytes %d-%d/%d", expected[0], expected[1]-1, size), response.Header.Get("Content-Range"))
			require.True(t, bytes.Equal(content[expected[0]:expected[1]], response.Body), text)
		}
		response, err := node.SendLFS("GET", "team/app", "objects/"+pointer.OID.String(), nil, "Range", fmt.Sprintf("bytes=%d-", size))
		require.NoError(t, err)
		require.Equal(t, 416, response.StatusCode)
	}
	author.CommitFile("elsewhere", testcluster.NewLFSPointer([]byte("on another server")).Encode())
	author.RunGit("push", node.GetRemote("team/app"), "main")
	archive := f.sendRequest(f.AdminToken, "GET", "/v1/repos/team/app/archive?path=stored&lfs=true", nil).Body
	extracted := testcluster.NewEmptyDirectory(t)
	extractArchive(t, archive, extracted.Directory)
	for _, size := range lfsSizes {
		content, path := testcluster.GenerateBytes(1, size), fmt.Sprint("/v1/repos/team/app/raw?path=stored/", size)
		require.Equal(t, testcluster.NewLFSPointer(content).Encode(), f.sendRequest(f.AdminToken, "GET", path, nil).Body)
		require.True(t, bytes.Equal(content, f.sendRequest(f.AdminToken, "GET", path+"&lfs=true", nil).Body))
		for _, start := range []int{size / 3, size - 9} {
			response := f.sendRequest(f.AdminToken, "GET", path+"&lfs=true", nil, "Range", fmt.Sprintf("bytes=%d-%d", start, size-2))
			require.True(t, bytes.Equal(content[start:size-1], response.Body), "size %d from %d", size, start)
			require.Contains(t, response.Header.Get("ETag"), "-lfs")
		}
		requireFile(t, extracted, fmt.Sprint(size), content)
	}
	f.requireStatus(404, f.AdminToken, "GET", "/v1/repos/team/app/raw?path=elsewhere&lfs=true", nil)
	f.requireStatus(404, f.AdminToken, "GET", "/v1/repos/team/app/archive?lfs=true", nil)
}

func extractArchive(t *testing.T, archive []byte, directory string) {
	command := exec.CommandContext(t.Context(), "tar", "-xzf", "-", "-C", directory)
	command.Stdin = bytes.NewReader(archive)
	require.NoError(t, command.Run())
}

func TestLFS_restrictedForkReadsOnlyTheObjectsOfItsHistory(t *testing.T) {
	f := startFixtureWithOptions(t, testcluster.Options{NodeCount: 1, ShardCount: 2})
	node := f.Nodes[0]
	node.CreateRepository("team/base")
	old, unusual, current, solution := []byte("old"), []byte("unusual"), testcluster.GenerateBytes(1, 2<<20), []byte("solution")
	author := testcluster.NewWorkTree(t)
	author.CommitFile("model", f.uploadLFSObject("team/base", old).Encode())
	author.CommitFile("crlf", bytes.ReplaceAll(f.uploadLFSObject("team/base", unusual).Encode(), []byte("\n"), []byte("\r\n")))
	start := author.CommitFile("model", f.uploadLFSObject("team/base", current).Encode())
	hidden := f.uploadLFSObject("team/base", solution)
	author.CommitFile("answer", hidden.Encode())
	author.RunGit("push", node.GetRemote("team/base"), "main")
	node.Call("POST", "/v1/repos/team/base/forks", api.ForkRequest{Name: "team/task", Commit: start}, nil)
	f.requireLFSObjects("team/task", old, unusual, current)
	f.requireNoLFSObjects("team/task", solution)

	agent := testcluster.CloneWorkTree(t, node.GetRemote("team/task"))
	guess := agent.CommitFile("directory/guess", hidden.Encode())
	_, err := agent.TryGit("push")
	require.ErrorContains(t, err, `missing LFS object: "directory/guess" points to `+hidden.OID.String())
	node.Call("PATCH", "/v1/repos/team/task", api.UpdateRequest{RequireLFSObjects: new(false)}, nil)
	agent.RunGit("push")
	node.ForkRepository("team/task", "team/whole")
	f.requireStatus(400, f.AdminToken, "POST", "/v1/repos/team/task/forks", api.ForkRequest{Name: "team/nested", Commit: guess})
	node.Call("POST", "/v1/repos/team/task/forks", api.ForkRequest{Name: "team/nested", Commit: start}, nil)
	for _, name := range []string{"team/task", "team/whole", "team/nested"} {
		node.Call("POST", "/v1/repos/"+name+"/gc", api.GarbageCollectionRequest{Prune: api.PruneNow}, nil)
		f.requireLFSObjects(name, old, unusual, current)
		f.requireNoLFSObjects(name, solution)
	}
	f.requireStatus(404, f.AdminToken, "GET", "/v1/repos/team/task/raw?path=directory/guess&lfs=true", nil)
	f.uploadLFSObject("team/task", solution)
	f.requireLFSObjects("team/task", solution)
	f.requireNoLFSObjects("team/whole", solution)
}

func TestLFS_mergeBringsTheObjectsAlong(t *testing.T) {
	f := startFixtureWithOptions(t, testcluster.Options{NodeCount: 1, ShardCount: 2})
	node := f.Nodes[0]
	node.CreateRepository("team/base")
	author := testcluster.NewWorkTree(t)
	author.CommitFile("README", nil)
	author.RunGit("push", node.GetRemote("team/base"), "main")
	node.ForkRepository("team/base", "team/follower")
	node.ForkRepository("team/base", "team/agent")
	draft, small, large, unused := []byte("draft"), []byte("small"), testcluster.GenerateBytes(1, 3<<20), []byte("unused")
	author.CommitFile("small", f.uploadLFSObject("team/agent", draft).Encode())
	author.CommitFile("small", f.uploadLFSObject("team/agent", small).Encode())
	author.CommitFile("large", f.uploadLFSObject("team/agent", large).Encode())
	f.uploadLFSObject("team/agent", unused)
	author.RunGit("push", node.GetRemote("team/agent"), "main")
	node.Call("POST", "/v1/repos/team/base/merges", map[string]any{
		"source_repo": "team/agent", "source_ref": "main", "strategy": "squash", "author": map[string]string{"name": "A", "email": "a@example.com"},
	}, nil)
	f.requireLFSObjects("team/base", small, large)
	f.requireNoLFSObjects("team/base", draft, unused)

	// A pack of over 64 KiB makes the fork share the layers of its parent.
	maintainer := testcluster.CloneWorkTree(t, node.GetRemote("team/base"))
	maintainer.CommitFile("filler", testcluster.GenerateBytes(2, 100<<10))
	maintainer.RunGit("push")
	f.uploadLFSObject("team/base", unused)
	var follower api.Repository
	node.Call("POST", "/v1/repos/team/follower/merges", map[string]any{"source_repo": "team/base", "source_ref": "main", "strategy": "fast_forward"}, nil)
	node.Call("GET", "/v1/repos/team/follower", nil, &follower)
	require.Less(t, follower.SizeBytes, int64(1<<20))
	f.requireLFSObjects("team/follower", small, large)
	f.requireNoLFSObjects("team/follower", unused)
}

func TestLFS_collectionKeepsObjectsThatAreReferencedOrProtected(t *testing.T) {
	f := startFixtureWithOptions(t, testcluster.Options{NodeCount: 1, ShardCount: 2, NodeFlags: []string{"--lfs-protection=0s", "--restore-window=1h"}})
	node := f.Nodes[0]
	node.CreateRepository("team/app")
	kept, dropped, abandoned := testcluster.GenerateBytes(1, 2<<20), testcluster.GenerateBytes(2, 2<<20), []byte("abandoned")
	author := testcluster.NewWorkTree(t)
	author.CommitFile("kept", f.uploadLFSObject("team/app", kept).Encode())
	author.CommitFile("dropped", f.uploadLFSObject("team/app", dropped).Encode())
	f.uploadLFSObject("team/app", abandoned)
	author.RunGit("push", node.GetRemote("team/app"), "main")
	node.ForkRepository("team/app", "team/fork")
	author.RunGit("push", "--force", node.GetRemote("team/app"), "main~:main")
	listHolders := func(content []byte) []string {
		var page api.ObjectSearchPage
		node.Call("POST", "/v1/namespaces/team/object-search", api.ObjectSearchRequest{IDs: []string{testcluster.NewLFSPointer(content).OID.String()}}, &page)
		return page.Holders
	}
	require.Equal(t, []string{"team/app", "team/fork"}, listHolders(dropped))
	testcluster.WaitUntil(t, func() error {
		node.Call("POST", "/v1/repos/team/app/gc", api.GarbageCollectionRequest{Prune: api.PruneNow}, nil)
		if holders := listHolders(abandoned); len(holders) > 1 {
			return fmt.Errorf("%v have the object", holders)
		}
		return nil
	})
	require.Equal(t, []string{"team/fork"}, listHolders(dropped))
	f.requireNoLFSObjects("team/app", dropped, abandoned)
	_, err := author.TryGit("push", node.GetRemote("team/app"), "main")
	require.ErrorContains(t, err, `missing LFS object: "dropped"`)
	node.Call("POST", "/v1/repos/team/fork/gc", api.GarbageCollectionRequest{Prune: api.PruneNow}, nil)
	f.requireLFSObjects("team/fork", kept, dropped)
	f.requireNoLFSObjects("team/fork", abandoned)

	node.Stop()
	node.Command = append(node.Command, "--lfs-protection=24h", "--unreachable-retention=0s")
	node.Start()
	node.WaitUntilReady()
	f.uploadLFSObject("team/app", abandoned)
	answer, err := node.TryLFSBatch("team/app", "upload", testcluster.NewLFSPointer(kept))
	require.NoError(t, err)
	require.Empty(t, answer.Actions)
	emptied := testcluster.NewWorkTree(t)
	emptied.CommitFile("README", nil)
	emptied.RunGit("push", "--force", node.GetRemote("team/app"), "main")
	testcluster.WaitUntil(t, func() error {
		node.Call("POST", "/v1/repos/team/app/gc", api.GarbageCollectionRequest{Prune: api.PruneExpired}, nil)
		if response := node.Send("GET", "/v1/repos/team/app/commits/"+author.RunGit("rev-parse", "main~"), nil); response.StatusCode != http.StatusNotFound {
			return fmt.Errorf("the commit of the pointer has status %d", response.StatusCode)
		}
		return nil
	})
	node.DeleteRepository("team/app")
	node.Call("POST", "/v1/repos/team/app/restore", nil, nil)
	f.requireLFSObjects("team/app", kept, abandoned)
}

func TestLFS_throughTheProxyAndItsCache(t *testing.T) {
	f := startFixtureWithOptions(t, testcluster.Options{NodeCount: 1, ShardCount: 1})
	f.Nodes[0].CreateRepository("team/base")
	proxy := f.StartProxy(t, f.ListURLs(), "--cache-dir="+t.TempDir(), "--retry-timeout=1s")
	content := testcluster.GenerateBytes(1, 3<<20)
	author := testcluster.NewLFSWorkTree(t)
	author.CommitFile("model.bin", content)
	author.RunGit("push", proxy.GetRemote("team/base"), "main")
	f.Nodes[0].ForkRepository("team/base", "team/fork")
	for _, name := range []string{"team/base", "team/fork"} {
		requireFile(t, testcluster.CloneLFSWorkTree(t, proxy.GetRemote(name)), "model.bin", content)
	}
	require.Equal(t, float64(len(content)), proxy.ReadMetric("gitfleet_proxy_cache_hit_bytes_total"))
	f.Nodes[0].CreateRepository("team/other")
	_, err := proxy.TryDownloadLFSObject("team/other", testcluster.NewLFSPointer(content))
	require.ErrorContains(t, err, "404")
	f.Nodes[0].Kill()
	_, err = proxy.TryLFSBatch("team/base", "download", testcluster.NewLFSPointer(content))
	require.ErrorContains(t, err, "429")
}

func TestLFS_importBringsTheObjectsOfEveryCommit(t *testing.T) {
	f := startFixtureWithOptions(t, testcluster.Options{NodeCount: 1, ShardCount: 1})
	old, current, later := []byte("old"), testcluster.GenerateBytes(1, 2<<20), []byte("later")
	source := testcluster.NewLFSWorkTree(t)
	source.CommitFile("model.bin", old)
	source.CommitFile("model.bin", current)
	source.RunGit("config", "lfs.url", "file://"+t.TempDir())
	cli := f.newCommandLine()
	require.True(t, runJSON[api.Repository](cli, "repo", "import", source.Directory, "team/local").RequireLFSObjects)
	runJSON[api.Repository](cli, "repo", "import", f.Nodes[0].GetRemote("team/local"), "team/remote")
	f.requireLFSObjects("team/remote", old, current)
	source.CommitFile("model.bin", later)
	runJSON[api.Repository](cli, "repo", "import", source.Directory, "team/local")
	f.requireLFSObjects("team/local", old, current, later)
	require.False(t, runJSON[api.Repository](cli, "repo", "update", "team/local", "--require-lfs-objects=false").RequireLFSObjects)
}

func TestLFS_workspaceHasTheObjectsOfUnpushedCommitsAndOfTheIndex(t *testing.T) {
	f := startFixtureWithOptions(t, testcluster.Options{NodeCount: 1, ShardCount: 1})
	f.Nodes[0].CreateRepository("team/app")
	author := testcluster.NewLFSWorkTree(t)
	author.CommitFile("model.bin", []byte("pushed"))
	author.RunGit("push", f.Nodes[0].GetRemote("team/app"), "main")
	sandbox := testcluster.CloneLFSWorkTree(t, f.Nodes[0].GetRemote("team/app"))
	committed, staged := []byte("committed"), []byte("staged")
	sandbox.CommitFile("model.bin", committed)
	sandbox.CommitFile("model.bin", staged)
	sandbox.RunGit("reset", "--soft", "HEAD~")
	saved, err := workspace.Save(t.Context(), workspace.Options{Directory: sandbox.Directory, Environment: gittest.BuildEnvironment(), Name: "agent"})
	require.NoError(t, err)
	require.Empty(t, saved.Omitted)
	f.requireLFSObjects("team/app", committed, staged)
}

func TestLFS_housekeepingRemovesAnAbandonedUploadAfterItsProtection(t *testing.T) {
	f := startFixtureWithOptions(t, testcluster.Options{NodeCount: 1, ShardCount: 1, NodeFlags: []string{"--unreachable-retention=0s", "--lfs-protection=2s"}})
	f.Nodes[0].CreateRepository("team/app")
	pointer := f.uploadLFSObject("team/app", testcluster.GenerateBytes(1, 2<<20))
	testcluster.WaitUntil(t, func() error {
		if files := f.Nodes[0].ListFiles("blobs"); len(files) > 0 {
			return fmt.Errorf("the node has %v", files)
		}
		return nil
	})
	response := f.sendRequest(f.AdminToken, "POST", "/v1/repos/team/app/commits", newOrphanRequest("main", "model", string(pointer.Encode())))
	require.Equal(t, 409, response.StatusCode)
	require.Contains(t, string(response.Body), "missing LFS object")
}

// No owner charges the beginning of a download, as it does that of a clone.
func TestLFS_downloadBeyondItsFirstMegabyteIsElastic(t *testing.T) {
	f := startFixtureWithOptions(t, testcluster.Options{NodeCount: 1})
	f.Nodes[0].CreateRepository("team/base")
	content := testcluster.GenerateBytes(1, 8<<20)
	f.uploadLFSObject("team/base", content)
	const metric, downloadCount = `gitfleet_elastic_cost_seconds_total{resource="cpu"}`, 20
	initialCost := f.SumMetric(metric)
	f.requireLFSObjects("team/base", slices.Repeat([][]byte{content}, downloadCount)...)
	minCost := downloadCount * limiter.EstimateStreamCost(int64(len(content)/2))
	testcluster.WaitUntil(t, func() error {
		f.requireNoLFSObjects("team/base", []byte("absent")) // Only a request makes the limiter update the metric.
		if cost := f.SumMetric(metric) - initialCost; cost < minCost.Seconds() {
			return fmt.Errorf("the downloads were charged %.3f s: expected at least %v", cost, minCost)
		}
		return nil
	})
}
