package gateway

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"time"

	dto "github.com/prometheus/client_model/go"
	"golang.org/x/sync/errgroup"

	"gitfleet/api"
	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/worker/actorapi"
)

const (
	trafficTimeout     = 2 * time.Second
	trafficConcurrency = 64
)

// getTrafficMethod returns a node's api.NodeTraffic.Operations as JSON.
var getTrafficMethod = transport.NewMethod[actorapi.Empty, actorapi.Payload](140)

func encodeLocalTraffic(context.Context, *actorapi.Empty) (*actorapi.Payload, error) {
	operations := map[string]api.OperationTraffic{}
	for _, metrics := range []*operationMetrics{advertiseMetrics, fetchMetrics, pushMetrics, forkMetrics, catalogMetrics, contentMetrics} {
		var sample dto.Metric
		if err := metrics.latency.Write(&sample); err != nil {
			return nil, err
		}
		traffic := api.OperationTraffic{RequestCount: sample.Histogram.GetSampleCount()}
		for _, bucket := range sample.Histogram.Bucket {
			traffic.LatencyCounts = append(traffic.LatencyCounts, bucket.GetCumulativeCount())
		}
		operations[metrics.name] = traffic
	}
	data, err := json.Marshal(operations)
	return &actorapi.Payload{Data: data}, err
}

// getTraffic reports counters per node, so that a caller that computes rates can tell a
// node's restart from a fall in traffic.
func (s *Server) getTraffic(c *call) error {
	ctx, cancel := context.WithTimeout(c.ctx, trafficTimeout)
	defer cancel()
	nodes := s.config.Directory.ListLiveNodes()
	traffic := api.Traffic{LatencyBounds: latencyBounds, Nodes: make([]api.NodeTraffic, len(nodes)), HotRepos: []api.HotRepository{}}
	var group errgroup.Group
	group.SetLimit(trafficConcurrency)
	group.Go(func() error {
		for _, rate := range s.backend.ListHotRepositories(ctx) {
			traffic.HotRepos = append(traffic.HotRepos, api.HotRepository(rate))
		}
		return nil
	})
	for i, node := range nodes {
		group.Go(func() error {
			payload, err := getTrafficMethod.Call(ctx, s.config.Network.Peer(node), &actorapi.Empty{})
			if err != nil {
				return err
			}
			traffic.Nodes[i].ID = s.config.Directory.GetNodeName(node)
			return json.Unmarshal(payload.Data, &traffic.Nodes[i].Operations)
		})
	}
	_ = group.Wait() // A node that fails to answer is omitted.
	traffic.Nodes = slices.DeleteFunc(traffic.Nodes, func(node api.NodeTraffic) bool { return node.Operations == nil })
	return c.sendJSON(http.StatusOK, traffic)
}
