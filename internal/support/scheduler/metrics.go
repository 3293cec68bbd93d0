package scheduler

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	heldGauges = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "gitfleet_admission_running", Help: "Slots or bytes of a queue that requests hold.",
	}, []string{"class"})
	waitingGauges = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "gitfleet_admission_queued", Help: "Requests that wait in a queue.",
	}, []string{"class"})
	refusalCounters = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "gitfleet_admission_refusals_total", Help: "Requests refused by admission control.",
	}, []string{"class"})
	preemptionCounters = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "gitfleet_admission_preemptions_total", Help: "Requests that were interrupted to make room for another.",
	}, []string{"class"})
)

type queueMetrics struct {
	held, waiting         prometheus.Gauge
	refusals, preemptions prometheus.Counter
}

func newQueueMetrics(name string) queueMetrics {
	return queueMetrics{
		held: heldGauges.WithLabelValues(name), waiting: waitingGauges.WithLabelValues(name),
		refusals: GetRefusalCounter(name), preemptions: preemptionCounters.WithLabelValues(name),
	}
}

// GetRefusalCounter returns the counter for refusals that a caller decides without a Queue.
func GetRefusalCounter(name string) prometheus.Counter { return refusalCounters.WithLabelValues(name) }
