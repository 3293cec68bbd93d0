package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
)

// About one random history in 1,000 has a read with a condition that reaches a deposed leader.
func TestRead_withOutdatedTermReport(t *testing.T) {
	for seed := range uint64(10) {
		correct := startScenario(t, seed)
		require.Nil(t, correct.readBesideDeposedLeader(), "seed %d", seed)
		require.Positive(t, correct.counters["fetch"], "seed %d", seed)

		defective := startScenario(t, seed)
		defective.Bug = TrustExpectedTermReport
		require.Contains(t, defective.readBesideDeposedLeader(), "P3:", "seed %d", seed)
	}
}

// readBesideDeposedLeader fetches a repository that a new leader has created, while the old one still serves its term.
// It returns the value of a panic, such as a violation.
func (s *scenario) readBesideDeposedLeader() (cause any) {
	for _, follower := range []*node{s.first, s.second} {
		s.dropLinks(s.leader, follower)
	}
	s.dropLinks(s.leader, s.spare)
	s.leader.tickInterval = unlimited // Without ticks it does not step down.

	id := s.newRepoID(scenarioShard)
	created := &model.Repository{Name: "test/created", State: model.RepoState{ID: id}}
	s.waitUntil(func() bool {
		s.submitCommand(scenarioShard, &catalog.Command{Create: created}, func(catalog.Outcome) { s.acknowledgeCreation(id) })
		s.runFor(100 * time.Millisecond)
		return s.checker.getObservedState(id).isCreated
	})
	require.True(s.t, s.isLeader(s.leader), "seed %d", s.Seed)

	defer func() { cause = recover() }()
	s.faults.isEnabled = true // Only then does a read have a condition.
	for range 200 {
		s.fetchRepository(id, func(*replica, *model.Repository) {})
	}
	s.faults.isEnabled = false
	s.runFor(time.Second)
	return nil
}
