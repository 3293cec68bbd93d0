package replica

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"gitfleet/internal/support/metrics"
)

var (
	checkpointCounter = metrics.NewResultCounter("gitfleet_shard_checkpoints_total", "Checkpoints of data shard replicas.")
	databaseCounter   = metrics.NewResultCounter("gitfleet_shard_database_updates_total", "Repository databases written by checkpoints.")
	repairCounter     = metrics.NewResultCounter("gitfleet_shard_database_repairs_total", "Damaged repository databases replaced from a peer.")
	taskCounter       = metrics.NewResultCounter("gitfleet_shard_background_tasks_total", "Rounds of the background tasks of replicas and owners.", "task")

	snapshotDatabaseCounter = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "gitfleet_shard_snapshot_databases_total", Help: "Repository databases that snapshots kept, streamed or copied one by one.",
	}, []string{"method"})
)
