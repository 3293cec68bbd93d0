package client

import (
	"context"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"gitfleet/api"
)

// GetCluster returns the nodes and the health of the shards.
func (c *Client) GetCluster(ctx context.Context) (*api.Cluster, error) {
	return getJSON[api.Cluster](ctx, c, "/v1/cluster", nil)
}

// DrainNode starts to move every replica off node. It is complete when GetCluster reports api.NodeDrained.
func (c *Client) DrainNode(ctx context.Context, node string) error {
	return c.sendMutation(ctx, http.MethodPost, "/v1/cluster/nodes/"+escapeSegment(node)+"/drain", nil, nil)
}

// SetMaintenance moves the leaderships off node, and defers the repair of its replicas for duration, rounded up to seconds.
// A duration of 0 ends that. The node can stop without a failover once GetCluster reports that it leads no shard.
func (c *Client) SetMaintenance(ctx context.Context, node string, duration time.Duration) error {
	if duration < 0 || duration > api.MaxRepairDeferral {
		return fmt.Errorf("duration is %s, expected 0 to %s", duration, api.MaxRepairDeferral)
	}
	query := buildQuery("duration_seconds", fmt.Sprint(int64((duration+time.Second-1)/time.Second)))
	return c.sendWithKey(ctx, &request{method: http.MethodPost, path: "/v1/cluster/nodes/" + escapeSegment(node) + "/maintenance", query: query}, nil, nil)
}

// RemoveNode removes a drained or dead node from the cluster. It is refused with a conflict if a shard
// cannot continue without node, which may then have the only copy of acknowledged writes.
func (c *Client) RemoveNode(ctx context.Context, node string) error {
	return c.sendMutation(ctx, http.MethodDelete, "/v1/cluster/nodes/"+escapeSegment(node), nil, nil)
}

// ForceRemoveNode removes a dead node even if shards wait for it, and bans its disk. Writes that only node stored are lost.
func (c *Client) ForceRemoveNode(ctx context.Context, node string) error {
	removal := &request{method: http.MethodDelete, path: "/v1/cluster/nodes/" + escapeSegment(node), query: buildQuery("accept_data_loss", "true")}
	return c.sendWithKey(ctx, removal, nil, nil)
}

// ForceRecover makes every shard continue without the lost nodes, and bans their disks.
// Writes that only those nodes stored are lost. It can take minutes, and waits like CollectGarbage.
// It changes nothing if the serving node knows fewer than survivorCount members that are not lost.
func (c *Client) ForceRecover(ctx context.Context, survivorCount int, lost ...string) (*api.RecoveryResult, error) {
	query := buildQuery("lost", strings.Join(lost, ","), "survivors", strconv.Itoa(survivorCount), "accept_data_loss", "true")
	result := new(api.RecoveryResult)
	waiting, closeConnections := c.withoutResponseTimeout()
	defer closeConnections()
	if err := waiting.sendWithKey(ctx, &request{method: http.MethodPost, path: "/v1/cluster/force-recover", query: query}, nil, result); err != nil {
		return nil, err
	}
	return result, nil
}

// RecreateShard starts shard again without any repository, after all its replicas were lost.
// It changes nothing if the serving node knows fewer than survivorCount running nodes. That may be 0 while shard 0 has a leader.
func (c *Client) RecreateShard(ctx context.Context, shard uint32, survivorCount int) error {
	recreation := &request{method: http.MethodPost, path: fmt.Sprintf("/v1/cluster/shards/%d/recreate", shard)}
	if survivorCount != 0 {
		recreation.query = buildQuery("survivors", strconv.Itoa(survivorCount))
	}
	waiting, closeConnections := c.withoutResponseTimeout()
	defer closeConnections()
	return waiting.sendWithKey(ctx, recreation, nil, nil)
}
