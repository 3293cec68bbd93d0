package api

// Traffic contains the request counters of every reachable node since its start.
type Traffic struct {
	// LatencyBounds lists the upper bounds, in seconds, of OperationTraffic.LatencyCounts.
	LatencyBounds []float64       `json:"latency_bounds"`
	Nodes         []NodeTraffic   `json:"nodes"`
	HotRepos      []HotRepository `json:"hot_repos"`
}

// NodeTraffic contains the counters of one gateway by operation.
type NodeTraffic struct {
	ID         string                      `json:"id"`
	Operations map[string]OperationTraffic `json:"operations"`
}

// OperationTraffic is a cumulative latency histogram.
type OperationTraffic struct {
	RequestCount  uint64   `json:"request_count"`
	LatencyCounts []uint64 `json:"latency_counts"`
}

// HotRepository is the recent request rate of a busy repository.
type HotRepository struct {
	Name              string  `json:"name"`
	RequestsPerSecond float64 `json:"requests_per_second"`
}
