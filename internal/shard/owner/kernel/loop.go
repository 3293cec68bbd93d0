package kernel

import (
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
)

// GetIdleInterval returns the period of a loop that has no work. It grows with the shards that a node
// leads, so that the node runs no more rounds than one that leads maxOrdinaryShardCount.
func (s *Shard) GetIdleInterval() time.Duration {
	ledCount := s.Config.Directory.GetShardCount() / max(len(s.Config.Directory.ListLiveNodes()), 1)
	return MaintenanceInterval * time.Duration(max(ledCount, maxOrdinaryShardCount)) / maxOrdinaryShardCount
}

// StartLeaderLoop calls runRound while the replica of s leads: after a notification of task, which each new term
// must cause, and after the interval that the last round returned. Every step of a round is a log command that is safe to repeat,
// so a new leader continues where the last one stopped.
func (f Feature[L]) StartLeaderLoop(s *Shard, name string, task *wait.Task, runRound func(L) (time.Duration, error)) {
	reporter, backoff := s.Replica.NewTaskReporter(name), replica.TaskBackoff
	s.Replica.AddTask(task, MaintenanceDelay, func() time.Duration {
		l, err := s.GetLeader()
		if status.GetCode(err) == status.NotLeader && model.NodeID(status.Convert(err).Leader) != s.Config.Network.Self() {
			return wait.Never
		} else if err != nil { // The replica has been elected, and does not serve yet.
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
