package owner

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"gitfleet/internal/support/metrics"
)

var (
	integrityFailureCounter  = promauto.NewCounter(prometheus.CounterOpts{Name: "gitfleet_shard_integrity_failures_total", Help: "Writes, compactions and collections that were discarded because they would have lost data."})
	garbageCollectionCounter = metrics.NewResultCounter("gitfleet_shard_garbage_collections_total", "Collections of the unreachable objects of a repository.")
	unlinkedScanCounter      = promauto.NewCounter(prometheus.CounterOpts{Name: "gitfleet_shard_fork_scans_total", Help: "Scans of all records of a shard for the forks that a restore has unlinked."})
	compactionCounter        = metrics.NewResultCounter("gitfleet_shard_compactions_total", "Compactions of repositories that this node owns.")
	finalizationCounter      = metrics.NewResultCounter("gitfleet_shard_collections_total", "Deleted repositories collected and abandoned forks aborted.")
)
