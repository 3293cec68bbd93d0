package backup

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/client"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/backupapi"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/storage/backup"
	"gitfleet/internal/support/knownbug"
	"gitfleet/internal/worker/actorapi"
	"gitfleet/test/testcluster"
)

func TestRestore_countsAFlattenedForkThatRetainsPrunedObjects(t *testing.T) {
	t.Parallel()
	f, tree := startFixture(t, 2), testcluster.NewWorkTree(t)
	const prunedDepth = actorapi.MaxAncestors
	var commits []string
	f.Nodes[0].CreateRepository(getLevelName("team", 0))
	for depth := range prunedDepth + 2 {
		commits = append(commits, f.pushFile(tree, getLevelName("team", depth), inlineBytes))
		f.forkRepository(getLevelName("team", depth), api.ForkRequest{Name: getLevelName("team", depth+1)})
	}
	tree.RunGit("push", "--force", f.getRemote(getLevelName("team", prunedDepth)), commits[prunedDepth-1]+":main")
	require.Equal(t, 2, f.pruneNow(getLevelName("team", prunedDepth)).RetainingForks)

	// The second backup is one of restored repositories.
	for _, options := range []backup.RestoreOptions{{Selection: "team", NewName: "first"}, {Selection: "first", NewName: "second"}} {
		f.createBackup(f.admin)
		require.Empty(t, f.restoreBackup(f.admin, options).Failures)
		pruned := getLevelName(options.NewName, prunedDepth)
		expectedNames := []string{getLevelName(options.NewName, prunedDepth+1), getLevelName(options.NewName, prunedDepth+2)}
		require.True(t, f.isCommitReadable(expectedNames[0], commits[prunedDepth]))
		f.forkRepository(pruned, api.ForkRequest{Name: pruned + "-" + options.NewName})
		require.Equal(t, expectedNames, f.pruneNow(pruned).RetainingForkNames)
	}
}

func TestRestore_countsARetainingForkThatPrecededTheFirstWriteOfItsParent(t *testing.T) {
	t.Parallel()
	f, tree := startFixture(t, 2), testcluster.NewWorkTree(t)
	f.Nodes[0].CreateRepository("team/base")
	firstCommit, secretCommit := f.pushFile(tree, "team/base", inlineBytes), f.pushFile(tree, "team/base", inlineBytes)
	f.forkRepository("team/base", api.ForkRequest{Name: "team/batch"})
	f.forkRepository("team/batch", api.ForkRequest{Name: "team/task"})
	tree.RunGit("push", "--force", f.getRemote("team/batch"), firstCommit+":main")
	require.Equal(t, 1, f.pruneNow("team/batch").RetainingForks)
	f.createBackup(f.admin)
	require.Empty(t, f.restoreBackup(f.admin, backup.RestoreOptions{Selection: "team", NewName: "copy"}).Failures)
	require.True(t, f.isCommitReadable("copy/task", secretCommit))
	require.Equal(t, []string{"copy/task"}, f.pruneNow("copy/batch").RetainingForkNames)

	require.NoError(t, f.admin.PurgeRepository(t.Context(), "copy/task"))
	f.waitForNoRetainingFork("copy/batch")
}

func (f *fixture) waitForNoRetainingFork(name string) {
	testcluster.WaitUntil(f.t, func() error {
		if count := f.pruneNow(name).RetainingForks; count > 0 {
			return fmt.Errorf("retaining_forks of %s is %d, expected 0", name, count)
		}
		return nil
	})
}

