package product

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"gitfleet/api"
	"gitfleet/client"
	"gitfleet/test/testcluster"
)

func TestQuotaRefusesPushesOfEverySize(t *testing.T) {
	f := startFixtureWithOptions(t, testcluster.Options{NodeFlags: []string{"--max-repository-bytes=4MiB"}})
	base, _ := f.createWithLargePack("team/base")
	require.EqualValues(t, 4<<20, base.MaxBytes)
	fork := runJSON[api.Repository](f.newCommandLine(), "repo", "fork", base.Name, "team/app", "--max-bytes=35kB", "--access=write")
	for parent, requestedBytes := range map[*api.Repository]int64{&base: 1 << 40, &fork: 0} {
		require.Equal(t, parent.MaxBytes, f.forkWithToken(parent.Token, parent.Name, api.ForkRequest{Name: parent.Name + "-copy", MaxBytes: requestedBytes}).MaxBytes)
	}
	clone := testcluster.CloneWorkTree(t, fork.GetAuthenticatedRemote())
	pushBytes := func(size int) error {
		clone.RunGit("reset", "--hard", "origin/main")
		clone.CommitFile("junk", testcluster.GenerateBytes(uint64(size), size))
		_, err := clone.TryGit("push")
		return err
	}
	for _, size := range []int{40_000, 500_000, 3 << 20} {
		require.ErrorContains(t, pushBytes(size), "its limit max_bytes is 35000")
	}

	// Concurrent writes share batches, and exactly those succeed that fit.
	var group errgroup.Group
	for index := range 16 {
		group.Go(func() error {
			input := newOrphanRequest(fmt.Sprint("topic-", index), "a", "")
			input.Changes = []api.FileChange{{Path: "a", ContentBase64: testcluster.GenerateBytes(uint64(index), 10_000)}}
			if _, err := f.admin.CreateCommit(t.Context(), fork.Name, input); client.GetCode(err) != "limit_exceeded" {
				return err
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
	topics := decodeJSON[api.RefList](t, f.getContent("/refs?prefix=refs/heads/topic-")).Refs
	require.Len(t, topics, 3)

	f.requireStatus(200, f.AdminToken, "PATCH", "/v1/repos/team/app", api.UpdateRequest{MaxBytes: new(int64(1))})
	_, err := clone.TryGit("push", "origin", "origin/main:refs/heads/without-objects")
	require.ErrorContains(t, err, "quota exceeded")
	clone.RunGit("push", "--force", "origin", "origin/main:"+topics[0].Name)
	clone.RunGit("push", "origin", ":"+topics[1].Name)

	// Each of these refs counts as 76 bytes, and the inherited one as none.
	refsOnly := f.forkWithToken(base.Token, base.Name, api.ForkRequest{Name: "team/refs", MaxBytes: 160})
	for index, expectsSuccess := range []bool{true, true, false} {
		_, err := clone.TryGit("push", refsOnly.GetAuthenticatedRemote(), fmt.Sprint("origin/main:refs/heads/", index))
		require.Equal(t, expectsSuccess, err == nil, "ref %d: %v", index, err)
	}
	for _, size := range []string{"0.4", "1.5", "0.0001kB", "1,5GB"} {
		f.newCommandLine().requireFailure("whole number of bytes", "repo", "update", fork.Name, "--max-bytes="+size)
	}
	f.newCommandLine().runCommand("repo", "update", fork.Name, "--max-bytes=0")
	require.NoError(t, pushBytes(3<<20))
	require.ErrorContains(t, pushBytes(2<<20), "quota exceeded")
}

func TestQuotaIgnoresInheritedDataThatTheServerCopies(t *testing.T) {
	f := startFixtureWithOptions(t, testcluster.Options{NodeCount: 1})
	node := f.Nodes[0]
	base, _ := f.createWithLargePack("team/base")
	clone := testcluster.CloneWorkTree(t, base.GetAuthenticatedRemote())
	clone.CommitFile("junk", testcluster.GenerateBytes(2, 2<<20))
	arguments := []string{"push", "origin", "HEAD:refs/heads/junk"}
	for index := range 500 {
		arguments = append(arguments, fmt.Sprint("origin/main:refs/tags/", index))
	}
	clone.RunGit(arguments...)
	requireUnchangedQuota := func(name string) {
		for index, expectsSuccess := range []bool{true, false} {
			clone.RunGit("reset", "--hard", "origin/main")
			clone.CommitFile(name, testcluster.GenerateBytes(uint64(len(name)*10+index), 20_000))
			_, err := clone.TryGit("push", "--force", node.GetRemote(name), "main")
			require.Equal(t, expectsSuccess, err == nil, "push %d to %s: %v", index, name, err)
		}
	}

	// A collection copies the objects and refs of a deleted ancestor.
	fork := f.forkWithToken(f.AdminToken, base.Name, api.ForkRequest{Name: "team/app", MaxBytes: 30_000})
	clone.RunGit("push", node.GetRemote(fork.Name), ":junk")
	require.NoError(t, f.admin.PurgeRepository(t.Context(), base.Name))
	require.Greater(t, pruneNow(node, fork.Name).SizeBytes, int64(2<<20))
	requireUnchangedQuota(fork.Name)

	// Flattening copies the newest layers of a long chain.
	var parent api.Repository
	for depth := range 18 {
		parent = fork
		fork = f.forkWithToken(f.AdminToken, parent.Name, api.ForkRequest{Name: fmt.Sprint("team/depth-", depth), MaxBytes: 30_000})
		if depth < 16 {
			clone.CommitFile("layer", testcluster.GenerateBytes(uint64(1000+depth), 5000))
			clone.RunGit("push", "--force", node.GetRemote(fork.Name), "main")
		}
	}
	flattened := decodeJSON[api.Repository](t, f.requireStatus(200, f.AdminToken, "GET", "/v1/repos/"+parent.Name, nil))
	require.Greater(t, flattened.SizeBytes, int64(20_000))
	requireUnchangedQuota(parent.Name)
}

func TestNamespaceUsageAddsUpToFilesOnDisk(t *testing.T) {
	f := startFixtureWithOptions(t, testcluster.Options{NodeCount: 1, NodeFlags: []string{"--restore-window=1h"}})
	for _, name := range []string{"team/live", "team/restorable", "team/ancestor"} {
		f.createWithLargePack(name)
	}
	f.Nodes[0].ForkRepository("team/ancestor", "team2/fork")
	var fileBytes int64
	for path, size := range f.Nodes[0].ListFiles("blobs", "repos") {
		if filepath.Base(filepath.Dir(path)) != "tmp" {
			fileBytes += size
		}
	}
	// The fork does not need this pack, so the deleted ancestor does not keep it.
	afterFork := testcluster.CloneWorkTree(t, f.Nodes[0].GetRemote("team/ancestor"))
	afterFork.CommitFile("later", testcluster.GenerateBytes(2, 2<<20))
	afterFork.RunGit("push")
	f.Nodes[0].DeleteRepository("team/restorable")
	require.NoError(t, f.admin.PurgeRepository(t.Context(), "team/ancestor"))

	usage := decodeJSON[api.NamespaceUsage](t, f.requireStatus(200, f.AdminToken, "GET", "/v1/namespaces/team", nil))
	for _, group := range []api.Usage{usage.Live, usage.Restorable, usage.DeletedAncestors} {
		require.EqualValues(t, 1, group.RepoCount)
		require.InEpsilon(t, 2<<20, group.DiskBytes, 0.1)
	}
	require.InEpsilon(t, fileBytes, usage.DiskBytes, 0.01)
	expected := api.NamespaceUsage{Namespace: "team2", Live: api.Usage{RepoCount: 1}}
	require.Equal(t, expected, runJSON[api.NamespaceUsage](f.newCommandLine(), "repo", "usage", "team2"))
}

func TestQuotaIgnoresKeptTagsAndGivesNoCreditForThem(t *testing.T) {
	t.Parallel()
	node, source := testcluster.Start(t, testcluster.Options{NodeCount: 1, ShardCount: 1}).Nodes[0], testcluster.NewWorkTree(t)
	source.CommitFile("file", nil)
	creations, deletions := []string{"main"}, []string{}
	for index := range 500 {
		creations, deletions = append(creations, fmt.Sprint("main:refs/tags/", index)), append(deletions, fmt.Sprint(":refs/tags/", index))
	}
	source.RunGit(append([]string{"push", node.GetRemote(node.CreateRepository("team/base").Name)}, creations...)...)
	node.Call("POST", "/v1/repos/team/base/forks", api.ForkRequest{Name: "team/fork", Ref: "main", KeepTags: true, MaxBytes: 10_000}, nil)
	source.CommitFile("file", testcluster.GenerateBytes(1, 6000))
	source.RunGit("push", node.GetRemote("team/fork"), "main")

	source.RunGit(append([]string{"push", node.GetRemote("team/fork")}, deletions...)...)
	source.CommitFile("file", testcluster.GenerateBytes(2, 6000))
	_, err := source.TryGit("push", node.GetRemote("team/fork"), "main")
	require.ErrorContains(t, err, "quota exceeded")
}

func TestQuotaGivesNoCreditForRemovedCopiesToAForkWithManyRefs(t *testing.T) {
	t.Parallel()
	const fork = "team/fork"
	node, source := testcluster.Start(t, testcluster.Options{NodeCount: 1, ShardCount: 1}).Nodes[0], testcluster.NewWorkTree(t)
	base, large := source.CommitFile("file", nil), source.CommitFile("file", testcluster.GenerateBytes(1, 50_000))
	source.CommitFile("file", nil)
	source.RunGit("push", node.GetRemote(node.CreateRepository("team/base").Name), base+":refs/heads/main", large+":refs/heads/large", "HEAD:refs/heads/topic")
	source.RunGit("push", node.GetRemote("team/base"), ":topic")
	node.Call("POST", "/v1/repos/team/base/forks", api.ForkRequest{Name: fork, MaxBytes: 50_000}, nil)
	node.Call("DELETE", "/v1/repos/team/base?purge=true", nil, nil)
	require.Greater(t, pruneNow(node, fork).SizeBytes, int64(50_000))

	arguments := []string{"push", node.GetRemote(fork), ":large"}
	for index := range 500 { // They count as 38 KB.
		arguments = append(arguments, fmt.Sprint(base, ":refs/tags/", index))
	}
	source.RunGit(arguments...)
	require.Less(t, pruneNow(node, fork).SizeBytes, int64(1000))
	source.RunGit("reset", "--hard", base)
	source.CommitFile("file", testcluster.GenerateBytes(2, 30_000))
	_, err := source.TryGit("push", node.GetRemote(fork), "main")
	require.ErrorContains(t, err, "quota exceeded")
}
