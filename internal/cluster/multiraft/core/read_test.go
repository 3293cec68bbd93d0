package core

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

var noTermReport model.TermReport

// startUnansweredRead returns a read whose requests were lost, and its round.
func startUnansweredRead(g *testGroup, leader *testNode) (read *testOutcome, round uint64) {
	g.blockLinks(leader, g.nodes...)
	read = leader.startRead(noTermReport)
	g.unblockLinks()
	read.requirePending("no follower has answered")
	return read, leader.leadership.readRound
}

func TestRead_needsAMajorityOfTheVoters(t *testing.T) {
	for voterCount := 2; voterCount <= 5; voterCount++ {
		g := startGroup(t, voterCount)
		leader, learner := g.nodes[0], g.addLearner()
		read, round := startUnansweredRead(g, leader)
		learner.sendMessage(leader, messageReadResponse, leader.log.term, round)
		for _, voter := range g.nodes[1 : voterCount/2+1] {
			read.requirePending("a learner and a minority have answered")
			voter.sendMessage(leader, messageReadResponse, leader.log.term, round)
		}
		read.requireSuccess()
	}
}

func TestRead_isNotConfirmedByADemotedVoter(t *testing.T) {
	g, leader, second, demoted := startThreeVoters(t)
	g.blockLinks(demoted, leader, second)
	g.runUntil(func() bool { return slices.Contains(leader.GetStatus().Learners, demoted.id) })
	g.unblockLinks()
	g.runTicks(longTicks)
	g.blockLinks(leader, second)
	read := leader.startRead(demoted.GetTermReport())
	g.runTicks(longTicks)
	read.requireCode(status.NotLeader)
}

func TestRead_ignoresAnswersOfEarlierRoundsAndOtherTerms(t *testing.T) {
	g, leader, second, _ := startThreeVoters(t)
	leader.startRead(noTermReport).requireSuccess()
	earlier, earlierRound := startUnansweredRead(g, leader)
	read, round := startUnansweredRead(g, leader)
	second.sendMessage(leader, messageReadResponse, leader.log.term, earlierRound)
	earlier.requireSuccess()
	read.requirePending("the answer is to a round that began before the read")
	second.sendMessage(leader, messageReadResponse, leader.log.term-1, round)
	read.requirePending("the answer is of an earlier term")
}

func TestRead_failsOnADeposedLeader(t *testing.T) {
	g, deposed, second, third := startThreeVoters(t)
	g.blockLinks(deposed, second, third)
	g.electLeader(second, third)
	g.unblockLinks()
	g.blockLinks(deposed, second)
	read := deposed.startRead(third.GetTermReport())
	deposed.repeatReadRound()
	g.runUntilIdle()
	read.requirePending("the follower is in a later term")
	g.runTicks(longTicks)
	read.requireCode(status.NotLeader)
}

func TestRead_waitsUntilCommittedEntriesAreApplied(t *testing.T) {
	g, leader, second, _ := startThreeVoters(t)
	leader.isApplyPaused = true
	leader.proposeValue("a")
	reads := []*testOutcome{leader.startRead(noTermReport), leader.startRead(second.GetTermReport())}
	for _, read := range reads {
		read.requirePending("a committed entry is not applied")
	}
	leader.isApplyPaused = false
	g.runUntilIdle()
	for _, read := range reads {
		read.requireSuccess()
	}
}

// A new leader does not know which entries its predecessor has acknowledged.
func TestRead_waitsForTheFirstEntryOfTheTerm(t *testing.T) {
	g, first, second, third := startThreeVoters(t)
	first.proposeValue("acknowledged").requireSuccess()
	g.blockLinks(first, second, third)
	third.isSyncPaused = true
	g.runUntil(func() bool { return third.log.vote == uint64(second.id) }, second, third)
	third.node.ReportSynced(third.node.GetEndOffset())
	g.runUntilIdle()
	require.NotNil(t, second.leadership)
	require.Empty(t, second.values)

	second.startRead(noTermReport).requirePending("no entry of the term is committed")
	read := second.startRead(third.GetTermReport())
	read.requirePending("no entry of the term is committed")
	third.isSyncPaused = false
	g.runUntilIdle()
	read.requireSuccess()
}