// The backup has the parent from before the prune, and one fork from after it.
func TestRestore_countsTheRetainingForkOfABackupThatOverlappedAPrune(t *testing.T) {
	t.Parallel()
	f, tree := startFixture(t, 1), testcluster.NewWorkTree(t)
	f.Nodes[0].CreateRepository("team/base")
	firstCommit, secretCommit := f.pushFile(tree, "team/base", inlineBytes), f.pushFile(tree, "team/base", inlineBytes)
	f.forkRepository("team/base", api.ForkRequest{Name: "team/early"})
	pruneSecret := func(name string) []string {
		tree.RunGit("push", "--force", f.getRemote(name), firstCommit+":main")
		return f.pruneNow(name).RetainingForkNames
	}
	cluster := &staleRecordCluster{Cluster: f.admin}
	f.createBackup(cluster)
	pruneSecret("team/base")
	f.forkRepository("team/base", api.ForkRequest{Name: "team/late"})
	f.createBackup(cluster)

	require.Empty(t, f.restoreBackup(f.admin, backup.RestoreOptions{Selection: "team", NewName: "copy"}).Failures)
	require.True(t, f.isCommitReadable("copy/base", secretCommit))
	names := pruneSecret("copy/base")
	require.True(t, f.isCommitReadable("copy/early", secretCommit))
	require.Contains(t, names, "copy/early")
	knownbug.ExpectFailure(t, "retaining_forks counts too many forks after a restore", func(t require.TestingT) { require.NotContains(t, names, "copy/late") })
}

// staleRecordCluster repeats the first record of its first listing, as if that were on an earlier page.
type staleRecordCluster struct {
	backup.Cluster
	firstRecord *model.Repository
}

func (c *staleRecordCluster) CallBackupOperation(ctx context.Context, operation string, message []byte, openFiles func() io.Reader) ([]byte, error) {
	response, err := c.Cluster.CallBackupOperation(ctx, operation, message, openFiles)
	if err != nil || operation != backupapi.ListOperation {
		return response, err
	}
	var records shardapi.Repositories
	if _, err := records.UnmarshalMsg(response); err != nil {
		return nil, err
	}
	c.firstRecord = cmp.Or(c.firstRecord, records[0])
	records[0] = c.firstRecord
	return records.MarshalMsg(nil)
}

func TestRestore_doesNotCountAForkThatPrecededThePrunedCommit(t *testing.T) {
	t.Parallel()
	f, tree := startFixture(t, 1), testcluster.NewWorkTree(t)
	f.Nodes[0].CreateRepository("team/base")
	f.forkRepository("team/base", api.ForkRequest{Name: "team/empty"})
	firstCommit := f.pushFile(tree, "team/base", inlineBytes)
	f.forkRepository("team/base", api.ForkRequest{Name: "team/early"})
	f.pushFile(tree, "team/base", inlineBytes)
	f.forkRepository("team/base", api.ForkRequest{Name: "team/retaining"})
	tree.RunGit("push", "--force", f.getRemote("team/base"), firstCommit+":main")
	require.Equal(t, []string{"team/retaining"}, f.pruneNow("team/base").RetainingForkNames)
	f.createBackup(f.admin)
	require.Empty(t, f.restoreBackup(f.admin, backup.RestoreOptions{Selection: "team", NewName: "copy"}).Failures)
	require.Equal(t, []string{"copy/retaining"}, f.pruneNow("copy/base").RetainingForkNames)
}

func TestPrune_namesTheForksOfACopiedMerge(t *testing.T) {
	t.Parallel()
	f, tree := startFixture(t, 1), testcluster.NewWorkTree(t)
	f.Nodes[0].CreateRepository("team/base")
	firstCommit := f.pushFile(tree, "team/base", inlineBytes)
	for _, name := range []string{"team/child", "team/squashed", "team/clean"} {
		f.forkRepository("team/base", api.ForkRequest{Name: name})
		tree.RunGit("push", f.getRemote(name), "HEAD:refs/heads/topic")
	}
	f.forkRepository("team/child", api.ForkRequest{Name: "team/before-merge"})
	secretCommit := f.pushFile(tree, "team/base", inlineBytes)
	f.mergeMain("team/child", "team/base", api.StrategyMerge)
	f.mergeMain("team/squashed", "team/child", api.StrategySquash)
	f.forkRepository("team/child", api.ForkRequest{Name: "team/grandchild"})
	tree.RunGit("push", "--force", f.getRemote("team/base"), firstCommit+":main")
	require.Equal(t, []string{"team/child", "team/grandchild", "team/squashed"}, f.pruneNow("team/base").RetainingForkNames)
	require.True(t, f.isCommitReadable("team/grandchild", secretCommit))

	f.createBackup(f.admin)
	require.Empty(t, f.restoreBackup(f.admin, backup.RestoreOptions{Selection: "team", NewName: "copy"}).Failures)
	require.Equal(t, []string{"copy/child", "copy/grandchild", "copy/squashed"}, f.pruneNow("copy/base").RetainingForkNames)
	tree.RunGit("push", f.getRemote("copy/base"), secretCommit+":main")
	require.Zero(t, f.pruneNow("copy/base").RetainingForks, "the objects were pushed again")

	require.NoError(t, f.admin.PurgeRepository(t.Context(), "team/child"))
	require.Equal(t, []string{"team/grandchild", "team/squashed"}, f.pruneNow("team/base").RetainingForkNames)
}

