package owner

import (
	"context"
	"slices"

	"gitfleet/internal/cluster/router"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
)

// maxFormerTargets bounds actorapi.StageRequest.FormerTargets.
const maxFormerTargets = 100_000

// setInheritedRetention tells a collection of fork which inherited objects have been unreachable since before expiryTime.
// No layer counts as expired unless the former targets of all later ones are known.
func (l leader) setInheritedRetention(ctx context.Context, request *actorapi.StageRequest, fork *model.Repository, ancestors ancestorStates, expiryTime int64) {
	lineage, expiredCount := &fork.State.Lineage, ancestors.countExpiredLayers(fork, expiryTime)
	if expiredCount > lineage.RestrictedCount {
		for _, recent := range lineage.Ancestors[expiredCount:] {
			if request.ClusterVersion < model.ClusterVersion4 {
				return
			}
			targets, err := router.Call(ctx, l.service.router, listFormerTargetsMethod, &checkLayerCall{Layer: recent})
			if err != nil || len(request.FormerTargets)+len(targets.IDs) > maxFormerTargets {
				request.FormerTargets = nil
				return
			}
			request.FormerTargets = append(request.FormerTargets, targets.IDs...)
		}
	}
	request.ExpiredLayerCount = expiredCount
	request.IsRestrictionExpired = ancestors.isRestrictionExpired(lineage, expiredCount, l.service.config.UnreachableRetention.Milliseconds())
}

// listFormerTargets returns objects that reach whatever the refs of a repository, which may be deleted, had dropped by call.Layer.
func (l leader) listFormerTargets(ctx context.Context, call *checkLayerCall) (*actorapi.ObjectList, error) {
	var state model.RepoState
	err := l.viewConfirmedCatalog(ctx, func(c *catalog.Catalog) error {
		repository := c.GetRepository(call.Layer.Repo)
		if catalog.IsReleased(repository) {
			return status.Errorf(status.NotFound, "repository %s has no database", call.Layer.Repo)
		}
		state = repository.GetActorState()
		return nil
	})
	state.Seq = min(state.Seq, call.Layer.Seq)
	if err != nil || state.FirstRewindSeq == 0 || state.FirstRewindSeq > state.Seq {
		return new(actorapi.ObjectList), err
	}
	return callActor(ctx, l, state.ID, actorapi.ListFormerTargets, &actorapi.EventsRequest{Repo: state, AfterSeq: state.FirstRewindSeq - 1})
}

// isRestrictionExpired reports whether one of the oldest expiredCount layers was written with the restriction of lineage in place.
// That holds for a descendant of the last restricted repository. Its ancestors can also follow the restricted layers, after a
// merge from the parent. So a creation time counts only if it is later by marginMilliseconds, which exceeds any clock offset.
func (s ancestorStates) isRestrictionExpired(lineage *model.Lineage, expiredCount int, marginMilliseconds int64) bool {
	if lineage.RestrictedCount == 0 || expiredCount <= lineage.RestrictedCount {
		return false
	}
	sourceID := lineage.Ancestors[lineage.RestrictedCount-1].Repo
	return slices.ContainsFunc(lineage.Ancestors[lineage.RestrictedCount:expiredCount], func(expired model.Snapshot) bool {
		source, state := s[sourceID], s[expired.Repo]
		return source != nil && state != nil &&
			(slices.Contains(state.PinnedRepos, sourceID) || source.CreatedAt != 0 && state.CreatedAt > source.CreatedAt+marginMilliseconds)
	})
}
