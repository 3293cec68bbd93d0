package backup

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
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
		f.requireCopiesInForks(pruned, commits[prunedDepth], expectedNames...)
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
	f.requireCopiesInForks("copy/batch", secretCommit, "copy/task")

	require.NoError(t, f.admin.PurgeRepository(t.Context(), "copy/task"))
	f.waitForNoRetainingFork("copy/batch")
}

// requireCopiesInForks prunes a repository. forks keep no version of it, but have commit, so only the count and the search include them.
func (f *fixture) requireCopiesInForks(pruned, commit string, forks ...string) {
	f.t.Helper()
	result := f.pruneNow(pruned)
	require.Equal(f.t, len(forks), result.RetainingForks)
	require.Empty(f.t, result.RetainingForkNames)
	require.Subset(f.t, f.listHolders(model.GetNamespace(pruned), commit), forks)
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

func TestPrune_countsTheForksOfACopiedMerge(t *testing.T) {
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
	secretBlob := strings.TrimSpace(tree.RunGit("rev-parse", fmt.Sprint("HEAD:file-", f.seed)))
	f.mergeMain("team/child", "team/base", api.StrategyMerge)
	f.mergeMain("team/squashed", "team/child", api.StrategySquash)
	f.forkRepository("team/child", api.ForkRequest{Name: "team/grandchild"})
	tree.RunGit("push", "--force", f.getRemote("team/base"), firstCommit+":main")
	result := f.pruneNow("team/base")
	require.Equal(t, 4, result.RetainingForks, "a fork with packs of its own, or of another fork, was not searched")
	require.Empty(t, result.RetainingForkNames, "no fork pins the secret, and a user may purge the named ones")
	require.Equal(t, []string{"team/child", "team/grandchild", "team/squashed"}, f.listHolders("team", secretCommit, secretBlob))

	f.createBackup(f.admin)
	require.Empty(t, f.restoreBackup(f.admin, backup.RestoreOptions{Selection: "team", NewName: "copy"}).Failures)
	require.Equal(t, 4, f.pruneNow("copy/base").RetainingForks)
	require.Equal(t, []string{"copy/child", "copy/grandchild", "copy/squashed"}, f.listHolders("copy", secretCommit, secretBlob))

	require.NoError(t, f.admin.PurgeRepository(t.Context(), "team/child"))
	require.Equal(t, 3, f.pruneNow("team/base").RetainingForks)
	require.Equal(t, []string{"team/grandchild", "team/squashed"}, f.listHolders("team", secretCommit, secretBlob))
}

func (f *fixture) mergeMain(target, source, strategy string) {
	request := api.MergeRequest{SourceRepo: source, SourceRef: "main", Strategy: strategy}
	if strategy == api.StrategySquash {
		request.Message = "Squashed"
	}
	_, err := f.admin.CreateMerge(f.t.Context(), target, request)
	require.NoError(f.t, err)
}

// The copied file is one of many that the prune removes, and the count has to outlast later prunes.
func TestPrune_countsEveryForkThatMayHaveACopy(t *testing.T) {
	t.Parallel()
	f, tree := startFixture(t, 1), testcluster.NewWorkTree(t)
	f.Nodes[0].CreateRepository("team/base")
	firstCommit := f.pushFile(tree, "team/base", inlineBytes)
	for _, name := range []string{"team/child", "other/child", "team/unwritten"} {
		f.forkRepository("team/base", api.ForkRequest{Name: name})
	}
	f.forkRepository("team/unwritten", api.ForkRequest{Name: "team/restricted", Commit: firstCommit})
	for index := range 300 {
		require.NoError(t, os.WriteFile(filepath.Join(tree.Directory, fmt.Sprint("added-", index)), fmt.Append(nil, index), 0o600))
	}
	tree.RunGit("add", ".")
	for _, name := range []string{"team/base", "team/child", "other/child"} {
		tree.CommitFile("secret", []byte("secret"))
		tree.RunGit("push", f.getRemote(name), "HEAD:main")
		tree.RunGit("reset", "--hard", firstCommit)
	}
	require.Zero(t, f.pruneNow("team/base").RetainingForks, "nothing was removed yet")
	token, err := f.admin.CreateToken(t.Context(), api.TokenRequest{Namespace: "team", Access: api.AccessWrite})
	require.NoError(t, err)
	for range 2 {
		tree.RunGit("push", "--force", f.getRemote("team/base"), firstCommit+":main")
		var result api.GarbageCollection
		f.Nodes[0].WithToken(token.Token).Call(http.MethodPost, "/v1/repos/team/base/gc", api.GarbageCollectionRequest{Prune: api.PruneNow}, &result)
		require.Equal(t, 2, result.RetainingForks)
		f.pushFile(tree, "team/base", inlineBytes)
	}
	for _, name := range []string{"team/child", "other/child"} {
		require.NoError(t, f.admin.PurgeRepository(t.Context(), name))
	}
	f.waitForNoRetainingFork("team/base")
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

func TestRestore_countsAFlattenedDescendantOfDeletedForks(t *testing.T) {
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
	for _, namespace := range []string{"team", "first"} { // These would count too: they have the same root, the secret, and no live parent.
		require.NoError(t, f.admin.PurgeRepository(t.Context(), getLevelName(namespace, lastDepth)))
	}
	pruned, expectedNames := getLevelName("copy", 1), []string{getLevelName("copy", lastDepth), "copy/single"}
	tree.RunGit("push", "--force", f.getRemote(pruned), commits[0]+":main")
	f.requireCopiesInForks(pruned, commits[1], expectedNames...)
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
	f.commitFile("other/later", inlineBytes)
	withoutCopy := f.pruneNow("team/base")
	tree.RunGit("push", f.getRemote("other/later"), secretCommit+":refs/heads/copy")
	require.Equal(t, withoutCopy, f.pruneNow("team/base"))
	require.Empty(t, f.listHolders("team", secretCommit))

	f.forkRepository("other/later", api.ForkRequest{Name: "other/restricted", Commit: firstCommit})
	require.NoError(t, f.admin.PurgeRepository(t.Context(), "other/later"))
	require.Equal(t, 1, f.pruneNow("team/base").RetainingForks)
	require.Equal(t, []string{"other/restricted"}, f.listHolders("other", secretCommit))
	require.Empty(t, searchInPages(t, f.newNamespaceClient("other"), "other", "10", secretCommit))
}

func TestRestore_countsAFlattenedDescendantInABackupOfAnEarlierRelease(t *testing.T) {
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
	require.NoError(t, f.admin.PurgeRepository(t.Context(), getLevelName("team", lastDepth)))
	require.Equal(t, 1, f.pruneNow(pruned).RetainingForks)
	require.Equal(t, []string{descendant}, f.listHolders("copy", commits[1]))
}

func TestRestore_countsAGrandchildWithACopyOfItsLiveRoot(t *testing.T) {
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
	f.requireCopiesInForks("team/root", secretCommit, "team/grandchild")
	require.True(t, f.isCommitReadable("team/grandchild", secretCommit))
}
