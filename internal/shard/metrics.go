package shard

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"gitfleet/internal/support/status"
)

var (
	compactionCounter   = newResultCounter("gitfleet_shard_compactions_total", "Compactions of repositories that this node owns.")
	checkpointCounter   = newResultCounter("gitfleet_shard_checkpoints_total", "Checkpoints of data shard replicas.")
	databaseCounter     = newResultCounter("gitfleet_shard_database_updates_total", "Repository databases written by checkpoints.")
	repairCounter       = newResultCounter("gitfleet_shard_database_repairs_total", "Damaged repository databases replaced from a peer.")
	finalizationCounter = newResultCounter("gitfleet_shard_collections_total", "Deleted repositories collected and abandoned forks aborted.")
	freeBytesGauge      = promauto.NewGauge(prometheus.GaugeOpts{Name: "gitfleet_disk_free_bytes", Help: "Free space in the data directory."})
)

var (
	layerSentBytes = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "gitfleet_layer_sent_bytes_total", Help: "Bytes of inherited refs and small packs sent to other nodes as replica or cache_peer.",
	}, []string{"role"})
	layerReceivedBytes = promauto.NewCounter(prometheus.CounterOpts{
		Name: "gitfleet_layer_received_bytes_total", Help: "Bytes of inherited refs and small packs received from other nodes.",
	})
)

func newResultCounter(name, help string) *prometheus.CounterVec {
	return promauto.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, []string{"result"})
}

func getResultLabel(err error) string {
	if err == nil {
		return "ok"
	}
	return string(status.GetCode(err))
}
