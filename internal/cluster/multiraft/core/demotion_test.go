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
