package proxy

import (
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"gitfleet/internal/gateway/smarthttp"
)

// metrics has its own registry, because the default one has the series of a node.
type metrics struct {
	handler                           http.Handler
	gitDurations                      map[smarthttp.Operation]prometheus.Observer
	restDuration                      prometheus.Observer
	directRequests, forwardedRequests prometheus.Counter
	cacheHitBytes                     prometheus.Counter
	retries                           map[outcome]prometheus.Counter
	failures, resolutions             *prometheus.CounterVec
}

func newMetrics(p *proxy) *metrics {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), collectors.NewGoCollector())
	factory := promauto.With(registry)
	newCounters := func(name, label, help string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, []string{label})
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "gitfleet_proxy_connections", Help: "Connections to nodes."},
		func() float64 { return float64(p.pool.countLinks()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "gitfleet_proxy_spooled_bytes", Help: "Bytes of bodies in temporary files."},
		func() float64 { return float64(p.spools.fileBytes.Load()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "gitfleet_proxy_cached_bytes", Help: "Bytes of packs in --cache-dir."},
		func() float64 { return float64(p.packs.getUsedBytes()) })
	durations := factory.NewHistogramVec(prometheus.HistogramOpts{
		Name: "gitfleet_proxy_request_duration_seconds", Help: "Duration of client requests, with their retries.", Buckets: prometheus.ExponentialBuckets(0.0005, 2.5, 14),
	}, []string{"operation"})
	responses := newCounters("gitfleet_proxy_responses_total", "route", "Responses for a repository, by whether the node was its owner.")
	retries := newCounters("gitfleet_proxy_retries_total", "cause", "Repeated transmissions, by the failure of the previous one.")
	advertise := durations.WithLabelValues("advertise")
	return &metrics{
		handler: promhttp.HandlerFor(registry, promhttp.HandlerOpts{}),
		gitDurations: map[smarthttp.Operation]prometheus.Observer{
			smarthttp.AdvertiseFetch: advertise, smarthttp.AdvertisePush: advertise, smarthttp.DumbAdvertise: advertise,
			smarthttp.Fetch: durations.WithLabelValues("fetch"), smarthttp.Push: durations.WithLabelValues("push"),
		},
		restDuration:   durations.WithLabelValues("rest"),
		directRequests: responses.WithLabelValues("direct"), forwardedRequests: responses.WithLabelValues("forwarded"),
		retries: map[outcome]prometheus.Counter{
			unavailable: retries.WithLabelValues("unavailable"), overloaded: retries.WithLabelValues("overloaded"), interrupted: retries.WithLabelValues("interrupted"),
		},
		cacheHitBytes: factory.NewCounter(prometheus.CounterOpts{Name: "gitfleet_proxy_cache_hit_bytes_total", Help: "Bytes of packs that did not cross the network."}),
		failures:      newCounters("gitfleet_proxy_failures_total", "code", "Requests that the proxy has given up, by the code of its error."),
		resolutions:   newCounters("gitfleet_proxy_resolved_pushes_total", "outcome", "Interrupted pushes whose outcome the cluster has reported."),
	}
}

func observeDuration(histogram prometheus.Observer, start time.Time) {
	histogram.Observe(time.Since(start).Seconds())
}
