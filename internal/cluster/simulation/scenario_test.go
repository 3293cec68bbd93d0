package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/multiraft/core"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/support/prerequisite"
)

const (
	scenarioShard model.ShardID = 1
	// unlimited outlasts every scenario.
	unlimited = time.Hour
)

// scenario is a history without random faults, which a test scripts on virtual time.
type scenario struct {
	*simulation
	t *testing.T
	// leader, first and second are the initial voters of scenarioShard.
	leader, first, second, spare *node
}

func startScenario(t *testing.T, seed uint64) *scenario {
	s := &scenario{simulation: newSimulation(Options{Seed: seed}), t: t}
	s.isReconciling, s.network.meanLatency = false, time.Millisecond
	s.startCluster(4, time.Millisecond)
	voters := s.placement.Shards[scenarioShard].Replicas
	s.leader, s.first, s.second = s.nodesByID[voters[0]], s.nodesByID[voters[1]], s.nodesByID[voters[2]]
	for _, n := range s.nodes {
		if n.tickInterval = core.TickInterval; !slices.Contains(voters, n.id) {
			s.spare = n
		}
	}
	s.waitUntil(func() bool {
		s.callLeader(scenarioShard, func(r *replica) { _ = r.raft.TransferLeadership(s.leader.id) })
		return s.isLeader(s.leader)
	})
	s.runFor(time.Second + s.drawDelay(time.Second))
	return s
}

func (s *scenario) waitUntil(condition func() bool) {
	s.t.Helper()
	for deadline := s.now + convergenceTimeout; !condition(); s.runFor(s.network.meanLatency / 2) {
		require.Less(s.t, s.now, deadline, "seed %d", s.Seed)
	}
}

func (s *scenario) getStatus(n *node) core.Status {
	return n.getReplica(scenarioShard).raft.GetStatus()
}

func (s *scenario) isLeader(n *node) bool { return n.getReplica(scenarioShard).servingTerm != 0 }

func (s *scenario) dropLinks(a, b *node) {
	s.network.droppedUntil[link{a, b}], s.network.droppedUntil[link{b, a}] = unlimited, unlimited
}

func (s *scenario) restartNode(n *node, image *disk) {
	n.process, n.disk = nil, image
	s.startProcess(n)
}

func (s *scenario) commitEntry() {
	s.t.Helper()
	isCommitted := false
	s.waitUntil(func() bool {
		s.submitCommand(scenarioShard, &catalog.Command{Time: int64(s.now)}, func(catalog.Outcome) { isCommitted = true })
		s.runFor(20 * time.Millisecond)
		return isCommitted
	})
}

func (s *scenario) changeMembership(change core.MembershipChange, n *node) {
	isApplied := false
	s.waitUntil(func() bool {
		s.callLeader(scenarioShard, func(r *replica) {
			r.raft.ChangeMembership(change, n.id, callback[any](func(_ any, err error) { isApplied = isApplied || err == nil }))
		})
		s.runFor(20 * time.Millisecond)
		return isApplied
	})
}

func (s *scenario) addSpareVoter() {
	s.spare.process.openReplica(scenarioShard, nil)
	s.changeMembership(core.AddLearner, s.spare)
	s.changeMembership(core.Promote, s.spare)
}

func TestFailover_takesAtMostTwoVirtualSeconds(t *testing.T) {
	prerequisite.SkipIfShort(t)
	for name, injectFault := range map[string]func(*scenario){
		"killed":  func(s *scenario) { s.leader.process = nil },
		"paused":  func(s *scenario) { s.leader.process.pausedUntil = unlimited },
		"cut off": func(s *scenario) { s.dropLinks(s.leader, s.first); s.dropLinks(s.leader, s.second) },
		"cannot send": func(s *scenario) {
			s.network.droppedUntil = map[link]time.Duration{{s.leader, s.first}: unlimited, {s.leader, s.second}: unlimited}
		},
		"cannot receive": func(s *scenario) {
			s.network.droppedUntil = map[link]time.Duration{{s.first, s.leader}: unlimited, {s.second, s.leader}: unlimited}
		},
		"full disk": func(s *scenario) { s.leader.diskFailsUntil = unlimited; s.commitEntry() },
	} {
		t.Run(name, func(t *testing.T) {
			var durations []time.Duration
			for seed := range uint64(50) {
				s := startScenario(t, seed)
				injectFault(s)
				startTime := s.now
				s.waitUntil(func() bool { return s.isLeader(s.first) || s.isLeader(s.second) })
				durations = append(durations, s.now-startTime)
			}
			slices.Sort(durations)
			t.Logf("median %v, maximum %v", durations[len(durations)/2], slices.Max(durations))
			require.LessOrEqual(t, slices.Max(durations), 2*time.Second)
		})
	}
}