func (f *fixture) mergeMain(target, source, strategy string) {
	request := api.MergeRequest{SourceRepo: source, SourceRef: "main", Strategy: strategy}
	if strategy == api.StrategySquash {
		request.Message = "Squashed"
	}
	_, err := f.admin.CreateMerge(f.t.Context(), target, request)
	require.NoError(f.t, err)
}

func TestPrune_namesTheCopyOfAnEarlierPruneAfterALargeOne(t *testing.T) {
	t.Parallel()
	f, tree := startFixture(t, 1), testcluster.NewWorkTree(t)
	f.Nodes[0].CreateRepository("team/base")
	firstCommit := f.pushFile(tree, "team/base", inlineBytes)
	f.forkRepository("team/base", api.ForkRequest{Name: "team/child"})
	rewindAndPrune := func() []string {
		tree.RunGit("reset", "--hard", firstCommit)
		tree.RunGit("push", "--force", f.getRemote("team/base"), "HEAD:main")
		return f.pruneNow("team/base").RetainingForkNames
	}
	f.pushFile(tree, "team/base", inlineBytes)
	f.mergeMain("team/child", "team/base", api.StrategyMerge)
	require.Equal(t, []string{"team/child"}, rewindAndPrune())
	for range 2 {
		f.pushFullSample(tree, "team/base")
		require.Equal(t, []string{"team/child"}, rewindAndPrune())
	}
}

func TestPrune_keepsTheSampleOfAForkThatANamespaceTokenCannotSearch(t *testing.T) {
	t.Parallel()
	f, tree := startFixture(t, 1), testcluster.NewWorkTree(t)
	f.Nodes[0].CreateRepository("team/base")
	firstCommit := f.pushFile(tree, "team/base", inlineBytes)
	f.forkRepository("team/base", api.ForkRequest{Name: "other/child"})
	token, err := f.admin.CreateToken(t.Context(), api.TokenRequest{Namespace: "team", Access: api.AccessWrite})
	require.NoError(t, err)
	for _, hasCopy := range []bool{false, true, false, false} {
		if hasCopy {
			tree.RunGit("push", f.getRemote("other/child"), f.pushFile(tree, "team/base", inlineBytes)+":main")
		} else {
			f.pushFullSample(tree, "team/base")
		}
		tree.RunGit("reset", "--hard", firstCommit)
		tree.RunGit("push", "--force", f.getRemote("team/base"), "HEAD:main")
		var result api.GarbageCollection
		f.Nodes[0].WithToken(token.Token).Call(http.MethodPost, "/v1/repos/team/base/gc", api.GarbageCollectionRequest{Prune: api.PruneNow}, &result)
		require.Positive(t, result.RemovedObjects)
		require.Zero(t, result.RetainingForks)
	}
	require.Equal(t, []string{"other/child"}, f.pruneNow("team/base").RetainingForkNames)
}

