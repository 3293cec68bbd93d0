package multiraft

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	syncSeconds = promauto.NewHistogram(prometheus.HistogramOpts{Name: "gitfleet_raft_log_sync_seconds",
		Help: "Duration of one write and fdatasync of the shared log.", Buckets: prometheus.ExponentialBuckets(0.00025, 4, 8)})
	checkpointSeconds = promauto.NewHistogram(prometheus.HistogramOpts{Name: "gitfleet_raft_checkpoint_seconds",
		Help: "Duration of one group's checkpoint.", Buckets: prometheus.ExponentialBuckets(0.004, 4, 8)})
	logBytes = promauto.NewGauge(prometheus.GaugeOpts{Name: "gitfleet_raft_log_bytes",
		Help: "Size of the records in the shared log."})

	syncErrorsTotal       = newCounter("gitfleet_raft_log_sync_errors_total", "Failed writes or syncs of the shared log.")
	checkpointErrorsTotal = newCounter("gitfleet_raft_checkpoint_errors_total", "Failed checkpoints of any group.")
	corruptionsTotal      = newCounter("gitfleet_raft_log_corruptions_total", "Damaged ranges found in the shared log.")
	demotionsTotal        = newCounter("gitfleet_raft_demotions_total", "Silent or unhealthy voters that this node demoted as a leader.")
	droppedBatchesTotal   = newCounter("gitfleet_raft_dropped_batches_total", "Received batches dropped because the queue was full.")
	electionsWonTotal     = newCounter("gitfleet_raft_elections_won_total", "Terms in which this node began to serve as a leader.")
	snapshotsTotal        = newCounter("gitfleet_raft_snapshots_installed_total", "Snapshots installed on this node.")
)

func newCounter(name, help string) prometheus.Counter {
	return promauto.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
}
