package backup

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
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
	getName := func(namespace string, depth int) string { return fmt.Sprint(namespace, "/level-", depth) }
	const prunedDepth = actorapi.MaxAncestors
	var commits []string
	f.Nodes[0].CreateRepository(getName("team", 0))
	for depth := range prunedDepth + 2 {
		commits = append(commits, f.pushFile(tree, getName("team", depth), inlineBytes))
		f.forkRepository(getName("team", depth), api.ForkRequest{Name: getName("team", depth+1)})
	}
	tree.RunGit("push", "--force", f.getRemote(getName("team", prunedDepth)), commits[prunedDepth-1]+":main")
	require.Equal(t, 2, f.pruneNow(getName("team", prunedDepth)).RetainingForks)

	// The second backup is one of restored repositories.
	for _, options := range []backup.RestoreOptions{{Selection: "team", NewName: "first"}, {Selection: "first", NewName: "second"}} {
		f.createBackup(f.admin)
		require.Empty(t, f.restoreBackup(f.admin, options).Failures)
		pruned := getName(options.NewName, prunedDepth)
		expectedNames := []string{getName(options.NewName, prunedDepth+1), getName(options.NewName, prunedDepth+2)}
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
	testcluster.WaitUntil(t, func() error {
		if count := f.pruneNow("copy/batch").RetainingForks; count > 0 {
			return fmt.Errorf("retaining_forks is %d after the purge of the only fork", count)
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

func TestPrune_knownIssueOmitsTheForksOfACopiedMerge(t *testing.T) {
	t.Parallel()
	f, tree := startFixture(t, 1), testcluster.NewWorkTree(t)
	f.Nodes[0].CreateRepository("team/base")
	firstCommit := f.pushFile(tree, "team/base", inlineBytes)
	f.forkRepository("team/base", api.ForkRequest{Name: "team/child"})
	secretCommit := f.pushFile(tree, "team/base", inlineBytes)
	_, err := f.admin.CreateMerge(t.Context(), "team/child", api.MergeRequest{SourceRepo: "team/base", SourceRef: "main", Strategy: api.StrategyMerge})
	require.NoError(t, err)
	f.forkRepository("team/child", api.ForkRequest{Name: "team/grandchild"})
	tree.RunGit("push", "--force", f.getRemote("team/base"), firstCommit+":main")
	names := f.pruneNow("team/base").RetainingForkNames
	require.True(t, f.isCommitReadable("team/grandchild", secretCommit))
	knownbug.ExpectFailure(t, "retaining_forks omits a fork whose merge copied the objects", func(t require.TestingT) {
		require.Equal(t, []string{"team/child", "team/grandchild"}, names)
	})
}

func TestRestore_knownIssueOmitsAFlattenedDescendantOfDeletedForks(t *testing.T) {
	t.Parallel()
	f, tree := startFixture(t, 2), testcluster.NewWorkTree(t)
	getName := func(namespace string, depth int) string { return fmt.Sprint(namespace, "/level-", depth) }
	const lastDepth = actorapi.MaxAncestors + 2
	var commits []string
	f.Nodes[0].CreateRepository(getName("team", 0))
	for depth := range lastDepth {
		commits = append(commits, f.pushFile(tree, getName("team", depth), inlineBytes))
		f.forkRepository(getName("team", depth), api.ForkRequest{Name: getName("team", depth+1)})
	}
	for depth := 2; depth < lastDepth; depth++ {
		require.NoError(t, f.admin.PurgeRepository(t.Context(), getName("team", depth)))
	}
	f.createBackup(f.admin)
	require.Empty(t, f.restoreBackup(f.admin, backup.RestoreOptions{Selection: "team", NewName: "copy"}).Failures)
	tree.RunGit("push", "--force", f.getRemote(getName("copy", 1)), commits[0]+":main")
	names := f.pruneNow(getName("copy", 1)).RetainingForkNames
	require.True(t, f.isCommitReadable(getName("copy", lastDepth), commits[1]))
	knownbug.ExpectFailure(t, "retaining_forks omits a flattened descendant after a restore", func(t require.TestingT) {
		require.Contains(t, names, getName("copy", lastDepth))
	})
}
