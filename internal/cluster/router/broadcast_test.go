package router

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/placement/plan"
	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/cluster/transport/transporttest"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/worker/actorapi"
)

// staticDirectory has the replicas of shard i at index i-1.
type staticDirectory struct {
	model.Directory
	replicas  [][]model.NodeID
	liveNodes []model.NodeID
}

func (d staticDirectory) GetShardCount() int { return len(d.replicas) }

func (d staticDirectory) GetReplicas(shard model.ShardID) []model.NodeID { return d.replicas[shard-1] }

func (d staticDirectory) ListLiveNodes() []model.NodeID { return d.liveNodes }

func TestBuildTree_reachesEveryShardInFewHopsBetweenReplicaPeers(t *testing.T) {
	for _, nodeCount := range []int{3, 100, 250, 950, 1000} {
		var nodes []plan.Node
		for index := range nodeCount {
			nodes = append(nodes, plan.NewNode(plan.Identity{Name: fmt.Sprint("n", index)}))
		}
		var directory staticDirectory
		arePeers := map[[2]model.NodeID]bool{}
		for _, shard := range plan.NewMap("cluster", nodes, 16*nodeCount).Shards[1:] {
			directory.replicas = append(directory.replicas, shard.Replicas)
			for index := range 9 {
				arePeers[[2]model.NodeID{shard.Replicas[index/3], shard.Replicas[index%3]}] = true
			}
		}
		directory.liveNodes = slices.Compact(slices.Sorted(slices.Values(slices.Concat(directory.replicas...))))
		var reached []model.ShardID
		var visitTree func(*subtree, int)
		visitTree = func(tree *subtree, hopCount int) {
			require.LessOrEqual(t, hopCount, 5, "%d nodes", nodeCount)
			reached = append(reached, tree.Shards...)
			for _, child := range tree.Children {
				require.True(t, arePeers[[2]model.NodeID{tree.Node, child.Node}])
				visitTree(child, hopCount+1)
			}
		}
		shards := listDataShards(directory)
		visitTree(buildTree(directory, nodes[0].ID, New(nil, directory).groupByLeader(shards)), 0)
		slices.Sort(reached)
		require.Equal(t, shards, reached)
	}
}

// The nodes form a chain, so the first has one peer.
func TestCollectTraffic_callsOnlyReplicaPeers(t *testing.T) {
	const nodeCount = 20
	cluster := &transporttest.Cluster{}
	directory := staticDirectory{Directory: cluster}
	var networks []*transport.Network
	for node := model.NodeID(1); node <= nodeCount; node++ {
		network := cluster.StartNetwork(t, node)
		networks, directory.replicas = append(networks, network), append(directory.replicas, []model.NodeID{node, min(node+1, nodeCount)})
		HandleBroadcasts(network)
		shardapi.GetRequestCounters.Handle(network.Mux(), func(context.Context, *actorapi.Empty) (*actorapi.Payload, error) {
			return &actorapi.Payload{Data: []byte{byte(node)}}, nil
		})
		shardapi.ListHotRepositories.Handle(network.Mux(), func(context.Context, *actorapi.Empty) (*shardapi.RepoRates, error) {
			return &shardapi.RepoRates{{Name: fmt.Sprintf("team/%d", node), RequestsPerSecond: float64(node)}}, nil
		})
	}
	directory.liveNodes = cluster.ListLiveNodes()
	traffic, err := New(networks[0], directory).CollectTraffic(t.Context(), directory.liveNodes)
	require.NoError(t, err)
	require.Len(t, traffic.NodeCounters, nodeCount)
	require.Len(t, traffic.HotRepositories, 10)
	require.Equal(t, "team/20", traffic.HotRepositories[0].Name)
	require.Equal(t, []model.NodeID{2}, networks[0].ChooseConnectedPeers(nodeCount))
}

func TestRevokeToken_reachesEveryShardThroughPeers(t *testing.T) {
	for name, breakCluster := range map[string]func(*transporttest.Cluster, []*transport.Network){
		"healthy":         func(*transporttest.Cluster, []*transport.Network) {},
		"inner-node-down": func(_ *transporttest.Cluster, networks []*transport.Network) { networks[2].Close() },
	} {
		t.Run(name, func(t *testing.T) {
			// The nodes form a chain, in which shard i is on nodes i and i+1.
			const shardCount = 5
			cluster := &transporttest.Cluster{}
			directory := staticDirectory{Directory: cluster}
			var networks []*transport.Network
			var mutex sync.Mutex
			var revokedShards []model.ShardID
			for node := model.NodeID(1); node <= shardCount+1; node++ {
				network := cluster.StartNetwork(t, node)
				networks, directory.replicas = append(networks, network), append(directory.replicas, []model.NodeID{node, node + 1})
				HandleBroadcasts(network)
				shardapi.RevokeToken.Handle(network.Mux(), func(_ context.Context, call *shardapi.RevokeCall) (*actorapi.Empty, error) {
					mutex.Lock()
					defer mutex.Unlock()
					revokedShards = append(revokedShards, call.Shard)
					return nil, nil
				})
			}
			directory.replicas, directory.liveNodes = directory.replicas[:shardCount], cluster.ListLiveNodes()
			breakCluster(cluster, networks)
			require.NoError(t, New(networks[0], directory).RevokeToken(t.Context(), model.NewTokenID(model.SystemShard), 1, nil, nil))
			mutex.Lock()
			defer mutex.Unlock()
			require.ElementsMatch(t, listDataShards(directory), revokedShards)
		})
	}
}
