package owner

import (
	"context"

	"github.com/maypok86/otter/v2"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/replica"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/storage/diskspace"
	"gitfleet/internal/support/quota"
	"gitfleet/internal/worker/actorapi"
)

// cachedRefs is the ref list of a repository at seq or later.
type cachedRefs struct {
	seq  uint64
	list *model.RefList
}

type refCache = otter.Cache[model.RepoID, cachedRefs]

func newRefCache() *refCache {
	return otter.Must(&otter.Options[model.RepoID, cachedRefs]{
		MaximumWeight: uint64(quota.RefCache.GetBytes()),
		Weigher:       func(_ model.RepoID, refs cachedRefs) uint32 { return uint32(256 + refs.list.Msgsize()) },
	})
}

func (l leader) advertiseRefs(ctx context.Context, call *shardapi.AdvertiseCall) (*shardapi.AdvertiseResponse, error) {
	l.termReport = call.TermReport
	repository, err := l.readRepository(ctx, &call.Target)
	if err != nil {
		return nil, err
	}
	state := new(repository.GetActorState())
	response := &shardapi.AdvertiseResponse{Advertisement: shardapi.Advertisement{Format: state.Format, DefaultBranch: state.DefaultBranch}}
	if call.ForPush {
		if err := l.checkPushAllowed(repository, diskspace.MinForWrites); err != nil {
			return nil, err
		}
		if response.Index, err = replica.QueryCatalog(l.replica, (*catalog.Catalog).GetAppliedIndex); err != nil {
			return nil, err
		}
	}
	refs, err := l.listRefs(ctx, state, call.RefLimit)
	if err != nil {
		return nil, err
	}
	response.Advertisement.Refs = *refs
	return response, nil
}

func (l leader) listRefs(ctx context.Context, state *model.RepoState, limit int) (*model.RefList, error) {
	if cached, found := l.service.refs.GetIfPresent(state.ID); found && cached.seq >= state.Seq {
		if limit > 0 && len(cached.list.Refs) > limit {
			return &model.RefList{Omitted: true}, nil
		}
		return cached.list, nil
	}
	refs, err := callActor(ctx, l, state.ID, actorapi.ListRefs, &actorapi.ListRefsRequest{Repo: *state, Limit: limit})
	if err == nil && !refs.Omitted && len(refs.Refs) <= actorapi.MaxCachedRefs {
		l.service.refs.Set(state.ID, cachedRefs{seq: state.Seq, list: refs})
	}
	return refs, err
}

func (l leader) planFetch(ctx context.Context, call *shardapi.FetchCall) (*actorapi.FetchResponse, error) {
	l.termReport = call.TermReport
	repository, err := l.readRepository(ctx, &call.Target)
	if err != nil {
		return nil, err
	}
	request := &actorapi.FetchRequest{Repo: repository.GetActorState(), ProtocolV2: call.ProtocolV2, Body: call.Body, OmitsPack: call.OmitsPack}
	if !call.OmitsPack {
		if response := l.service.recentPushes.serveFetch(request); response != nil {
			return response, nil
		}
	}
	return callActor(ctx, l, repository.State.ID, actorapi.Fetch, request)
}

func (l leader) getPlacement(ctx context.Context, target *shardapi.Target) (*shardapi.Placement, error) {
	if _, err := l.readRepository(ctx, target); err != nil {
		return nil, err
	}
	return &shardapi.Placement{Owner: l.service.config.Network.Self(), Replicas: l.group.GetStatus().Voters}, nil
}
