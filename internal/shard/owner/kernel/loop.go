package kernel

import (
	"math/rand/v2"
	"time"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/replica"
	"gitfleet/internal/support/status"
	"gitfleet/internal/support/wait"
)

const (
	// MaintenanceInterval is the least period of an idle loop. MaintenanceDelay lets several signals share a round.
	MaintenanceInterval = 30 * time.Second
	MaintenanceDelay    = 20 * time.Millisecond
	RetryInterval       = time.Second

	maxOrdinaryShardCount = 256
	// firstRoundDivisor spreads the first rounds of 2,700 new leaders over 10 s.
	firstRoundDivisor = 32
)

// leaderLoops starts the loops of a shard in each term that its replica leads.
type leaderLoops struct {
	BaseObserver
	tasks    []*wait.Task
	termTask wait.Task
	// delayedTerm and startedTerm belong to termTask.
	delayedTerm, startedTerm uint64
}

func (l *leaderLoops) OnNewTerm() { l.termTask.Notify() }

// wakeLoopsInNewTerm spreads the first rounds of a node with many shards, which would delay the requests that waited for a failover.
func (s *Shard) wakeLoopsInNewTerm() time.Duration {
	l, err := s.getLeaderOfAnyEpoch()
	switch {
	case s.isFollowerError(err) || err == nil && l.Term == s.loops.startedTerm:
		return wait.Never
	case err != nil: // The replica has been elected, and does not serve yet.
		return 2 * MaintenanceDelay
	case l.Term != s.loops.delayedTerm && s.GetIdleInterval() > MaintenanceInterval:
		s.loops.delayedTerm = l.Term
		return rand.N(s.GetIdleInterval() / firstRoundDivisor)
	}
	s.loops.startedTerm = l.Term
	for _, task := range s.loops.tasks {
		task.Notify()
	}
	return wait.Never
}

func (s *Shard) isFollowerError(err error) bool {
	return status.GetCode(err) == status.NotLeader && model.NodeID(status.Convert(err).Leader) != s.Config.Network.Self()
}

// GetIdleInterval returns the period of a loop that has no work. It grows with the shards that a node
// leads, so that the node runs no more rounds than one that leads maxOrdinaryShardCount.
func (s *Shard) GetIdleInterval() time.Duration {
	ledCount := s.Config.Directory.GetShardCount() / max(len(s.Config.Directory.ListLiveNodes()), 1)
	return MaintenanceInterval * time.Duration(max(ledCount, maxOrdinaryShardCount)) / maxOrdinaryShardCount
}

// StartLeaderLoop calls runRound while the replica of s leads: in each new term, after a notification of task, and
// after the interval that the last round returned. Every step of a round is a log command that is safe to repeat,
// so a new leader continues where the last one stopped.
func (f Feature[L]) StartLeaderLoop(s *Shard, name string, task *wait.Task, runRound func(L) (time.Duration, error)) {
	reporter, backoff := s.Replica.NewTaskReporter(name), replica.TaskBackoff
	s.loops.tasks = append(s.loops.tasks, task)
	s.Replica.AddTask(task, MaintenanceDelay, func() time.Duration {
		l, err := s.GetLeader()
		if s.isFollowerError(err) {
			return wait.Never
		} else if err != nil {
			return backoff.NextDelay()
		}
		interval, err := runRound(f.Bind(l))
		if err != nil {
			interval = backoff.NextDelay()
		} else {
			backoff.Reset()
		}
		if !l.HasTermEnded() {
			reporter.ReportResult(err)
		}
		return interval
	})
}
