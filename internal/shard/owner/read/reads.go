package read

import (
	"context"

	"github.com/maypok86/otter/v2"

	"gitfleet/internal/git/protocol"
	"gitfleet/internal/git/uploadpack"
	"gitfleet/internal/limiter"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/owner/kernel"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/storage/diskspace"
	"gitfleet/internal/support/budget"
	"gitfleet/internal/worker/actorapi"
)

// cachedRefs is the ref list of a repository at seq or later. A list of more than
// actorapi.MaxCachedRefs is cached as omitted.
type cachedRefs struct {
	seq  uint64
	list *model.RefList
}

type refCache = otter.Cache[model.RepoID, cachedRefs]

func newRefCache() *refCache {
	return otter.Must(&otter.Options[model.RepoID, cachedRefs]{
		MaximumWeight: uint64(budget.RefCache.GetBytes()),
		Weigher:       func(_ model.RepoID, refs cachedRefs) uint32 { return uint32(256 + refs.list.Msgsize()) },
	})
}

func (l Leader) advertiseRefs(ctx context.Context, call *shardapi.AdvertiseCall) (*shardapi.AdvertiseResponse, error) {
	if call.ProtocolVersion != 0 {
		return l.advertiseCapabilities(ctx, &call.Target)
	}
	repository, err := l.ReadRepository(ctx, &call.Target)
	if err != nil {
		return nil, err
	}
	state := new(l.GetCurrentState(repository))
	response, err := admitCommand(repository)
	if err != nil {
		return nil, err
	}
	response.Advertisement.DefaultBranch = state.DefaultBranch
	if call.ForPush {
		if err := l.CheckPushAllowed(repository, diskspace.MinForRefDeletions); err != nil { // The push may only delete refs.
			return nil, err
		}
	}
	if !call.NeedsRunData { // Such a call repeats another one.
		if err := l.checkTurn(&call.Target, call.ForPush); err != nil {
			return nil, err
		}
	}
	refs, err := l.listAdvertisedRefs(ctx, state, call)
	if err != nil {
		return nil, err
	}
	limiter.Get().ChargeWork(state.GetFamilyKey(), limiter.EstimateMessageCost(refs.Msgsize()))
	response.Advertisement.Refs = *refs
	if call.ForPush {
		if err := l.addClonedHaves(ctx, repository, &response.Advertisement.Refs); err != nil {
			return nil, err
		}
		err = l.service.StampAdvertisement(ctx, l.Leader, state.ID, call, response)
		if err == nil && !call.NeedsRunData && !response.Advertisement.NeedsStamp {
			l.service.Races.RecordAdvertisement(call.Target.Name, call.Target.TokenID)
		}
	}
	return response, err
}

// advertiseCapabilities returns the object format, which is all that protocol v2 advertises. Only a refusal, and
// a format that can still change, need a confirmed read, because each later request repeats the checks of both.
func (l Leader) advertiseCapabilities(ctx context.Context, target *shardapi.Target) (*shardapi.AdvertiseResponse, error) {
	if err := l.CheckTokenRepository(ctx, target); err != nil {
		return nil, err
	}
	var repository *model.Repository
	findRepository := func(c *catalog.Catalog) (err error) {
		repository, err = kernel.FindTarget(c, target)
		return err
	}
	if l.ViewCatalog(ctx, findRepository) != nil || repository.State.Adoptions.Has(model.AdoptsFormat) {
		if err := l.ViewConfirmedCatalog(ctx, findRepository); err != nil {
			return nil, err
		}
	}
	return admitCommand(repository)
}

func (l Leader) listAdvertisedRefs(ctx context.Context, state *model.RepoState, call *shardapi.AdvertiseCall) (*model.RefList, error) {
	if call.NeedsRunData {
		request := &actorapi.ListRefsRequest{Repo: *state, Limit: actorapi.MaxCachedRefs, NeedsRunData: true, KnownRuns: call.KnownRuns}
		return kernel.CallActor(ctx, l.Leader, state.ID, actorapi.ListRefs, request)
	}
	return l.ListRefs(ctx, state)
}

// ListRefs omits a list of more than actorapi.MaxCachedRefs.
func (l Leader) ListRefs(ctx context.Context, state *model.RepoState) (*model.RefList, error) {
	cached, found := l.service.refs.GetIfPresent(state.ID)
	// A later list may have the ids of another object format, or belong to another default branch.
	if found && cached.seq >= state.Seq && (cached.seq == state.Seq || state.Adoptions == 0) {
		return cached.list, nil
	}
	refs, err := kernel.CallActor(ctx, l.Leader, state.ID, actorapi.ListRefs, &actorapi.ListRefsRequest{Repo: *state, Limit: actorapi.MaxCachedRefs})
	if err == nil {
		l.service.CacheRefs(state.ID, state.Seq, refs)
	}
	return refs, err
}

// serveListRefs answers ls-refs from the cached refs. The actor answers it if there are too many.
func (l Leader) serveListRefs(ctx context.Context, request *actorapi.FetchRequest) (*actorapi.FetchResponse, error) {
	state := &request.Repo
	refs, err := l.ListRefs(ctx, state)
	if err != nil {
		return nil, err
	}
	if !refs.Omitted {
		response, isServed := uploadpack.ServeListRefs(protocol.SortedRefs(refs.Refs), state.DefaultBranch, state.Format, request.Body)
		if isServed {
			return &actorapi.FetchResponse{Prefix: response}, nil
		}
	}
	return l.fetchFromActor(ctx, request)
}

func (l Leader) planFetch(ctx context.Context, call *shardapi.FetchCall) (*actorapi.FetchResponse, error) {
	repository, err := l.ReadRepository(ctx, &call.Target)
	if err != nil {
		return nil, err
	}
	request := &actorapi.FetchRequest{Repo: l.GetCurrentState(repository), ProtocolV2: call.ProtocolV2, Body: call.Body, OmitsPack: call.OmitsPack}
	if call.ProtocolV2 && protocol.IsListRefsRequest(call.Body) {
		if err := l.checkTurn(&call.Target, false); err != nil {
			return nil, err
		}
		return l.serveListRefs(ctx, request)
	}
	if call.IsPrewarm {
		return l.prewarmFetch(ctx, request)
	}
	request.ResumedVersion = call.ResumedVersion
	if !call.OmitsPack {
		if response := l.service.RecentPushes.serveFetch(request); response != nil {
			return response, nil
		}
	}
	response, err := l.fetchFromActor(ctx, request)
	if err == nil && len(response.ClonedTips) > 0 {
		l.recordClonedTips(ctx, repository, response.ClonedTips)
	}
	if err == nil && call.IsFromGit && !call.ProtocolV2 && !request.Repo.Collected.IsZero() {
		response.Prefix = uploadpack.ReplaceFinalNAK(response.Prefix, call.Body, request.Repo.Format)
	}
	return response, err
}

func (l Leader) getPlacement(ctx context.Context, target *shardapi.Target) (*shardapi.Placement, error) {
	if _, err := l.ReadRepository(ctx, target); err != nil {
		return nil, err
	}
	return &shardapi.Placement{Owner: l.Config.Network.Self(), Replicas: l.Group.GetStatus().Voters}, nil
}
