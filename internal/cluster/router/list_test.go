package router

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/propertytest"
	"gitfleet/internal/support/status"
)

func TestList_returnsFullPageFromSkewedShards(t *testing.T) {
	router, mux := startRouter(t)
	router.directory = shardedDirectory{router.directory}
	var all shardapi.Repositories
	var remainingFailureCount atomic.Int32
	shardapi.List.Handle(mux, func(_ context.Context, call *shardapi.ListCall) (*shardapi.Repositories, error) {
		if remainingFailureCount.Add(-1) >= 0 {
			return nil, status.Errorf(status.NotLeader, "a shard has another leader")
		}
		var part shardapi.Repositories
		for _, repository := range all {
			if slices.Contains(call.Shards, repository.State.ID.Shard()) && repository.Name > call.AfterName && len(part) < call.Limit {
				part = append(part, repository)
			}
		}
		return &part, nil
	})
	propertytest.Check(t, func(t *rapid.T) {
		all = nil
		for index, shard := range rapid.SliceOfN(rapid.IntRange(-20, 8), 20, 200).Draw(t, "shards") {
			state := model.RepoState{ID: model.NewRepoID(model.ShardID(max(shard, 1)))}
			all = append(all, &model.Repository{Name: fmt.Sprintf("a/%03d", index), State: state})
		}
		limit := rapid.IntRange(1, 100).Draw(t, "limit")
		remainingFailureCount.Store(rapid.Int32Range(0, 8).Draw(t, "failureCount"))
		page, err := router.List(t.Context(), shardapi.ListRequest{Prefix: "a/", AfterName: "a/009", Limit: limit})
		require.NoError(t, err)
		require.Equal(t, &shardapi.ListPage{Repositories: all[10:min(10+limit, len(all))]}, page)
	})
}

func TestList_omitsUnavailableShardOnlyOnRequest(t *testing.T) {
	router, mux := startRouter(t)
	router.directory = shardedDirectory{router.directory}
	const lostShard = 3
	shardapi.List.Handle(mux, func(_ context.Context, call *shardapi.ListCall) (*shardapi.Repositories, error) {
		if slices.Contains(call.Shards, lostShard) {
			return nil, status.Errorf(status.NotLeader, "no leader")
		}
		return &shardapi.Repositories{{Name: fmt.Sprint("a/", call.Shards[0])}}, nil
	})
	synctest.Test(t, func(t *testing.T) {
		_, err := router.List(t.Context(), shardapi.ListRequest{Limit: 100})
		require.Equal(t, status.Unavailable, status.GetCode(err))
		page, err := router.List(t.Context(), shardapi.ListRequest{Limit: 100, AllowsIncomplete: true})
		require.NoError(t, err)
		require.Equal(t, []model.ShardID{lostShard}, page.UnavailableShards)
		require.Len(t, page.Repositories, router.directory.GetShardCount()-1)
	})
}

func TestList_reportsAShardThatFailedInAnEarlierRound(t *testing.T) {
	router, mux := startRouter(t)
	router.directory = shardedDirectory{router.directory}
	const fullShard, lostShard, limit = 1, 3, 100
	shardapi.List.Handle(mux, func(_ context.Context, call *shardapi.ListCall) (*shardapi.Repositories, error) {
		if slices.Contains(call.Shards, lostShard) {
			return nil, status.Errorf(status.NotLeader, "no leader")
		}
		var part shardapi.Repositories
		for slices.Contains(call.Shards, fullShard) && len(part) < call.Limit {
			part = append(part, &model.Repository{Name: fmt.Sprintf("a/%03d", len(part)), State: model.RepoState{ID: model.NewRepoID(fullShard)}})
		}
		return &part, nil
	})
	synctest.Test(t, func(t *testing.T) {
		page, err := router.List(t.Context(), shardapi.ListRequest{Limit: limit, AllowsIncomplete: true})
		require.NoError(t, err)
		require.Len(t, page.Repositories, limit)
		require.Equal(t, []model.ShardID{lostShard}, page.UnavailableShards)
	})
}
