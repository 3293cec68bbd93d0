package layercache

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	derivedBuilds = promauto.NewCounter(prometheus.CounterOpts{
		Name: "gitfleet_derived_builds_total", Help: "Derived packs and other shared results that this node began to compute.",
	})
	layerSentBytes = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "gitfleet_layer_sent_bytes_total", Help: "Bytes of inherited refs and small packs sent to other nodes as replica or cache_peer.",
	}, []string{"role"})
	layerReceivedBytes = promauto.NewCounter(prometheus.CounterOpts{
		Name: "gitfleet_layer_received_bytes_total", Help: "Bytes of inherited refs and small packs received from other nodes.",
	})
)
