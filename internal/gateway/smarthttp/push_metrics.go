package smarthttp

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

func (e *exchange) recordRejection(result *model.PushResult) {
	e.request.Rejection = result.UnpackError
	for _, reason := range result.Rejections {
		if reason != protocol.AtomicReason {
			e.request.Rejection = cmp.Or(e.request.Rejection, reason)
		}
	}
	switch {
	case result.UnpackError != "":
		packRejections.Inc()
	case slices.Contains(result.Rejections, protocol.StaleReason):
		staleRejections.Inc()
	case e.request.Rejection != "":
		refRejections.Inc()
	}
}
