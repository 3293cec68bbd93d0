package transport

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	writtenBatches   = newCounter("written_batches_total", "Batches of frames written to peers and workers.")
	writtenBytes     = newCounter("written_bytes_total", "Bytes of frames written to peers and workers.")
	droppedMessages  = newCounter("dropped_messages_total", "One-way messages refused by a closed or full connection.")
	silentPeers      = newCounter("silent_peers_total", "Connections closed because the peer did not answer pings.")
	failedDials      = newCounter("failed_dials_total", "Failed attempts to connect to a peer.")
	servedHandshakes = newCounter("served_handshakes_total", "Handshakes that this node has computed for connections that others dialed.")
	overdueCalls     = newCounter("overdue_calls_total", "Calls that a running peer or worker did not answer within the method's timeout.")
	relayedPeers     = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "gitfleet_transport_relayed_peers", Help: "Nodes that this node reaches only through a third one.",
	})
	openTunnels = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "gitfleet_transport_tunnels", Help: "Connections that this node relays between two others.",
	})
	openConnections = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "gitfleet_transport_connections", Help: "Open frame connections to other nodes.",
	})
)

var peerWrittenBytes = newCounter("peer_written_bytes_total", "Bytes of frames written to other nodes.")

func newCounter(name, help string) prometheus.Counter {
	return promauto.NewCounter(prometheus.CounterOpts{Name: "gitfleet_transport_" + name, Help: help})
}
