package gitservice

import (
	"cmp"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"gitfleet/internal/git/protocol"
	"gitfleet/internal/model"
)

var (
	rejectionCounters = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "gitfleet_push_rejections_total", Help: "Git pushes that were answered with status 200, but rejected wholly or in part.",
	}, []string{"reason"})
	packRejections  = rejectionCounters.WithLabelValues("pack")
	staleRejections = rejectionCounters.WithLabelValues("stale")
	refRejections   = rejectionCounters.WithLabelValues("ref")
)

func (e *pushExchange) recordRejection(result *model.PushResult) {
	e.Rejection = result.UnpackError
	for _, reason := range result.Rejections {
		if reason != protocol.AtomicReason {
			e.Rejection = cmp.Or(e.Rejection, reason)
		}
	}
	switch {
	case result.UnpackError != "":
		packRejections.Inc()
	case slices.Contains(result.Rejections, protocol.StaleReason):
		staleRejections.Inc()
	case e.Rejection != "":
		refRejections.Inc()
	}
}
