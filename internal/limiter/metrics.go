package limiter

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"gitfleet/internal/support/scheduler"
)

var (
	rateGauge = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "gitfleet_elastic_limit_cpus", Help: "CPUs that heavy and background work may use; +Inf while no small request needs them.",
	})
	costCounters = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "gitfleet_elastic_cost_seconds_total", Help: "CPU time charged to heavy and background work.",
	}, []string{"resource"})
	waitCounters = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "gitfleet_elastic_wait_seconds_total", Help: "Time for which heavy and background work waited in favor of small requests.",
	}, []string{"resource"})
	waitingGauges = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "gitfleet_elastic_queued", Help: "Heavy requests and background tasks that are waiting.",
	}, []string{"resource"})

	operationRefusals = scheduler.GetRefusalCounter("initial")
	ownerRefusals     = scheduler.GetRefusalCounter("owner")
)

type bucketMetrics struct {
	costSeconds, waitSeconds, refusals prometheus.Counter
	waiting                            prometheus.Gauge
}

func newBucketMetrics(resource string) bucketMetrics {
	return bucketMetrics{
		costSeconds: costCounters.WithLabelValues(resource), waitSeconds: waitCounters.WithLabelValues(resource),
		refusals: scheduler.GetRefusalCounter("elastic-" + resource), waiting: waitingGauges.WithLabelValues(resource),
	}
}