func TestPrune_samplesItsOwnObjectsDespiteAnUnwrittenForkInAnotherNamespace(t *testing.T) {
	t.Parallel()
	for _, isWritten := range []bool{false, true} {
		f, tree := startFixture(t, 1), testcluster.NewWorkTree(t)
		f.Nodes[0].CreateRepository("team/base")
		firstCommit := f.pushFile(tree, "team/base", inlineBytes)
		f.forkRepository("team/base", api.ForkRequest{Name: "team/child"})
		f.forkRepository("team/base", api.ForkRequest{Name: "other/child"})
		if isWritten {
			f.pushFile(tree, "other/child", inlineBytes)
			tree.RunGit("reset", "--hard", firstCommit)
		}
		token, err := f.admin.CreateToken(t.Context(), api.TokenRequest{Namespace: "team", Access: api.AccessWrite})
		require.NoError(t, err)
		var result api.GarbageCollection
		pruneNewCommits := func() {
			tree.RunGit("reset", "--hard", firstCommit)
			tree.RunGit("push", "--force", f.getRemote("team/base"), "HEAD:main")
			f.Nodes[0].WithToken(token.Token).Call(http.MethodPost, "/v1/repos/team/base/gc", api.GarbageCollectionRequest{Prune: api.PruneNow}, &result)
		}
		f.pushFullSample(tree, "team/base")
		pruneNewCommits()

		// The copied file follows half a sample of other files.
		for index := range model.MaxRemovedIDs / 2 {
			require.NoError(t, os.WriteFile(filepath.Join(tree.Directory, fmt.Sprint("later-", index)), fmt.Append(nil, "later", index), 0o600))
		}
		tree.RunGit("add", ".")
		f.pushFile(tree, "team/base", inlineBytes)
		for _, name := range []string{"team/base", "team/child"} {
			tree.CommitFile("secret", []byte("secret"))
			tree.RunGit("push", f.getRemote(name), "HEAD:main")
			tree.RunGit("reset", "--hard", firstCommit)
		}
		pruneNewCommits()
		checkCount := func(t require.TestingT) { require.EqualValues(t, 1, result.RetainingForks) }
		if isWritten {
			knownbug.ExpectFailure(t, "a prune that cannot search a written fork samples only 128 of its own objects", checkCount)
		} else {
			checkCount(t)
		}
	}
}

// pushFullSample pushes as many files as model.Repository.RemovedIDs holds.
func (f *fixture) pushFullSample(tree *testcluster.WorkTree, name string) {
	for index := range model.MaxRemovedIDs {
		require.NoError(f.t, os.WriteFile(filepath.Join(tree.Directory, fmt.Sprint("added-", index)), fmt.Append(nil, index), 0o600))
	}
	tree.RunGit("add", ".")
	f.pushFile(tree, name, inlineBytes)
}

func TestPrune_knownIssueOmitsACopyOfObjectsOutsideTheSample(t *testing.T) {
	t.Parallel()
	f, tree := startFixture(t, 1), testcluster.NewWorkTree(t)
	f.Nodes[0].CreateRepository("team/base")
	firstCommit := f.pushFile(tree, "team/base", inlineBytes)
	f.forkRepository("team/base", api.ForkRequest{Name: "team/child"})
	f.pushFullSample(tree, "team/base")
	for _, name := range []string{"team/base", "team/child"} {
		tree.CommitFile("secret", []byte("secret"))
		tree.RunGit("push", f.getRemote(name), "HEAD:main")
		tree.RunGit("reset", "--hard", firstCommit)
	}
	tree.RunGit("push", "--force", f.getRemote("team/base"), "HEAD:main")
	names := f.pruneNow("team/base").RetainingForkNames
	knownbug.ExpectFailure(t, "retaining_forks omits a fork whose copies are outside the sample of removed objects", func(t require.TestingT) {
		require.Equal(t, []string{"team/child"}, names)
	})
}

const lastDepth = actorapi.MaxAncestors + 2

func getLevelName(namespace string, depth int) string { return fmt.Sprint(namespace, "/level-", depth) }

