package read

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/object"
	"gitfleet/internal/model"
	"gitfleet/internal/support/budget"
	"gitfleet/internal/worker/actorapi"
)

// addRecentPush advances state by one effect that updates ref with a pack of packBytes.
func addRecentPush(cache *recentPushCache, state *model.RepoState, ref string, packBytes int) {
	mutation := actorapi.Mutation{Updates: []model.RefUpdate{{Name: ref}}, Pack: make([]byte, packBytes)}
	request := &actorapi.PrepareRequest{Repo: *state, Mutations: []actorapi.Mutation{{}, mutation}}
	state.EffectID++
	diff := actorapi.CommitDiff{MutationIndex: 1, Commit: object.ID{byte(state.EffectID)}}
	cache.AddBatch(request, &actorapi.PrepareResponse{Change: model.Change{EffectID: state.EffectID}, CommitDiffs: []actorapi.CommitDiff{diff}})
}

func TestRecentPushCache_keepsNewestSmallPushes(t *testing.T) {
	cache, state := newRecentPushCache(), &model.RepoState{ID: model.NewRepoID(1)}
	for range maxRecentPushCount + 2 {
		addRecentPush(cache, state, "refs/heads/main", 100)
	}
	addRecentPush(cache, state, "refs/heads/main", maxRecentPushBytes+1)
	pushes := cache.ListPushes(state)
	require.Len(t, pushes, maxRecentPushCount)
	for index, push := range pushes {
		require.Equal(t, object.ID{byte(3 + index)}, push.Commit)
		require.Len(t, push.Pack, 100)
	}
	cache.remove(state.ID)
	require.Zero(t, cache.usedBytes)
}

func TestRecentPushCache_dropsPushesThatATagMayName(t *testing.T) {
	cache, state := newRecentPushCache(), &model.RepoState{ID: model.NewRepoID(1)}
	addRecentPush(cache, state, "refs/heads/main", 100)
	addRecentPush(cache, state, "refs/tags/v1", 100)
	require.Empty(t, cache.ListPushes(state))

	addRecentPush(cache, state, "refs/heads/main", 100)
	state.EffectID++ // Another leader committed an effect.
	require.Empty(t, cache.ListPushes(state))
	addRecentPush(cache, state, "refs/heads/main", 100)
	require.Len(t, cache.ListPushes(state), 1)
}

func TestRecentPushCache_staysWithinItsBudget(t *testing.T) {
	const capacity = int(budget.RecentPushCache) / maxRecentPushBytes
	cache := newRecentPushCache()
	for range capacity + 10 {
		state := &model.RepoState{ID: model.NewRepoID(1)}
		addRecentPush(cache, state, "refs/heads/main", maxRecentPushBytes)
		require.Len(t, cache.ListPushes(state), 1)
	}
	require.Less(t, cache.entries.Len(), capacity)
}
