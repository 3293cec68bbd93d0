package owner

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/object"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/setaside"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/storage/durable/durabletest"
	"gitfleet/internal/support/prerequisite"
	"gitfleet/internal/worker/repodb"
)

func TestCheckpoint_syncsTheRemovalOfAReleasedDatabase(t *testing.T) {
	prerequisite.SkipIfShort(t)
	n := startSingleOwner(t)
	target := n.createTarget("a/purged")
	n.pushCommit(target, object.ID{})
	require.NoError(t, n.runCheckpoint(n))
	requireCall(n, shardapi.Delete, &shardapi.ChangeCall{Attempt: newAttempt(), Target: target})
	position := n.getReplica().GetCheckpoint()

	restore := durabletest.FailSyncs(t, repodb.GetShardDirectory(n.directory, 1))
	require.Error(t, n.runCheckpoint(n))
	restore()
	require.Equal(t, position, n.getReplica().GetCheckpoint(), "a power loss could bring back the file, and no replay would remove it")
	require.NoError(t, n.runCheckpoint(n))
	require.NoFileExists(t, repodb.GetPath(n.directory, target.ID))
}

func TestDatabaseScan_removesTheFilesThatNoRecordNames(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	owner, follower, listed, _ := startWithStoredRepository(t)
	var paths []string
	for _, n := range []*testNode{owner, follower} {
		paths = append(paths, repodb.GetPath(n.directory, model.NewRepoID(1)), repodb.GetPath(n.directory, model.NewRepoID(1))+".tmp")
	}
	for _, path := range paths {
		require.NoError(t, os.WriteFile(path, []byte("purged"), 0o600))
	}
	requireCommand(t, owner.waitForLeader(1), catalog.Command{PinRebuild: &catalog.PinRebuild{Epoch: 1}}) // It starts a scan.
	for _, path := range paths {
		waitUntil(t, func() bool {
			_, err := os.Stat(path)
			return os.IsNotExist(err)
		})
	}
	for _, n := range []*testNode{owner, follower} {
		require.FileExists(t, repodb.GetPath(n.directory, listed.ID))
		require.NoDirExists(t, filepath.Join(n.directory, setaside.DirectoryName))
	}
}

func TestScanExtents_retiresAPackWhoseStageARecoveryHasDropped(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	n := startSingleOwner(t)
	dropped := model.UploadID{Shard: 1, Index: 1 << 20, Nonce: 1}.NewExtentID(0)
	require.NoError(t, os.MkdirAll(filepath.Dir(n.extents.GetPath(dropped)), 0o700))
	require.NoError(t, os.WriteFile(n.extents.GetPath(dropped), []byte("secret"), 0o600))
	epoch := model.RecoveryEpoch(0)
	waitUntil(t, func() bool {
		epoch++ // Each epoch starts a scan.
		requireCommand(t, n.waitForLeader(1), catalog.Command{PinRebuild: &catalog.PinRebuild{Epoch: epoch}})
		stored, err := n.extents.List(1)
		return err == nil && len(stored) == 0
	})
}
