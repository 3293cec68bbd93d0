package owner

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/prerequisite"
	"gitfleet/internal/support/status"
)

func TestListEachShard_reflectsEveryEarlierChange(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	shards := []model.ShardID{1, 2, 3, 4}
	n := newTestCluster(t, slices.Repeat([][]model.NodeID{{1}}, len(shards))...).startNode(1)
	var leaders []leader
	for _, shard := range shards {
		leaders = append(leaders, n.waitForLeader(shard))
	}
	random, ids := rand.New(rand.NewPCG(1, 0)), map[string]model.RepoID{}
	pickName := func() string { return fmt.Sprintf("a/%02d", random.IntN(16)) }
	for range 150 {
		name := pickName()
		l := leaders[model.FindShard(name, len(shards))-1]
		if id, found := ids[name]; found {
			delete(ids, name)
			requireCommand(t, l, catalog.Command{Delete: &id})
		} else {
			ids[name] = model.NewRepoID(l.ShardID)
			requireCommand(t, l, catalog.Command{Create: &model.Repository{Name: name, State: model.RepoState{ID: ids[name]}}})
		}
		call := &shardapi.ListCall{Shards: shards, Prefix: "a/", AfterName: []string{"", pickName()}[random.IntN(2)], Limit: 2, PageSize: 2}
		var expected, actual []string
		for name := range ids {
			if name > call.AfterName {
				expected = append(expected, name)
			}
		}
		for _, repository := range *requireCall(n, shardapi.ListEachShard, call) {
			actual = append(actual, repository.Name)
		}
		slices.Sort(expected)
		slices.Sort(actual)
		require.Equal(t, expected[:min(len(expected), 2)], actual[:min(len(actual), 2)])
	}
}

func TestList_failsOnceAnotherNodeLeads(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	first, second := startTwoReplicas(t)
	call := &shardapi.ListCall{Shards: []model.ShardID{1}, Limit: 9}
	requireCall(first, shardapi.List, call)
	second.takeLeadership(first)
	require.Equal(t, status.NotLeader, getCallCode(first, shardapi.List, call))
}
