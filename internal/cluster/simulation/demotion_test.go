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

func (s *scenario) isVoter(n *node) bool { return slices.Contains(s.getStatus(s.leader).Voters, n.id) }

func TestDemotion_followsEachKindOfLoss(t *testing.T) {
	prerequisite.SkipIfShort(t)
	for name, injectFault := range map[string]func(*scenario){
		"killed":    func(s *scenario) { s.first.process = nil },
		"cut off":   func(s *scenario) { s.dropLinks(s.leader, s.first) },
		"hung disk": func(s *scenario) { s.first.diskFailsUntil = unlimited; s.commitEntry() },
		"unhealthy": func(s *scenario) { s.first.process.core.SetHealthy(false) },
	} {
		t.Run(name, func(t *testing.T) {
			var durations []time.Duration
			for seed := range uint64(20) {
				s := startScenario(t, seed)
				injectFault(s)
				startTime := s.now
				s.waitUntil(func() bool { return !s.isVoter(s.first) })
				durations = append(durations, s.now-startTime)
				s.runFor(5 * time.Second)
				require.Equal(t, []model.NodeID{s.second.id}, s.getStatus(s.leader).CaughtUp)

				s.restartNode(s.second, newDisk())
				s.second.process.openReplica(scenarioShard, nil)
				s.commitEntry()
			}
			t.Logf("minimum %v, maximum %v", slices.Min(durations), slices.Max(durations))
			require.LessOrEqual(t, slices.Max(durations), 4*time.Second)
		})
	}
}

