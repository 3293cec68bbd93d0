package replica

import (
	"log/slog"
	"time"

	"golang.org/x/time/rate"
)

// taskLogInterval bounds the log lines of a task that is retried every second.
const taskLogInterval = time.Minute

// TaskReporter publishes the results of one background task of a replica or its owner.
type TaskReporter struct {
	replica *Replica
	task    string
	logging rate.Sometimes
}

// NewTaskReporter returns a reporter whose metric and log lines have the label task.
func (r *Replica) NewTaskReporter(task string) *TaskReporter {
	return &TaskReporter{replica: r, task: task, logging: rate.Sometimes{Interval: taskLogInterval}}
}

// ReportResult counts a round of the task, and logs a failure unless one was logged within
// taskLogInterval. It ignores a round that the replica's stop may have interrupted.
func (t *TaskReporter) ReportResult(err error) {
	if t.replica.ctx.Err() != nil {
		return
	}
	if err != nil {
		t.logging.Do(func() {
			slog.Warn("a background task failed and will be retried", "task", t.task, "shard", t.replica.id, "error", err)
		})
	}
	taskCounter.RecordResult(err, t.task)
}
