package scenario

import (
	"context"
	"encoding/json"
	"net/http"

	"gitfleet/api"
	"gitfleet/bench/gitclient"
	"gitfleet/internal/model"
)

const placementClientCount = 128

// ownedShards tells which repositories one node owned at the start of a run. The zero value has none.
type ownedShards struct {
	node       string
	shardCount int
	isOwned    []bool // By shard id.
}

// findOwnedShards asks for the owner of one repository in each shard that names has.
func (r *Run) findOwnedShards(ctx context.Context, node string, names []string) (ownedShards, error) {
	shardCount, err := r.getShardCount()
	if err != nil {
		return ownedShards{}, err
	}
	samples := make([]string, shardCount+1)
	for _, name := range names {
		samples[model.FindShard(name, shardCount)] = name
	}
	owned := ownedShards{node: node, shardCount: shardCount, isOwned: make([]bool, len(samples))}
	err = runTasks(ctx, len(samples), placementClientCount, func(_ context.Context, shard int) error {
		if samples[shard] == "" {
			return nil
		}
		var placement api.Placement
		err := retryStep(ctx, func() error { return r.getJSON("/v1/repos/"+samples[shard]+"/placement", &placement) })
		owned.isOwned[shard] = placement.Owner == node
		return err
	})
	return owned, err
}

func (r *Run) getShardCount() (int, error) {
	var cluster api.Cluster
	err := r.getJSON("/v1/cluster", &cluster)
	return cluster.ShardCount, err
}

func (o *ownedShards) hasRepository(name string) bool {
	return o.shardCount > 0 && o.isOwned[model.FindShard(name, o.shardCount)]
}

func (r *Run) getJSON(path string, result any) error {
	body, err := gitclient.API{Endpoint: r.Deployment.PickNode().Endpoint, Token: r.Deployment.AdminToken}.Call(http.MethodGet, path, nil)
	if err != nil {
		return err
	}
	return json.Unmarshal(body, result)
}