func TestDemotion_sparesVotersWhenAllAreAffected(t *testing.T) {
	prerequisite.SkipIfShort(t)
	for name, setFault := range map[string]func(n *node, deadline time.Duration){
		"stalled disks": func(n *node, deadline time.Duration) { n.diskFailsUntil = deadline },
		"unhealthy nodes": func(n *node, deadline time.Duration) {
			n.process.core.SetHealthy(false)
			n.process.scheduleTask(deadline-n.process.now, func() { n.process.core.SetHealthy(true) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(10) {
				s := startScenario(t, seed)
				for index, n := range s.nodes {
					setFault(n, s.now+19*time.Second+time.Duration(index)*300*time.Millisecond)
				}
				s.commitEntry()
				s.runFor(25 * time.Second)
				require.Zero(t, s.counters["demote"], "seed %d", seed)
			}
		})
	}
}

func TestUnhealthyVoters_electALeaderAsFallback(t *testing.T) {
	s := startScenario(t, 1)
	s.first.process.core.SetHealthy(false)
	s.second.process.core.SetHealthy(false)
	s.leader.process = nil
	s.commitEntry()
}

// The leader's own disk is slow, so the demoted follower and the other one would form the quorum.
func TestDemotion_isStoredByBothRemainingVoters(t *testing.T) {
	s := startScenario(t, 1)
	s.first.process.core.SetHealthy(false)
	s.runFor(1500 * time.Millisecond)
	s.leader.diskFailsUntil = s.now + 1400*time.Millisecond
	s.runFor(1300 * time.Millisecond)
	require.False(t, s.getStatus(s.first).IsVoter, "the demotion has not been proposed")
	require.True(t, s.isVoter(s.first))
	s.waitUntil(func() bool { return !s.isVoter(s.first) })
}

func TestFlappingLink_refusesWritesOnlyDuringChangesOfVoters(t *testing.T) {
	prerequisite.SkipIfShort(t)
	const cycleCount = 10
	for _, outage := range []time.Duration{time.Second, 3 * time.Second} {
		s := startScenario(t, 1)
		s.isReconciling = true
		term, refusedCount, sentCount := s.getStatus(s.leader).Term, 0, 0
		for range cycleCount {
			s.network.droppedUntil = map[link]time.Duration{{s.leader, s.first}: s.now + outage, {s.first, s.leader}: s.now + outage}
			for deadline := s.now + outage + 2*time.Second; s.now < deadline; s.runFor(time.Millisecond) {
				sentCount++
				leader := s.leader.getReplica(scenarioShard)
				leader.runTask(func() {
					leader.raft.Propose(term, nil, callback[any](func(_ any, err error) {
						if err != nil {
							refusedCount++
						}
					}))
				})
			}
			require.True(t, s.isVoter(s.first))
		}
		t.Logf("outages of %v: %d of %d writes refused", outage, refusedCount, sentCount)
		require.LessOrEqual(t, refusedCount, 20*cycleCount)
		require.Equal(t, outage > 2*time.Second, s.counters["demote"] >= cycleCount)
	}
}

func TestReturnedVoter_toleratesTheNextFailureOnceItIsPromoted(t *testing.T) {
	var durations []time.Duration
	for seed := range uint64(20) {
		s := startScenario(t, seed)
		s.isReconciling, s.first.process.pausedUntil = true, s.now+5*time.Second
		s.commitEntry()
		s.runFor(s.first.process.pausedUntil - s.now)
		require.False(t, s.isVoter(s.first))
		startTime := s.now
		s.waitUntil(func() bool { return s.isVoter(s.first) })
		durations = append(durations, s.now-startTime)
		s.second.process = nil
		s.commitEntry()
	}
	slices.Sort(durations)
	t.Logf("median %v, maximum %v", durations[len(durations)/2], slices.Max(durations))
}

func TestRecreate_outranksAReturningReplica(t *testing.T) {
	s := startScenario(t, 1)
	for range 5 {
		s.commitEntry()
	}
	s.runFor(30 * time.Second) // After a checkpoint, the old replica has nothing to apply.
	s.second.process = nil
	s.checker.shards[scenarioShard] = newChecker().shards[scenarioShard]
	for _, n := range []*node{s.leader, s.first} {
		s.restartNode(n, newDisk())
		n.process.openReplica(scenarioShard, nil)
	}
	s.leader.getReplica(scenarioShard).raft.Recreate([]model.NodeID{s.leader.id, s.first.id}, 0)
	s.commitEntry()

	s.startProcess(s.second)
	s.restartNode(s.first, s.first.disk.copyImage())
	s.restartNode(s.leader, s.leader.disk.copyImage())
	s.commitEntry()
}

func (s *scenario) exemptVoterFor(duration time.Duration, removed *node) {
	for deadline := s.now + duration; s.now < deadline; s.runFor(exemptionInterval) {
		s.exemptVoter(removed)
	}
}

func TestExemptVoter_isIgnoredBesideAnEmptyDisk(t *testing.T) {
	s := startScenario(t, 1)
	s.dropLinks(s.leader, s.second)
	s.commitEntry()
	s.leader.process = nil
	s.restartNode(s.first, newDisk())
	s.first.process.openReplica(scenarioShard, nil)
	s.exemptVoterFor(10*time.Second, s.leader)
	require.False(t, s.isLeader(s.first) || s.isLeader(s.second))
}

// The removed voter is only paused. It has applied the promotion of the learner, and those two
// commit an entry after the survivor has had the learner's report.
func TestExemptVoter_keepsEntriesThatFollowAPendingPromotion(t *testing.T) {
	s := startScenario(t, 1)
	removed, survivor, learner := s.leader, s.first, s.second
	learner.process.pausedUntil = s.now + 3*time.Second
	s.runFor(4 * time.Second)
	require.False(t, s.isVoter(learner))
	leader, resumeTime := removed.getReplica(scenarioShard), s.now+5*time.Second
	leader.runTask(func() { leader.raft.ChangeMembership(core.Promote, learner.id, callback[any](func(any, error) {})) })
	s.network.droppedUntil[link{removed, survivor}], s.network.heldUntil[link{removed, learner}] = unlimited, resumeTime
	s.waitUntil(func() bool { return s.isVoter(learner) })
	s.runFor(5 * time.Millisecond)
	isCommitted := false
	leader.runTask(func() { leader.proposeCommand(&catalog.Command{}, func(catalog.Outcome) { isCommitted = true }) })
	removed.process.pausedUntil = resumeTime
	s.dropLinks(removed, survivor)

	s.exemptVoterFor(2*time.Second, removed)
	s.dropLinks(survivor, learner)
	s.exemptVoterFor(2*time.Second, removed)
	s.waitUntil(func() bool { return isCommitted })
	applied := s.getStatus(removed).Applied
	removed.process = nil
	clear(s.network.droppedUntil)
	s.exemptVoterFor(5*time.Second, removed)
	s.commitEntry()
	s.waitUntil(func() bool { return s.getStatus(survivor).Applied > applied })
}

func TestExemptVoter_usesNoRewriteThatACrashCanLose(t *testing.T) {
	s := startScenario(t, 1)
	removed, survivor, learner := s.leader, s.first, s.second
	learner.process.pausedUntil = s.now + 3*time.Second
	s.runFor(4 * time.Second)
	removed.process, survivor.diskFailsUntil = nil, s.now+5*time.Second
	s.exemptVoterFor(4*time.Second, removed)
	s.restartNode(survivor, survivor.disk.copyImage())
	s.startProcess(removed)
	s.commitEntry()
}
