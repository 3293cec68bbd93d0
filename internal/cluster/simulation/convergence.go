package simulation

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"gitfleet/internal/cluster/placement/plan"
	"gitfleet/internal/model"
)

// runUntil polls condition and reports a violation of promise if it does not hold in time.
func (s *simulation) runUntil(promise, description string, condition func() bool) {
	for deadline := s.now + convergenceTimeout; !condition(); s.runFor(250 * time.Millisecond) {
		if s.now >= deadline {
			reportViolation("%s: %v without faults did not produce %s%s", promise, convergenceTimeout, description, s.describeReplicas())
		}
	}
}

func (s *simulation) describeReplicas() string {
	var description strings.Builder
	for _, shard := range s.placement.Shards {
		fmt.Fprintf(&description, "\nshard %+v", shard)
		for _, n := range s.nodes {
			if r := n.getReplica(shard.ID); r != nil {
				fmt.Fprintf(&description, "\n  %v %+v", n, r.raft.GetStatus())
			}
		}
	}
	var names []string
	for _, n := range s.nodes {
		names = append(names, fmt.Sprint(n.id), n.name)
	}
	return strings.NewReplacer(names...).Replace(description.String())
}

func (s *simulation) waitForConvergence() {
	s.runUntil("P8", "healthy shards", s.areShardsHealthy)
}

// waitForSleep requires that a healthy cluster without requests has no awake replica.
func (s *simulation) waitForSleep() {
	s.runUntil("P8", "sleeping replicas", func() bool {
		return !slices.ContainsFunc(s.nodes, func(n *node) bool { return n.process != nil && n.process.core.CountAwakeReplicas() > 0 })
	})
}

func (s *simulation) areShardsHealthy() bool {
	return !slices.ContainsFunc(s.placement.Shards, s.isUnhealthy)
}

// waitUntilFaultsExpire stops the faults, and waits for the last one to end and for healthy shards.
func (s *simulation) waitUntilFaultsExpire() {
	s.stopFaults()
	s.runFor(max(s.faults.lastDeadline-s.now, 0) + 2*time.Second)
	s.waitForConvergence()
}

// isUnhealthy is false if exactly the planned nodes hold shard, follow its preferred leader, and
// have applied every entry that any replica ever applied.
func (s *simulation) isUnhealthy(shard plan.Shard) bool {
	return shard.IsMoving() || slices.ContainsFunc(s.nodes, func(n *node) bool {
		r := n.getReplica(shard.ID)
		if r == nil || !shard.HasHolder(n.id) {
			return r != nil || shard.HasHolder(n.id)
		}
		current := r.raft.GetStatus()
		return current.Recovering || current.Leader != shard.Replicas[0] || !r.getGroup().MatchesTarget(shard.Replicas) ||
			current.Applied != uint64(len(s.checker.shards[shard.ID].entries))
	})
}

// checkFinalState reads every repository on every replica. It then deletes them all, which must
// leave no record behind.
func (s *simulation) checkFinalState() {
	for _, id := range slices.Clone(s.workload.repositories) {
		for _, holder := range s.placement.Shards[id.Shard()].Replicas {
			s.nodesByID[holder].getReplica(id.Shard()).checkRepository(id, *s.checker.getObservedState(id))
		}
	}
	s.runUntil("P8", "empty catalogs", func() bool {
		isEmpty := true
		for shard, history := range s.checker.shards {
			for repository := range history.reference.ListByID(model.RepoID{}) {
				if isEmpty = false; repository.Phase == model.Live {
					s.deleteRepository(repository.State.ID)
				}
			}
			s.collectGarbage(model.ShardID(shard))
		}
		return isEmpty
	})
}
