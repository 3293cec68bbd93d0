package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/placement/plan"
	"gitfleet/internal/model"
)

const delayedShardCount = 1000

// countDueTransfers runs a round in which each shard is to be transferred to node 1.
func (d *transferDelays) countDueTransfers(joining model.NodeID, now time.Time) (count int) {
	view := &mapView{Map: &plan.Map{Shards: []plan.Shard{{Joining: []model.NodeID{joining}}}}}
	d.beginRound()
	for shard := range model.ShardID(delayedShardCount) {
		if !d.isDelayed(view, shard, 1, now) {
			count++
		}
	}
	return count
}

func TestTransferDelays_spreadTransfersAfterTheLastMoveOfTheirTarget(t *testing.T) {
	var delays transferDelays
	start := time.Now()
	require.Zero(t, delays.countDueTransfers(1, start))
	moveEnd := start.Add(time.Minute)
	require.Zero(t, delays.countDueTransfers(1, moveEnd))
	require.InDelta(t, delayedShardCount/2, delays.countDueTransfers(2, moveEnd.Add(transferSpread/2)), delayedShardCount/4)
	require.Equal(t, delayedShardCount, delays.countDueTransfers(2, moveEnd.Add(transferSpread)))

	delays.beginRound()
	require.Zero(t, delays.countDueTransfers(2, moveEnd.Add(time.Hour)), "later transfers are spread again")
}

func TestTransferDelays_endDuringAMoveThatDoesNot(t *testing.T) {
	var delays transferDelays
	start := time.Now()
	require.Zero(t, delays.countDueTransfers(1, start))
	require.Equal(t, delayedShardCount, delays.countDueTransfers(1, start.Add(maxTransferDelay)))
}
