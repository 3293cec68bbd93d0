package core

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCatchUp_busyLeaderSendsFewEntriesForEachAcknowledgment(t *testing.T) {
	const backlogCount = 10 * maxCatchUpEntries
	g, leader, _, lagging := startThreeVoters(t)
	g.blockLinks(lagging, leader)
	for index := range backlogCount {
		leader.proposeValue(fmt.Sprint(index)).requireSuccess()
	}
	g.unblockLinks()
	leader.node.config.BusyEntryCount = 1
	leader.node.tickDeferral()
	require.True(t, leader.node.isBusy)

	// No tick passes, so only acknowledgments continue the catch-up.
	leader.handleSupport(leader.node.getPeer(lagging.id), leader.log.term, 0)
	for roundCount := 0; lagging.log.getLast() != leader.log.getLast(); roundCount++ {
		require.Less(t, roundCount, backlogCount)
		previousIndex := lagging.log.getLast().index
		lagging.isSyncPaused = true
		g.runUntilIdle()
		require.LessOrEqual(t, lagging.log.getLast().index-previousIndex, uint64(2*maxCatchUpEntries))
		lagging.node.ReportSynced(lagging.node.GetEndOffset())
	}
	lagging.isSyncPaused = false
	g.runTicks(HeartbeatTicks)
	require.Len(t, lagging.values, backlogCount)
}
