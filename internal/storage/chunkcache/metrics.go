package chunkcache

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	filledBytes = promauto.NewCounter(prometheus.CounterOpts{
		Name: "gitfleet_cache_filled_bytes_total", Help: "Bytes fetched into the chunk cache.",
	})
	peerFailures = promauto.NewCounter(prometheus.CounterOpts{
		Name: "gitfleet_cache_peer_failures_total", Help: "Chunks requested from their holders because the cache peer failed.",
	})
	storedBytes = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "gitfleet_cache_stored_bytes", Help: "Disk use of cached and node-local extents after the last eviction pass.",
	})
)
