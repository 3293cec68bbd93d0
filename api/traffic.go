package api

// MonitorHeader, with any value, leaves a request with the admin token out of Traffic.
const MonitorHeader = "X-Gitfleet-Monitor"

// Traffic contains the request counters of every reachable node since its start.
type Traffic struct {
	// ServedBy names the node that answered.
	ServedBy string `json:"served_by"`
	// LatencyBounds lists the upper bounds, in seconds, of OperationTraffic.LatencyCounts.
	LatencyBounds []float64       `json:"latency_bounds"`
	Nodes         []NodeTraffic   `json:"nodes"`
	HotRepos      []HotRepository `json:"hot_repos"`
}

// NodeTraffic contains the counters of one gateway by operation.
type NodeTraffic struct {
	ID string `json:"id"`
	// UptimeSeconds is the period that the counters cover.
	UptimeSeconds float64                     `json:"uptime_seconds"`
	Operations    map[string]OperationTraffic `json:"operations"`
}

// OperationTraffic is a cumulative latency histogram.
type OperationTraffic struct {
	RequestCount  uint64   `json:"request_count"`
	LatencyCounts []uint64 `json:"latency_counts"`
	// ErrorCount counts the requests that got 429 or 5xx, or whose response the node aborted.
	ErrorCount uint64 `json:"error_count"`
}

// HotRepository is the recent request rate of a busy repository.
type HotRepository struct {
	Name              string  `json:"name"`
	RequestsPerSecond float64 `json:"requests_per_second"`
}