func TestTermReport_replacesARoundOnlyIfItCompletesAQuorumInTheTerm(t *testing.T) {
	g, leader, second, _ := startThreeVoters(t)
	learner, term := g.addLearner(), leader.log.term
	g.blockLinks(leader, g.nodes...)
	leader.startRead(second.GetTermReport()).requireSuccess()
	for reason, termReport := range map[string]model.TermReport{
		"the reporter is in a later term":    {Node: second.id, Term: term + 1},
		"the reporter is in an earlier term": {Node: second.id, Term: term - 1},
		"the reporter is a learner":          learner.GetTermReport(),
		"the reporter is the leader":         leader.GetTermReport(),
		"the reporter is no member":          {Node: 99, Term: term},
	} {
		leader.startRead(termReport).requirePending(reason)
	}

	g = startGroup(t, 4)
	g.blockLinks(g.nodes[0], g.nodes...)
	g.nodes[0].startRead(g.nodes[1].GetTermReport()).requirePending("two of four voters are no majority")
}

func TestReadCondition_isMetExactlyByTheReportsThatReplaceARound(t *testing.T) {
	for voterCount := 2; voterCount <= 5; voterCount++ {
		g := startGroup(t, voterCount)
		g.addLearner()
		for _, reader := range g.nodes {
			confirmedCount := 0
			for _, reporter := range g.nodes {
				for _, term := range []uint64{0, reader.log.term - 1, reader.log.term, reader.log.term + 1} {
					report := model.TermReport{Node: reporter.id, Term: term}
					_, isConfirmed := reader.FindReadIndex(report)
					if require.Equal(t, isConfirmed, reader.GetReadCondition().IsMetBy(report), "%d voters, %+v", voterCount, report); isConfirmed {
						confirmedCount++
					}
				}
			}
			require.Equal(t, reader == g.nodes[0] && voterCount <= 3, confirmedCount == voterCount-1)
			require.False(t, reader.GetReadCondition().IsMetBy(model.TermReport{Term: reader.log.term}))
		}
	}
}

func TestExtendReadRound_completesAReadBeforeTheNextTick(t *testing.T) {
	for silentIndex := 1; silentIndex <= 2; silentIndex++ {
		g := startGroup(t, 3)
		leader := g.nodes[0]
		g.blockLinks(leader, g.nodes[silentIndex])
		read := leader.startRead(noTermReport)
		leader.ExtendReadRound()
		g.runUntilIdle()
		read.requireSuccess()
	}
}

func TestTermReport_changesBeforeAVoteAndIsZeroOutsideRaft(t *testing.T) {
	_, _, second, third := startThreeVoters(t)
	term := third.log.term + 1
	third.isSyncPaused = true
	require.True(t, second.requestVote(third, term, third.log.getLast()))
	require.Equal(t, term, third.GetTermReport().Term)

	third.restartWithDisk(third.copyDisk())
	require.Zero(t, third.GetTermReport().Term, "the replica awaits reports")
	second.node.StopReplica(second.Replica)
	require.Zero(t, second.GetTermReport().Term, "the replica is stopped")
}

func TestRead_isNotReleasedByTheApplicationOfAnEarlierEntry(t *testing.T) {
	g, leader, second, _ := startThreeVoters(t)
	leader.isApplyPaused = true
	leader.proposeValue("a")
	leader.proposeValue("b")
	earlierRead := leader.startRead(noTermReport)
	applyFirstEntry := leader.tasks[0]
	leader.tasks = leader.tasks[1:]
	applyFirstEntry()
	require.Equal(t, []string{"a"}, leader.values)
	reads := []*testOutcome{earlierRead, leader.startRead(noTermReport), leader.startRead(second.GetTermReport())}
	for _, read := range reads {
		read.requirePending("the second committed entry is not applied")
	}
	leader.isApplyPaused = false
	g.runUntilIdle()
	for _, read := range reads {
		read.requireSuccess()
	}
}
