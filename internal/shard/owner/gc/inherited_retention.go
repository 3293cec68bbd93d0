package gc

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"gitfleet/internal/cluster/router"
	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/owner/fork"
	"gitfleet/internal/shard/owner/kernel"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
)

// SetInheritedRetention tells a collection or flattening of fork which inherited objects have been unreachable since before expiryTime.
func (l Leader) SetInheritedRetention(ctx context.Context, request *actorapi.StageRequest, fork *model.Repository, ancestors fork.AncestorStates, expiryTime int64) {
	lineage, expiredCount := &fork.State.Lineage, ancestors.CountExpiredLayers(fork, expiryTime)
	layerCount := len(lineage.Ancestors)
	request.FormerTargets = make([]*model.TargetList, layerCount+1)
	if expiredCount < layerCount {
		request.FormerTargets[layerCount] = fork.CopiedTargets
	}
	var calls sync.WaitGroup
	// While the first unrestricted layer is recent, every object that its refs can have named stays anyway.
	for index := max(expiredCount, lineage.RestrictedCount+1); index < layerCount; index++ {
		calls.Go(func() {
			targets, err := router.Call(ctx, l.Router, listFormerTargetsMethod, &kernel.CheckLayerCall{Layer: lineage.Ancestors[index]})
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
	request.IsRestrictionExpired = ancestors.IsRestrictionExpired(lineage, expiredCount, l.Config.UnreachableRetention.Milliseconds())
}

// ListFormerTargets returns objects that reach whatever the refs of a repository, which may be deleted, had dropped by call.Layer,
// and its model.Repository.CopiedTargets.
func (l Leader) ListFormerTargets(ctx context.Context, call *kernel.CheckLayerCall) (*model.TargetList, error) {
	var copied, dropped *model.TargetList
	var state model.RepoState
	err := l.ViewConfirmedCatalog(ctx, func(c *catalog.Catalog) error {
		repository := c.GetRepository(call.Layer.Repo)
		if catalog.IsReleased(repository) {
			return status.Errorf(status.NotFound, "repository %s has no database", call.Layer.Repo)
		}
		state, copied = repository.GetActorState(), repository.CopiedTargets
		return nil
	})
	state.Seq = min(state.Seq, call.Layer.Seq)
	if state.FirstRewindSeq != 0 && state.FirstRewindSeq <= state.Seq && err == nil {
		dropped, err = kernel.CallActor(ctx, l.Leader, state.ID, actorapi.ListFormerTargets, &actorapi.EventsRequest{Repo: state, AfterSeq: state.FirstRewindSeq - 1})
	}
	return cmp.Or(model.MergeTargetLists(actorapi.MaxFormerTargets, copied, dropped), new(model.TargetList)), err
}

// listFormerTargetsMethod needs cluster version 4.
var listFormerTargetsMethod = transport.NewMethod[kernel.CheckLayerCall, model.TargetList](158).WithTimeout(transport.WorkTimeout)
