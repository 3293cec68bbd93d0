package owner

import (
	"gitfleet/internal/support/metrics"
)

var (
	garbageCollectionCounter = metrics.NewResultCounter("gitfleet_shard_garbage_collections_total", "Collections of the unreachable objects of a repository.")
	compactionCounter        = metrics.NewResultCounter("gitfleet_shard_compactions_total", "Compactions of repositories that this node owns.")
	finalizationCounter      = metrics.NewResultCounter("gitfleet_shard_collections_total", "Deleted repositories collected and abandoned forks aborted.")
)
