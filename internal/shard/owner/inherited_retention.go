package owner

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"gitfleet/internal/cluster/router"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
)

// setInheritedRetention tells a collection or flattening of fork which inherited objects have been unreachable since before expiryTime.
func (l leader) setInheritedRetention(ctx context.Context, request *actorapi.StageRequest, fork *model.Repository, ancestors ancestorStates, expiryTime int64) {
	lineage, expiredCount := &fork.State.Lineage, ancestors.countExpiredLayers(fork, expiryTime)
	layerCount := len(lineage.Ancestors)
	request.FormerTargets = make([]*model.TargetList, layerCount+1)
	if expiredCount < layerCount {
		request.FormerTargets[layerCount] = fork.CopiedTargets
	}
	var calls sync.WaitGroup
	// While the first unrestricted layer is recent, every object that its refs can have named stays anyway.
	for index := max(expiredCount, lineage.RestrictedCount+1); index < layerCount; index++ {
		calls.Go(func() {
			targets, err := router.Call(ctx, l.service.router, listFormerTargetsMethod, &checkLayerCall{Layer: lineage.Ancestors[index]})
			if err != nil {
				targets = &model.TargetList{IsUnknown: true}
			}
			request.FormerTargets[index] = targets
		})
	}
	calls.Wait()
	if slices.ContainsFunc(request.FormerTargets, func(targets *model.TargetList) bool { return targets != nil && targets.RestoredAt > expiryTime }) {
		return
	}
	request.ExpiredLayerCount = expiredCount
	request.IsRestrictionExpired = ancestors.isRestrictionExpired(lineage, expiredCount, l.service.config.UnreachableRetention.Milliseconds())
}

// listFormerTargets returns objects that reach whatever the refs of a repository, which may be deleted, had dropped by call.Layer,
// and its model.Repository.CopiedTargets.
func (l leader) listFormerTargets(ctx context.Context, call *checkLayerCall) (*model.TargetList, error) {
	var copied, dropped *model.TargetList
	var state model.RepoState
	err := l.viewConfirmedCatalog(ctx, func(c *catalog.Catalog) error {
		repository := c.GetRepository(call.Layer.Repo)
		if catalog.IsReleased(repository) {
			return status.Errorf(status.NotFound, "repository %s has no database", call.Layer.Repo)
		}
		state, copied = repository.GetActorState(), repository.CopiedTargets
		return nil
	})
	state.Seq = min(state.Seq, call.Layer.Seq)
	if state.FirstRewindSeq != 0 && state.FirstRewindSeq <= state.Seq && err == nil {
		dropped, err = callActor(ctx, l, state.ID, actorapi.ListFormerTargets, &actorapi.EventsRequest{Repo: state, AfterSeq: state.FirstRewindSeq - 1})
	}
	return cmp.Or(model.MergeTargetLists(actorapi.MaxFormerTargets, copied, dropped), new(model.TargetList)), err
}

// isRestrictionExpired reports whether one of the oldest expiredCount layers was written with the restriction of lineage in place.
// That holds for a descendant of the last restricted repository. Its ancestors can also follow the restricted layers, after a
// merge from the parent. So a creation time counts only if it is later by marginMilliseconds, which exceeds any clock offset.
func (s ancestorStates) isRestrictionExpired(lineage *model.Lineage, expiredCount int, marginMilliseconds int64) bool {
	if lineage.RestrictedCount == 0 || expiredCount <= lineage.RestrictedCount {
		return false
	}
	sourceID := lineage.Ancestors[lineage.RestrictedCount-1].Repo
	return slices.ContainsFunc(lineage.Ancestors[lineage.RestrictedCount:expiredCount], func(expired model.LayerID) bool {
		source, state := s[sourceID], s[expired.Repo]
		return source != nil && state != nil &&
			(slices.Contains(state.PinnedRepos, sourceID) || source.CreatedAt != 0 && state.CreatedAt > source.CreatedAt+marginMilliseconds)
	})
}
