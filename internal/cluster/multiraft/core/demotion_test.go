package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
	"gitfleet/internal/support/knownbug"
)

func TestDemotion_sendsLivenessQueries(t *testing.T) {
	g, leader, silent, third := startThreeVoters(t)
	leader.failsDials = true
	g.blockLinks(leader, silent)
	g.runTicks(2 * idleTicks)
	require.Equal(t, third.id, leader.node.getPeer(silent.id).livenessReporter)
}

// ledGroupCount is the number of groups that each of two survivors leads at the default shard count.
const ledGroupCount = 8192 / 2

// loseVoterOfManyGroups disconnects one voter of ledGroupCount groups. countLedGroups counts those with a leader and voterCount voters.
func loseVoterOfManyGroups(t *testing.T) (_ *testGroup, countLedGroups func(voterCount int) int) {
	g, leader, second, lost := startThreeVoters(t)
	var applications []*testNode
	for _, n := range g.nodes {
		for index := range model.ShardID(ledGroupCount - 1) {
			application := &testNode{group: g, id: n.id}
			application.Replica = n.node.OpenReplica(testShard+1+index, application, Position{}, n.GetReplicas(testShard))
			applications = append(applications, application)
		}
	}
	countLedGroups = func(voterCount int) (count int) {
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
	return g, countLedGroups
}

// A group that still counts a lost voter stops if a second voter restarts.
func TestDemotion_endsWithinASecondAtTheDefaultShardCount(t *testing.T) {
	g, countLedGroups := loseVoterOfManyGroups(t)
	g.runUntil(func() bool { return countLedGroups(2) > 0 })
	for range time.Second / TickInterval {
		g.runTicks(1)
		countLedGroups(2)
	}
	require.Equal(t, ledGroupCount, countLedGroups(2))
}

func TestDemotion_knownIssueEndsLaterThanTwoSecondsAfterTheLoss(t *testing.T) {
	g, countLedGroups := loseVoterOfManyGroups(t)
	for range 2 * time.Second / TickInterval {
		g.runTicks(1)
		countLedGroups(2)
	}
	demotedCount := countLedGroups(2)
	g.runUntil(func() bool { return countLedGroups(2) == ledGroupCount })
	knownbug.ExpectFailure(t, "a second failure is not tolerated 2 s after the first", func(t require.TestingT) { require.Equal(t, ledGroupCount, demotedCount) })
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