func TestIdleNode_skipsTicksAndStillFailsOver(t *testing.T) {
	var durations []time.Duration
	for seed := range uint64(20) {
		s := startScenario(t, seed)
		term := s.getStatus(s.leader).Term
		s.runFor(time.Minute)
		require.Equal(t, term, s.getStatus(s.leader).Term)
		s.leader.process.core.Tick()
		require.Equal(t, core.HeartbeatTicks-1, s.leader.process.core.SkipIdleTicks())

		s.leader.process = nil
		startTime := s.now
		s.waitUntil(func() bool { return s.isLeader(s.first) || s.isLeader(s.second) })
		durations = append(durations, s.now-startTime)
	}
	t.Logf("minimum %v, maximum %v", slices.Min(durations), slices.Max(durations))
	require.LessOrEqual(t, slices.Max(durations), 2*time.Second)
}

func TestLeader_keepsItsTerm(t *testing.T) {
	for name, injectFault := range map[string]func(*scenario){
		"partial partition": func(s *scenario) { s.dropLinks(s.leader, s.first) },
		"paused follower":   func(s *scenario) { s.first.process.pausedUntil = s.now + 5*time.Second },
		"starved cluster": func(s *scenario) {
			for _, n := range s.nodes {
				n.process.pausedUntil = s.now + 5*time.Second
			}
		},
		"slow disks": func(s *scenario) {
			for _, n := range s.nodes {
				n.diskFailsUntil = s.now + 5*time.Second
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(10) {
				s := startScenario(t, seed)
				term := s.getStatus(s.leader).Term
				injectFault(s)
				s.commitEntry()
				s.runFor(6 * time.Second)
				clear(s.network.droppedUntil)
				s.runFor(2 * time.Second)
				require.Equal(t, term, s.leader.getReplica(scenarioShard).servingTerm, "seed %d", seed)
			}
		})
	}
}

func TestRequests_useFewestBatchesAndRecords(t *testing.T) {
	s := startScenario(t, 1)
	countBatches := func(operation func()) int {
		// The operation falls between two heartbeats.
		count := s.counters["batch"]
		s.waitUntil(func() bool { return s.counters["batch"] > count })
		s.runFor(20 * time.Millisecond)
		count = s.counters["batch"]
		operation()
		s.runFor(20 * time.Millisecond)
		return s.counters["batch"] - count
	}
	recordCount := len(s.first.disk.records)
	require.Equal(t, 4, countBatches(s.commitEntry), "an append and an acknowledgment per follower")
	isConfirmed := false
	require.Equal(t, 2, countBatches(func() { s.readShard(scenarioShard, func(*replica) { isConfirmed = true }) }))
	require.True(t, isConfirmed)
	require.Equal(t, s.getStatus(s.leader).Applied, s.getStatus(s.first).Applied)
	require.Len(t, s.first.disk.records, recordCount+1)
}

func TestForceRecover_keepsTheBestSurvivingLog(t *testing.T) {
	s := startScenario(t, 1)
	s.addSpareVoter()
	s.dropLinks(s.leader, s.first)
	s.commitEntry()
	applied := s.getStatus(s.leader).Applied
	s.leader.process, s.second.process = nil, nil
	s.runFor(2 * time.Second)
	s.first.getReplica(scenarioShard).raft.ForceRecover()
	s.spare.getReplica(scenarioShard).raft.ForceRecover()
	s.commitEntry()
	s.waitUntil(func() bool { return s.getStatus(s.first).Applied > applied })
	require.ElementsMatch(t, []model.NodeID{s.first.id, s.spare.id}, s.getStatus(s.first).Voters)
}

func TestLog_isRetainedForAbsentFollowerAndShrinksWhenIdle(t *testing.T) {
	s := startScenario(t, 1)
	s.first.process = nil
	s.commitEntry()
	endOffset := s.leader.disk.endOffset
	s.runFor(30 * time.Second)
	applied := s.getStatus(s.leader).Applied
	require.Equal(t, applied, s.leader.disk.checkpoints[scenarioShard].position.Index)
	s.startProcess(s.first)
	s.waitUntil(func() bool { return s.getStatus(s.first).Applied == applied })
	require.Zero(t, s.counters["snapshot"])
	s.waitUntil(func() bool { return s.leader.disk.startOffset >= endOffset })
}

func TestLog_isTruncatedByAgeUnderLightLoad(t *testing.T) {
	// The seeds draw different values of CheckpointBytes, and the load never reaches the largest.
	for seed := range uint64(4) {
		s := startScenario(t, seed)
		s.commitEntry()
		endOffsets := map[*node]uint64{s.leader: s.leader.disk.endOffset, s.first: s.first.disk.endOffset}
		for end := s.now + 6*time.Minute; s.now < end; s.runFor(10 * time.Second) {
			s.commitEntry()
		}
		for n, endOffset := range endOffsets {
			require.GreaterOrEqual(t, n.disk.startOffset, endOffset, "seed %d", seed)
		}
	}
}

