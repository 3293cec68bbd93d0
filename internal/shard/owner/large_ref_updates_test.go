package owner

import (
	"fmt"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/object"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/knownbug"
	"gitfleet/internal/support/prerequisite"
	"gitfleet/internal/worker/repodb"
)

func countExclusiveCalls(t *testing.T) (count float64) {
	families, err := prometheus.DefaultGatherer.Gather()
	require.NoError(t, err)
	for _, family := range families {
		if family.GetName() == "gitfleet_worker_exclusive_calls_total" {
			count += family.Metric[0].GetCounter().GetValue()
		}
	}
	return count
}

// It is not parallel, because it reads a metric of the process.
func TestCheckpoint_updatesALargeDatabaseOnceForSeveralBatchesOfEffects(t *testing.T) {
	prerequisite.SkipIfShort(t)
	n := startSingleOwner(t)
	target := n.createTarget("a/b")
	var tip object.ID
	suffix := strings.Repeat("/"+strings.Repeat("x", 199), 4)
	pushRefs := func(pushCount int) {
		for range pushCount { // Each effect has about 1.7 MB, so three fill a batch.
			push := newPushCall(target, tip, 0)
			update := push.Request.Updates[0]
			for index := range 2000 {
				update.Name = fmt.Sprint("refs/heads/", index, suffix)
				push.Request.Updates = append(push.Request.Updates, update)
			}
			requireCall(n, shardapi.Push, push)
			tip = update.New
		}
	}
	pushRefs(9)
	require.NoError(t, n.runCheckpoint(n))

	pushRefs(4)
	n.pushRandomFiles(target, tip, 1, 2*model.MaxInlinePackBytes) // Its pack is a row extent.
	version, initialCount := n.getState(target).GetLayerID(), countExclusiveCalls(t)
	require.GreaterOrEqual(t, version.Seq, uint64(9+4+1))
	require.NoError(t, n.runCheckpoint(n))
	callCount := countExclusiveCalls(t) - initialCount
	require.NoError(t, repodb.Verify(n.directory, version))
	require.Positive(t, callCount)
	knownbug.ExpectFailure(t, "each batch of effects verifies and prunes the whole database", func(t require.TestingT) {
		require.EqualValues(t, 1, callCount)
	})
}
