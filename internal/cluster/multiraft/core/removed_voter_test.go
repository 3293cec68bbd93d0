package core

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
)

// exemptVoter repeats the exemption of removed on survivors, for which alone time passes.
func (g *testGroup) exemptVoter(removed *testNode, survivors ...*testNode) {
	for range longTicks {
		for _, n := range survivors {
			n.ExemptVoter(removed.id)
		}
		g.runTicks(1, survivors...)
	}
}

// demoteVoter cuts n off until the first node has demoted it.
func (g *testGroup) demoteVoter(n *testNode) {
	g.blockLinks(n, g.nodes...)
	g.runUntil(func() bool { return slices.Contains(g.nodes[0].GetStatus().Learners, n.id) })
}

func TestRecovery_waitsForTheOnlyCurrentDiskHoweverLongItIsGone(t *testing.T) {
	g, current, stale, demoted := startThreeVoters(t)
	oldDisk := stale.copyDisk()
	g.demoteVoter(demoted)
	current.proposeValue("acknowledged").requireSuccess()
	g.unblockLinks()
	g.blockLinks(current, stale, demoted)
	stale.restartWithDisk(oldDisk)
	g.runTicks(retentionTicks+longTicks, stale, demoted)
	require.True(t, stale.isAwaitingReports())
	g.unblockLinks()
	g.runTicks(longTicks)
	for _, n := range g.nodes {
		require.Equal(t, []string{"acknowledged"}, n.values)
	}
}

func TestExemptVoter_givesTheVoteOfTheLastPeerToALearnerInANewEpoch(t *testing.T) {
	g, survivor, removed, learner := startThreeVoters(t)
	g.demoteVoter(learner)
	survivor.proposeValue("acknowledged").requireSuccess()
	g.blockLinks(removed, survivor)
	g.exemptVoter(removed, survivor)
	require.Equal(t, []model.NodeID{survivor.id, removed.id}, survivor.node.buildReport(testShard).latestVoters, "the learner has not reported")

	g.unblockLinks()
	g.blockLinks(removed, survivor, learner)
	g.exemptVoter(removed, survivor, learner)
	require.Equal(t, []model.NodeID{survivor.id, learner.id}, learner.GetStatus().Voters)
	require.Equal(t, []string{"acknowledged"}, learner.values)
	require.NotZero(t, model.GetRecoveryEpoch(survivor.log.term))
}

func TestExemptVoter_isIgnoredWhileTheVoterIsHeard(t *testing.T) {
	g, heard, restarted, _ := startThreeVoters(t)
	g.blockLinks(heard, g.nodes...)
	restarted.startRejoin()
	restarted.ExemptVoter(heard.id)
	g.runTicks(longTicks)
	require.True(t, restarted.isAwaitingReports())
}

func TestExemptVoter_dropsAFloorThatOnlyTheRemovedVoterReaches(t *testing.T) {
	g, removed, restarted, survivor := startThreeVoters(t)
	g.blockLinks(removed, restarted, survivor)
	removed.proposeValue("uncommitted")
	removed.restartWithDisk(removed.copyDisk())
	g.unblockLinks()
	g.blockLinks(removed, survivor)
	restarted.restartWithDisk(restarted.copyDisk())
	g.runUntil(func() bool { return !restarted.isAwaitingReports() }, restarted)
	require.Equal(t, removed.log.getLast(), restarted.rejoin.floor)
	g.blockLinks(removed, restarted)
	g.exemptVoter(removed, restarted, survivor)
	require.NotZero(t, restarted.getServingTerm()+survivor.getServingTerm())
}

// No survivor can detect the stale disk, so the new epoch is the only evidence that entries may be missing.
func TestExemptVoter_beginsAnEpochIfAStaleDiskDropsACommittedEntry(t *testing.T) {
	g, removed, stale, lagging := startThreeVoters(t)
	oldDisk := stale.copyDisk()
	g.blockLinks(lagging, removed, stale)
	removed.proposeValue("dropped").requireSuccess()
	g.unblockLinks()
	g.blockLinks(removed, stale, lagging)
	stale.restartWithDisk(oldDisk)
	g.exemptVoter(removed, stale, lagging)
	require.NotZero(t, model.GetRecoveryEpoch(max(stale.getServingTerm(), lagging.getServingTerm())))
	require.Empty(t, stale.values)
}
