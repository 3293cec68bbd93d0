package owner

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/object"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/storage/durable/durabletest"
	"gitfleet/internal/support/prerequisite"
	"gitfleet/internal/worker/repodb"
)

func TestCheckpoint_keepsTheLogUnlessEveryJournalOfItsBatchesIsDurable(t *testing.T) {
	prerequisite.SkipIfShort(t)
	n := startSingleOwner(t)
	targets, tips := make([]shardapi.Target, 40), make([]object.ID, 40)
	for index := range targets {
		targets[index] = n.createTarget(fmt.Sprint("a/", index))
	}
	pushToAll := func() {
		for index, target := range targets {
			tips[index] = n.pushCommit(target, tips[index])
		}
	}
	requireRetry := func(restore func()) {
		t.Helper()
		position := n.getReplica().GetCheckpoint()
		require.ErrorContains(t, n.runCheckpoint(n), "input/output error")
		restore()
		require.Equal(t, position, n.getReplica().GetCheckpoint())
		pushToAll() // The databases that the failed checkpoint wrote are now behind the log and ahead of the catalog.
		waitUntil(t, func() bool { return n.runCheckpoint(n) == nil })
		for _, target := range targets {
			require.NoError(t, repodb.Verify(n.directory, n.getState(target).GetLayerID()))
		}
	}

	pushToAll()
	requireRetry(durabletest.FailWritebacks(t))
	for _, target := range targets[:3] { // The order of a batch is random, and only its last file would report an overwritten error.
		pushToAll()
		requireRetry(durabletest.FailSyncs(t, repodb.GetPath(n.directory, target.ID)))
	}
	pushToAll()
	n.requireDurableDatabases(func() error { return n.runCheckpoint(n) })
}
