package gateway

import (
	"context"
	"encoding/json"
	"net/http"
	"time"

	dto "github.com/prometheus/client_model/go"

	"gitfleet/api"
	"gitfleet/internal/worker/actorapi"
)

const trafficTimeout = 2 * time.Second

// trafficOperations lists the operations that api.NodeTraffic reports.
var trafficOperations = []string{"advertise", "fetch", "push", "fork", "catalog", "content"}

var processStart = time.Now()

// encodeLocalTraffic returns the api.NodeTraffic of this node.
func (s *Server) encodeLocalTraffic(context.Context, *actorapi.Empty) (*actorapi.Payload, error) {
	node := api.NodeTraffic{
		ID: s.config.Network.Self().String(), UptimeSeconds: time.Since(processStart).Seconds(), Operations: map[string]api.OperationTraffic{},
	}
	for _, name := range trafficOperations {
		metrics := metricsByOperation[name]
		var sample dto.Metric
		if err := metrics.latency.Write(&sample); err != nil {
			return nil, err
		}
		traffic := api.OperationTraffic{RequestCount: sample.Histogram.GetSampleCount(), ErrorCount: metrics.serverErrorCount.Load()}
		for _, bucket := range sample.Histogram.Bucket {
			traffic.LatencyCounts = append(traffic.LatencyCounts, bucket.GetCumulativeCount())
		}
		node.Operations[metrics.name] = traffic
	}
	data, err := json.Marshal(node)
	return &actorapi.Payload{Data: data}, err
}

// getTraffic reports counters per node, so that a caller that computes rates can tell a
// node's restart from a fall in traffic.
func (s *Server) getTraffic(c *call) error {
	ctx, cancel := context.WithTimeout(c.ctx, trafficTimeout)
	defer cancel()
	collected, err := s.backend.CollectTraffic(ctx, s.config.Cluster.ListRunningNodes())
	if err != nil {
		return err
	}
	traffic := api.Traffic{
		ServedBy: s.config.Network.Self().String(), LatencyBounds: latencyBounds,
		Nodes: make([]api.NodeTraffic, len(collected.NodeCounters)), HotRepos: []api.HotRepository{},
	}
	for index, counters := range collected.NodeCounters {
		if err := json.Unmarshal(counters, &traffic.Nodes[index]); err != nil {
			return err
		}
	}
	for _, rate := range collected.HotRepositories {
		traffic.HotRepos = append(traffic.HotRepos, api.HotRepository(rate))
	}
	return c.sendJSON(http.StatusOK, traffic)
}