// createChainWithDeletedForks leaves the levels 0, 1 and lastDepth in the namespace team, and returns the commit of each parent.
func (f *fixture) createChainWithDeletedForks(tree *testcluster.WorkTree) (commits []string) {
	f.Nodes[0].CreateRepository(getLevelName("team", 0))
	for depth := range lastDepth {
		commits = append(commits, f.pushFile(tree, getLevelName("team", depth), inlineBytes))
		f.forkRepository(getLevelName("team", depth), api.ForkRequest{Name: getLevelName("team", depth+1)})
	}
	for depth := 2; depth < lastDepth; depth++ {
		require.NoError(f.t, f.admin.PurgeRepository(f.t.Context(), getLevelName("team", depth)))
	}
	return commits
}

func TestRestore_namesAFlattenedDescendantOfDeletedForks(t *testing.T) {
	t.Parallel()
	f, tree := startFixture(t, 2), testcluster.NewWorkTree(t)
	commits := f.createChainWithDeletedForks(tree)
	// The second backup is one of restored repositories. The last restore adds a descendant to a live ancestor.
	for _, options := range []backup.RestoreOptions{
		{Selection: "team", NewName: "first"}, {Selection: "first", NewName: "copy"}, {Selection: getLevelName("copy", lastDepth), NewName: "copy/single"},
	} {
		f.createBackup(f.admin)
		require.Empty(t, f.restoreBackup(f.admin, options).Failures)
	}
	pruned, expectedNames := getLevelName("copy", 1), []string{getLevelName("copy", lastDepth), "copy/single"}
	tree.RunGit("push", "--force", f.getRemote(pruned), commits[0]+":main")
	require.Equal(t, expectedNames, f.pruneNow(pruned).RetainingForkNames)
	for _, name := range expectedNames {
		require.True(t, f.isCommitReadable(name, commits[1]))
		require.NoError(t, f.admin.PurgeRepository(t.Context(), name))
	}
	f.waitForNoRetainingFork(pruned)
}

func TestPrune_revealsNoContentOfAnotherNamespace(t *testing.T) {
	t.Parallel()
	f, tree := startFixture(t, 1), testcluster.NewWorkTree(t)
	f.Nodes[0].CreateRepository("team/base")
	firstCommit, secretCommit := f.pushFile(tree, "team/base", inlineBytes), f.pushFile(tree, "team/base", inlineBytes)
	tree.RunGit("push", "--force", f.getRemote("team/base"), firstCommit+":main")
	f.pruneNow("team/base")
	f.forkRepository("team/base", api.ForkRequest{Name: "other/later"})
	tree.RunGit("push", f.getRemote("other/later"), secretCommit+":main")
	require.Equal(t, []string{"other/later"}, f.pruneNow("team/base").RetainingForkNames)
	token, err := f.admin.CreateToken(t.Context(), api.TokenRequest{Namespace: "team", Access: api.AccessWrite})
	require.NoError(t, err)
	var result api.GarbageCollection
	f.Nodes[0].WithToken(token.Token).Call(http.MethodPost, "/v1/repos/team/base/gc", nil, &result)
	require.Zero(t, result.RetainingForks)

	f.forkRepository("other/later", api.ForkRequest{Name: "other/restricted", Commit: firstCommit})
	require.NoError(t, f.admin.PurgeRepository(t.Context(), "other/later"))
	require.Equal(t, []string{"other/restricted"}, f.pruneNow("team/base").RetainingForkNames)
}

