package core

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/wal"
	"gitfleet/internal/support/status"
)

var errDiskFailed = errors.New("the disk failed")

func TestTruncation_keepsEntriesUntilTheirCheckpointIsDurable(t *testing.T) {
	g := startGroup(t, 1)
	n := g.nodes[0]
	n.proposeValue("a").requireSuccess()
	n.isApplyPaused = true
	checkpoint := n.runCheckpoint()
	n.proposeValue("during the checkpoint")
	g.runTicks(longTicks)
	checkpoint.requirePending("the state is not saved")
	diskBeforeCheckpoint := n.copyDisk()

	n.isApplyPaused = false
	g.runUntilIdle()
	checkpoint.requireSuccess()
	n.checkpointError = errDiskFailed
	n.runCheckpoint().requireCode(status.Internal)
	g.runTicks(longTicks)
	require.NotZero(t, n.log.base.index, "the log was not truncated")
	for _, disk := range []testDisk{n.copyDisk(), diskBeforeCheckpoint} {
		n.restartWithDisk(disk)
		g.runTicks(longTicks)
		require.Equal(t, []string{"a", "during the checkpoint"}, n.values)
	}
}

func TestTruncation_shrinksIdleLogThatEndsWithCopiedStates(t *testing.T) {
	g := startGroup(t, 1)
	n := g.nodes[0]
	n.proposeValue("a").requireSuccess()
	n.runCheckpoint().requireSuccess()
	n.proposeValue("b").requireSuccess()
	entriesEnd := n.disk.endOffset
	g.runTicks(2 * idleTicks)
	require.GreaterOrEqual(t, n.shrinkOffset, entriesEnd)

	idleEnd := n.disk.endOffset
	g.runTicks(idleTicks)
	require.Equal(t, idleEnd, n.disk.endOffset, "an idle node appended records")
}

func TestTruncation_keepsADurableCopyOfTermAndVote(t *testing.T) {
	for _, isSyncPaused := range []bool{false, true} {
		g, _, candidate, voter := startThreeVoters(t)
		term := voter.log.term + 5
		require.True(t, candidate.requestVote(voter, term, voter.log.getLast()))
		g.blockLinks(voter, g.nodes...)
		voter.runCheckpoint().requireSuccess()
		voter.isSyncPaused = isSyncPaused
		g.runTicks(longTicks, voter)
		voter.restartWithDisk(voter.copyDisk())
		require.Equal(t, []uint64{term, uint64(candidate.id)}, []uint64{voter.log.term, voter.log.vote})
	}
}

func TestSnapshot_neverMovesTheStateBack(t *testing.T) {
	_, leader, follower, _ := startThreeVoters(t)
	leader.runCheckpoint().requireSuccess()
	for range 3 {
		leader.proposeValue("a").requireSuccess()
	}
	follower.ReportFetch(leader.disk.checkpoint.position, nil)
	require.False(t, follower.snapshot.isInstalling, "the snapshot is behind the committed entries")
	follower.ReportFetch(Position{Index: 100}, errDiskFailed)
	require.False(t, follower.snapshot.isInstalling, "the transfer failed")
	follower.DiscardState(errDiskFailed)
	follower.ReportFetch(leader.disk.checkpoint.position, nil)
	require.False(t, follower.snapshot.isInstalling, "the snapshot is behind the discarded state")
}

func TestSnapshot_dropsAConflictingLog(t *testing.T) {
	g, deposed, second, third := startThreeVoters(t)
	g.blockLinks(deposed, second, third)
	for range 5 {
		deposed.proposeValue("uncommitted")
	}
	g.electLeader(second, third)
	second.runCheckpoint().requireSuccess()
	disk := deposed.copyDisk()
	disk.checkpoint = second.disk.checkpoint // The node crashed directly after an installation.
	deposed.restartWithDisk(disk)
	require.Equal(t, second.log.getLast(), deposed.log.getLast())
}

func TestSnapshot_failedInstallationDiscardsTheState(t *testing.T) {
	g, leader, follower, _ := startThreeVoters(t)
	leader.proposeValue("a").requireSuccess()
	g.runTicks(HeartbeatTicks)
	g.blockLinks(leader, follower)
	leader.proposeValue("b").requireSuccess()
	leader.runCheckpoint().requireSuccess()
	follower.installError = errDiskFailed
	follower.StartFetch(leader.id)
	g.runUntilIdle()
	follower.installError = nil
	g.unblockLinks()
	g.runTicks(longTicks)
	require.Equal(t, []string{"a", "b"}, follower.values)
}

func TestUnreadableEntry_isNeverAppliedAndMakesTheDiskStale(t *testing.T) {
	g, leader, damaged, third := startThreeVoters(t)
	leader.proposeValue("a").requireSuccess()
	damaged.readError = wal.ErrCorrupt
	damaged.restartWithDisk(damaged.copyDisk())
	g.runUntil(func() bool { return slices.Equal(damaged.values, []string{"a"}) })

	g.blockLinks(damaged, third)
	damaged.DiscardState(wal.ErrCorrupt)
	g.runTicks(longTicks, damaged)
	require.True(t, damaged.isAwaitingReports())
}

func TestReplay_commitsOnlyEntriesThatWereCommitted(t *testing.T) {
	g, deposed, second, third := startThreeVoters(t)
	g.blockLinks(deposed, second, third)
	for range 5 {
		deposed.proposeValue("uncommitted")
	}
	g.electLeader(second, third)
	second.proposeValue("a").requireSuccess()
	g.unblockLinks()
	g.runTicks(4 * HeartbeatTicks)
	deposed.log.writeState()
	records := deposed.disk.records
	for start := range records {
		for end := start; end <= len(records); end++ {
			replay := NewReplay()
			for _, record := range slices.Concat(records[:start], records[end:]) {
				require.NoError(t, replay.AddRecord(record.location, record.data))
			}
			if log := replay.getLog(testShard); log.commit > log.base.index {
				require.Equal(t, second.log.getTerm(log.commit), log.getTerm(log.commit), "without the records %d to %d", start, end)
			}
		}
	}
}
