package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
)

func TestDemotion_sendsLivenessQueries(t *testing.T) {
	g, leader, silent, third := startThreeVoters(t)
	leader.failsDials = true
	g.blockLinks(leader, silent)
	g.runTicks(2 * idleTicks)
	require.Equal(t, third.id, leader.node.getPeer(silent.id).livenessReporter)
}

// A group that still counts a lost voter stops if a second voter restarts.
func TestDemotion_endsWithinASecondAtTheDefaultShardCount(t *testing.T) {
	const ledGroupCount = 8192 / 2
	g, leader, second, lost := startThreeVoters(t)
	var applications []*testNode
	for _, n := range g.nodes {
		for index := range model.ShardID(ledGroupCount - 1) {
			application := &testNode{group: g, id: n.id}
			application.Replica = n.node.OpenReplica(testShard+1+index, application, Position{}, n.GetReplicas(testShard))
			applications = append(applications, application)
		}
	}
	countLedGroups := func(voterCount int) (count int) {
		for _, application := range applications {
			for len(application.tasks) > 0 {
				application.runStep()
			}
		}
		g.runUntilIdle()
		for _, r := range leader.node.replicas {
			count += int(encodeBool(r.getServingTerm() != 0 && len(r.dispatched.Voters) == voterCount))
		}
		return count
	}
	g.runUntil(func() bool { return countLedGroups(3) == ledGroupCount })
	g.blockLinks(lost, leader, second)
	g.runUntil(func() bool { return countLedGroups(2) > 0 })
	for range time.Second / TickInterval {
		g.runTicks(1)
		countLedGroups(2)
	}
	require.Equal(t, ledGroupCount, countLedGroups(2))
}

// The status shows a demotion one sync before a restart can rely on it. One stored record of its commit is enough.
func TestDemotion_outlastsARestartOnceOneVoterHasStoredItsCommit(t *testing.T) {
	for storedCount := range 3 {
		g, leader, second, lost := startThreeVoters(t)
		remaining := []*testNode{leader, second}
		g.blockLinks(lost, remaining...)
		leader.changeRole(AddLearner, lost).requireSuccess()
		g.runUntil(func() bool { return len(second.GetStatus().Voters) == 2 }, remaining...)
		for index, n := range remaining {
			disk := n.copyDisk()
			if index >= storedCount {
				last := disk.records[len(disk.records)-1]
				require.EqualValues(t, recordState, last.data[0])
				disk.records, disk.endOffset = disk.records[:len(disk.records)-1], last.location.Offset
			}
			n.restartWithDisk(disk)
		}
		g.runTicks(2*longTicks, remaining...)
		require.Equal(t, storedCount > 0, findServingLeader(remaining) != nil, "%d voters have stored the commit", storedCount)
		g.unblockLinks()
		g.runUntil(func() bool { return findServingLeader(g.nodes) != nil })
	}
}