func TestStaleDisk_electsNobodyUntilEveryVoterReports(t *testing.T) {
	s := startScenario(t, 1)
	image := s.first.disk.copyImage()
	s.dropLinks(s.leader, s.second)
	s.commitEntry()
	applied := s.getStatus(s.leader).Applied
	s.leader.process = nil
	s.restartNode(s.first, image)
	s.runFor(10 * time.Second)
	require.False(t, s.isLeader(s.first) || s.isLeader(s.second))
	clear(s.network.droppedUntil)
	s.startProcess(s.leader)
	s.waitUntil(func() bool { return s.getStatus(s.first).Applied > applied })
}

// Only the emptied disk knew that the removal was committed, and the destroyed replica had the
// longest log.
func TestStaleDisk_ignoresLogOfDestroyedVoter(t *testing.T) {
	s := startScenario(t, 1)
	s.addSpareVoter()
	leader, endOffset := s.leader.getReplica(scenarioShard), s.spare.disk.endOffset
	leader.runTask(func() {
		leader.raft.ChangeMembership(core.RemoveReplica, s.spare.id, callback[any](func(any, error) {}))
	})
	s.network.droppedUntil = map[link]time.Duration{{s.leader, s.first}: unlimited, {s.leader, s.second}: unlimited}
	leader.runTask(func() { leader.proposeCommand(&catalog.Command{}, func(catalog.Outcome) {}) })
	s.waitUntil(func() bool { return len(s.getStatus(s.leader).Voters) == 3 && s.spare.disk.endOffset > endOffset })
	s.spare.process.core.StopReplica(s.spare.getReplica(scenarioShard).raft)

	s.restartNode(s.leader, newDisk())
	s.leader.process.openReplica(scenarioShard, nil)
	clear(s.network.droppedUntil)
	s.commitEntry()
}

// A voter that does not know that its removal is committed campaigns. One vote that it receives
// is then lost with a disk, and its other request is delayed until that disk is back in use.
func TestStaleDisk_fencesElectionOfRemovedVoter(t *testing.T) {
	s := startScenario(t, 1)
	removed := s.spare
	s.addSpareVoter()
	s.changeMembership(core.RemoveReplica, removed)
	term, image := s.getStatus(s.leader).Term, s.first.disk.copyImage()

	s.leader.process.pausedUntil = s.now + 3*time.Second
	s.dropLinks(s.leader, s.second)
	s.dropLinks(s.leader, removed)
	s.dropLinks(s.first, s.second)
	// The pre-vote of second arrives while the link to first is held.
	s.network.heldUntil[link{s.first, removed}] = s.now + 2*time.Second
	s.runFor(2*time.Second - time.Microsecond)
	releaseTime := s.now + 5*time.Second
	s.network.heldUntil[link{removed, s.second}] = releaseTime
	s.waitUntil(func() bool { return s.getStatus(s.first).Term > term })
	s.runFor(50 * time.Millisecond)
	removed.process.pausedUntil = releaseTime

	// second reports to first, but cannot lead.
	s.second.process.core.StartLeadershipTransfer()
	delete(s.network.droppedUntil, link{s.first, s.second})
	delete(s.network.droppedUntil, link{s.second, s.first})
	s.restartNode(s.first, image)
	s.commitEntry()
	require.Equal(t, term, s.getStatus(s.leader).Term)
	s.runFor(releaseTime + time.Second - s.now)
	require.Equal(t, term, s.getStatus(s.second).Term, "the removed voter received a third vote")
}

func TestLeader_staysWhileEveryDiskIsSlow(t *testing.T) {
	var termCount uint64
	var longestWrite time.Duration
	for seed := range uint64(10) {
		s := startScenario(t, seed)
		s.isReconciling = true
		term := s.getStatus(s.leader).Term
		for _, n := range s.nodes {
			n.meanSyncLatency = 1700 * time.Millisecond
		}
		lastWriteTime := s.now
		for deadline := s.now + time.Minute; s.now < deadline; s.runFor(50 * time.Millisecond) {
			s.submitCommand(scenarioShard, &catalog.Command{}, func(catalog.Outcome) { lastWriteTime = s.now })
			longestWrite = max(longestWrite, s.now-lastWriteTime)
		}
		termCount += s.getStatus(s.leader).Term - term
	}
	t.Logf("%d new terms in 10 minutes; longest time without a write %v", termCount, longestWrite)
	require.LessOrEqual(t, termCount, uint64(10))
}
