// Package metrics has the Prometheus instruments that several packages share.
package metrics

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"gitfleet/internal/support/status"
)

// ResultCounter counts operations under the label result, which is "ok" or a status code.
type ResultCounter struct{ counters *prometheus.CounterVec }

// NewResultCounter registers a counter that has labelNames before result.
func NewResultCounter(name, help string, labelNames ...string) ResultCounter {
	return ResultCounter{promauto.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, append(labelNames, "result"))}
}

// RecordResult counts an operation that returned err.
func (c ResultCounter) RecordResult(err error, labelValues ...string) {
	result := "ok"
	if err != nil {
		result = string(status.GetCode(err))
	}
	c.counters.WithLabelValues(append(labelValues, result)...).Inc()
}
