package owner

import (
	"gitfleet/internal/support/metrics"
)

var (
	compactionCounter   = metrics.NewResultCounter("gitfleet_shard_compactions_total", "Compactions of repositories that this node owns.")
	finalizationCounter = metrics.NewResultCounter("gitfleet_shard_collections_total", "Deleted repositories collected and abandoned forks aborted.")
)
