package owner

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/object"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/backupapi"
	"gitfleet/internal/shard/owner/kernel"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/prerequisite"
	"gitfleet/internal/worker/actorapi"
)

func TestSetInheritedRetention_listsWhatAPurgedRecentAncestorDropped(t *testing.T) {
	t.Parallel()
	c := startRoutedCluster(t)
	root, commit := c.createWithCommit()
	child := c.createRepository(shardapi.CreateRequest{Target: c.newTarget(1), Parent: &root})
	for _, update := range []model.RefUpdate{{Name: "refs/heads/topic", New: commit}, {Name: "refs/heads/topic", Old: commit}} {
		c.requirePush(&shardapi.PushRequest{Target: child, Updates: []model.RefUpdate{update}})
	}
	fork := c.findRepository(c.createRepository(shardapi.CreateRequest{Target: c.newTarget(2), Parent: &child}))
	require.NoError(t, c.router.Purge(t.Context(), child, nil))
	buildRequest := func(ctx context.Context) *actorapi.StageRequest {
		const expiryTime = 1000
		request := &actorapi.StageRequest{ClusterVersion: model.ClusterVersion4}
		c.waitForLeader(2).asGC().SetInheritedRetention(ctx, request, fork, ancestorStates{fork.ParentID: {CreatedAt: expiryTime}}, expiryTime)
		return request
	}
	request := buildRequest(t.Context())
	require.Equal(t, 1, request.ExpiredLayerCount)
	require.Equal(t, []*model.TargetList{nil, {IDs: []object.ID{commit}}, nil}, request.FormerTargets)

	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	require.True(t, buildRequest(canceled).FormerTargets[1].IsUnknown)
}

func TestSetInheritedRetention_listsWhatAFlattenedAncestorDropped(t *testing.T) {
	t.Parallel()
	c := startRoutedCluster(t)
	newest, commit := c.createWithCommit()
	var parent shardapi.Target
	for range actorapi.MaxAncestors + 2 {
		parent, newest = newest, c.createRepository(shardapi.CreateRequest{Target: c.newTarget(1), Parent: new(newest)})
		for _, update := range []model.RefUpdate{{Name: "refs/heads/topic", New: commit}, {Name: "refs/heads/topic", Old: commit}} {
			c.requirePush(&shardapi.PushRequest{Target: newest, Updates: []model.RefUpdate{update}})
		}
	}
	flattened, l := c.findRepository(parent), c.waitForLeader(1)
	require.Len(t, flattened.State.Lineage.Ancestors, 1)
	request := &actorapi.StageRequest{ClusterVersion: model.ClusterVersion4}
	l.asGC().SetInheritedRetention(t.Context(), request, flattened, nil, 0)
	// Seq 1 precedes the repository's own deletion.
	inherited, err := l.asGC().ListFormerTargets(t.Context(), &kernel.CheckLayerCall{Layer: model.LayerID{Repo: flattened.State.ID, Seq: 1}})
	require.NoError(t, err)
	for _, targets := range []*model.TargetList{request.FormerTargets[1], inherited} {
		require.Contains(t, []*model.TargetList{{IDs: []object.ID{commit}}, {IsUnknown: true}}, targets, "the list is unknown if a call of the flattening timed out")
	}
}

func TestSetInheritedRetention_expiresNoLayerDuringTheRetentionOfARestore(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	c := startRoutedCluster(t)
	l, startTime := c.waitForLeader(1), time.Now()
	begun, err := l.asBackup().BeginImport(t.Context(), &backupapi.BeginCall{Name: c.newTarget(1).Name, IsPublished: true})
	require.NoError(t, err)
	_, err = l.asBackup().FinishImport(t.Context(), &backupapi.FinishCall{Import: *begun.Import, Repository: &model.Repository{Origin: new(model.VersionMapping)}})
	require.NoError(t, err)
	root, expired, restored := model.LayerID{Repo: model.NewRepoID(1)}, model.LayerID{Repo: addRecord(t, l, model.Repository{})}, model.LayerID{Repo: begun.Import.Repo}
	targets, err := l.asGC().ListFormerTargets(t.Context(), &kernel.CheckLayerCall{Layer: restored})
	require.NoError(t, err)
	for name, fork := range map[string]*model.Repository{
		"inherited": {State: model.RepoState{Lineage: model.Lineage{Ancestors: []model.LayerID{root, expired, restored}}}},
		"flattened": {State: model.RepoState{Lineage: model.Lineage{Ancestors: []model.LayerID{root, expired}}}, CopiedTargets: targets},
	} {
		for expiryTime, expectedCount := range map[time.Time]int{startTime.Add(-time.Hour): 0, startTime.Add(time.Hour): 1} {
			request := &actorapi.StageRequest{ClusterVersion: model.ClusterVersion4}
			l.asGC().SetInheritedRetention(t.Context(), request, fork, ancestorStates{expired.Repo: {CreatedAt: 1}}, expiryTime.UnixMilli())
			require.Equal(t, expectedCount, request.ExpiredLayerCount, name)
		}
	}
}

func TestAncestorStates_isRestrictionExpired_needsAnExpiredDescendantOfTheSource(t *testing.T) {
	const marginMilliseconds = 100
	grandparent, source, child, descendant := model.NewRepoID(1), model.NewRepoID(1), model.NewRepoID(1), model.NewRepoID(1)
	states := ancestorStates{
		grandparent: {CreatedAt: 1050}, // Its clock was ahead.
		source:      {CreatedAt: 1000, PinnedRepos: []model.RepoID{grandparent}},
		child:       {CreatedAt: 1000, PinnedRepos: []model.RepoID{source}},
		descendant:  {CreatedAt: 1101},
	}
	for name, test := range map[string]struct {
		layers       []model.RepoID
		expiredCount int
		expected     bool
	}{
		"recent restricted fork":  {[]model.RepoID{source, child}, 1, false},
		"expired restricted fork": {[]model.RepoID{source, child}, 2, true},
		"absorbed child":          {[]model.RepoID{source, descendant}, 2, true},
		"recent merge":            {[]model.RepoID{source, grandparent, source, child}, 3, false},
		"expired merge":           {[]model.RepoID{source, grandparent, source, child}, 4, true},
	} {
		lineage := &model.Lineage{RestrictedCount: 1}
		for _, id := range test.layers {
			lineage.Ancestors = append(lineage.Ancestors, model.LayerID{Repo: id})
		}
		require.Equal(t, test.expected, states.IsRestrictionExpired(lineage, test.expiredCount, marginMilliseconds), name)
	}
}
