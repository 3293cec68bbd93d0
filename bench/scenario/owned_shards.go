package scenario

import (
	"encoding/json"
	"net/http"

	"gitfleet/api"
	"gitfleet/bench/gitclient"
	"gitfleet/internal/model"
)

// ownedShards tells which repositories one node owned at the start of a run. The zero value has none.
type ownedShards struct {
	node       string
	shardCount int
	isOwned    map[model.ShardID]bool
}

// findOwnedShards asks for the owner of one repository in each shard that names has.
func (r *Run) findOwnedShards(node string, names []string) (ownedShards, error) {
	var cluster api.Cluster
	if err := r.getJSON("/v1/cluster", &cluster); err != nil {
		return ownedShards{}, err
	}
	owned := ownedShards{node: node, shardCount: cluster.ShardCount, isOwned: map[model.ShardID]bool{}}
	for _, name := range names {
		shard := model.FindShard(name, owned.shardCount)
		if _, isKnown := owned.isOwned[shard]; !isKnown {
			var placement api.Placement
			if err := r.getJSON("/v1/repos/"+name+"/placement", &placement); err != nil {
				return ownedShards{}, err
			}
			owned.isOwned[shard] = placement.Owner == node
		}
	}
	return owned, nil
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