func TestPrune_namesAHiddenCopyOnlyToTheAdminToken(t *testing.T) {
	t.Parallel()
	f, tree := startFixture(t, 1), testcluster.NewWorkTree(t)
	f.Nodes[0].CreateRepository("team/root")
	firstCommit, secretCommit := f.pushFile(tree, "team/root", inlineBytes), f.pushFile(tree, "team/root", inlineBytes)
	f.forkRepository("team/root", api.ForkRequest{Name: "team/base"})
	tree.RunGit("push", "--force", f.getRemote("team/base"), firstCommit+":main")
	f.pruneNow("team/base")
	f.forkRepository("team/base", api.ForkRequest{Name: "team/later"})
	f.pushFile(testcluster.CloneWorkTree(t, f.getRemote("team/later")), "team/later", inlineBytes)
	require.False(t, f.isCommitReadable("team/later", secretCommit))
	require.Zero(t, f.pruneNow("team/base").RetainingForks, "team/later inherits only what team/base has hidden")

	tree.RunGit("reset", "--hard", firstCommit)
	copiedCommit := f.pushFile(tree, "team/base", inlineBytes)
	tree.RunGit("push", "--force", f.getRemote("team/base"), firstCommit+":main")
	f.pruneNow("team/base")
	tree.RunGit("push", f.getRemote("team/later"), copiedCommit+":refs/heads/copy")
	f.forkRepository("team/later", api.ForkRequest{Name: "team/restricted", Commit: firstCommit})
	require.Equal(t, []string{"team/later", "team/restricted"}, f.pruneNow("team/base").RetainingForkNames)
	token, err := f.admin.CreateToken(t.Context(), api.TokenRequest{Namespace: "team", Access: api.AccessWrite})
	require.NoError(t, err)
	var result api.GarbageCollection
	f.Nodes[0].WithToken(token.Token).Call(http.MethodPost, "/v1/repos/team/base/gc", nil, &result)
	require.Equal(t, []string{"team/later"}, result.RetainingForkNames)
}

func TestRestore_knownIssueOmitsAFlattenedDescendantInABackupOfAnEarlierRelease(t *testing.T) {
	t.Parallel()
	f, tree := startFixture(t, 1), testcluster.NewWorkTree(t)
	commits := f.createChainWithDeletedForks(tree)
	f.createBackup(interceptedCluster{f.admin, func(operation string, _ []byte, forward func() error) error {
		if operation == backupapi.DescribeAncestorOperation { // 5c1499f does not have it.
			return &client.Error{StatusCode: http.StatusBadRequest, Code: client.CodeInvalid}
		}
		return forward()
	}})
	require.Empty(t, f.restoreBackup(f.admin, backup.RestoreOptions{Selection: "team", NewName: "copy"}).Failures)
	pruned, descendant := getLevelName("copy", 1), getLevelName("copy", lastDepth)
	tree.RunGit("push", "--force", f.getRemote(pruned), commits[0]+":main")
	names := f.pruneNow(pruned).RetainingForkNames
	require.True(t, f.isCommitReadable(descendant, commits[1]))
	knownbug.ExpectFailure(t, "a backup from before cluster version 4 does not link a flattened fork to its live ancestor", func(t require.TestingT) {
		require.Equal(t, []string{descendant}, names)
	})
}

func TestRestore_namesAGrandchildWithACopyOfItsLiveRoot(t *testing.T) {
	t.Parallel()
	source, f, tree := startFixture(t, 1), startFixture(t, 1), testcluster.NewWorkTree(t)
	source.Nodes[0].CreateRepository("team/root")
	firstCommit, secretCommit := source.pushFile(tree, "team/root", inlineBytes), source.pushFile(tree, "team/root", inlineBytes)
	source.forkRepository("team/root", api.ForkRequest{Name: "team/child"})
	source.pushFile(tree, "team/child", inlineBytes)
	source.forkRepository("team/child", api.ForkRequest{Name: "team/grandchild"})
	require.NoError(t, source.admin.PurgeRepository(t.Context(), "team/child"))
	source.pushFile(tree, "team/root", inlineBytes)
	source.createBackup(source.admin)
	f.store = source.store
	for _, name := range []string{"team/root", "team/grandchild"} {
		require.Empty(t, f.restoreBackup(f.admin, backup.RestoreOptions{Selection: name}).Failures)
	}
	tree.RunGit("push", "--force", f.getRemote("team/root"), firstCommit+":main")
	require.Equal(t, []string{"team/grandchild"}, f.pruneNow("team/root").RetainingForkNames)
	require.True(t, f.isCommitReadable("team/grandchild", secretCommit))
}
