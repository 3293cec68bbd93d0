package router

import (
	"maps"
	"slices"

	"gitfleet/internal/model"
)

// buildTree returns a tree from root to the keys of shardsByLeader. Its edges join nodes that share
// a shard and therefore have a connection. Only a leader that no such path reaches is a new peer of root.
func buildTree(directory model.Directory, root model.NodeID, shardsByLeader map[model.NodeID][]model.ShardID) *subtree {
	replicaSets := map[model.NodeID][][]model.NodeID{}
	for _, shard := range listDataShards(directory) {
		replicas := directory.GetReplicas(shard)
		for _, node := range replicas {
			replicaSets[node] = append(replicaSets[node], replicas)
		}
	}
	liveNodes := directory.ListLiveNodes()
	tree := &subtree{Node: root, Shards: shardsByLeader[root]}
	isInTree, queue := map[model.NodeID]bool{root: true}, []*subtree{tree}
	addChild := func(parent *subtree, node model.NodeID) {
		if isInTree[node] {
			return
		}
		child := &subtree{Node: node, Shards: shardsByLeader[node]}
		isInTree[node], parent.Children = true, append(parent.Children, child)
		if _, isLive := slices.BinarySearch(liveNodes, node); isLive {
			queue = append(queue, child)
		}
	}
	for _, leader := range slices.Sorted(maps.Keys(shardsByLeader)) {
		for ; len(queue) > 0 && !isInTree[leader]; queue = queue[1:] {
			for _, replicas := range replicaSets[queue[0].Node] {
				for _, node := range replicas {
					addChild(queue[0], node)
				}
			}
		}
		addChild(tree, leader)
	}
	tree.removeEmptyLeaves()
	return tree
}

// removeEmptyLeaves reports whether t has no shard at any depth.
func (t *subtree) removeEmptyLeaves() (isEmpty bool) {
	t.Children = slices.DeleteFunc(t.Children, (*subtree).removeEmptyLeaves)
	return len(t.Shards)+len(t.Children) == 0
}

func listDataShards(directory model.Directory) []model.ShardID {
	shards := make([]model.ShardID, directory.GetShardCount())
	for index := range shards {
		shards[index] = model.ShardID(index + 1)
	}
	return shards
}
