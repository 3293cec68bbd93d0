package replica

import (
	"gitfleet/internal/support/metrics"
)

var (
	checkpointCounter = metrics.NewResultCounter("gitfleet_shard_checkpoints_total", "Checkpoints of data shard replicas.")
	databaseCounter   = metrics.NewResultCounter("gitfleet_shard_database_updates_total", "Repository databases written by checkpoints.")
	repairCounter     = metrics.NewResultCounter("gitfleet_shard_database_repairs_total", "Damaged repository databases replaced from a peer.")
	taskCounter       = metrics.NewResultCounter("gitfleet_shard_background_tasks_total", "Rounds of the background tasks of replicas and owners.", "task")
)
