package fork

import (
	"context"
	"slices"
	"time"

	"gitfleet/internal/cluster/router"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/owner/kernel"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
	"gitfleet/internal/support/timeline"
	"gitfleet/internal/worker/actorapi"
)

const (
	// maxPrefetchExtentBytes admits indexes and small packs. Of a larger pack, a fork reads few chunks.
	maxPrefetchExtentBytes = 128 << 20
	maxPrefetchExtentCount = 32
)

// CreateFork takes repository from pending to live. If it stops early, maintenance aborts the
// fork and releases its pin.
func (l Leader) CreateFork(ctx context.Context, call *shardapi.CreateCall, repository *model.Repository) (response *shardapi.WriteResponse, err error) {
	request, id := &call.Request, repository.State.ID
	repository.Phase, repository.ParentID, repository.ParentName = model.PendingFork, request.Parent.ID, request.Parent.Name
	l.State.ActiveForks.Store(id, nil)
	defer func() {
		l.State.ActiveForks.Delete(id)
		if err != nil {
			l.MaintenanceSignal.Notify()
		}
	}()

	// A pending fork has no result, so a result here is that of an earlier request.
	response, err = l.ProposeAttempt(l.RequireToken(&catalog.Command{Create: repository}, &request.Target), call.Attempt, request.Idempotency)
	if err != nil || response.Result != nil {
		return response, err
	}
	if err := l.sendTokenIssuance(ctx, request, repository); err != nil {
		return nil, err
	}
	pinned, err := router.Call(ctx, l.Router, PinMethod, &PinCall{Key: catalog.PinKey{Parent: request.Parent.ID, Fork: id}})
	if status.GetCode(err) == status.NotFound {
		return nil, shardapi.NewNotFoundError(request.Parent.Name)
	} else if err != nil {
		return nil, err
	}
	l.Config.Chunks.Prefetch(pinned.Prefetch)

	finish := &catalog.FinishFork{Repo: id, Pin: pinned.Pin}
	if request.Ref != "" || request.Commit != "" || len(request.Refs) > 0 {
		state := model.RepoState{ID: id, Format: finish.Pin.Format, DefaultBranch: finish.Pin.DefaultBranch, Lineage: finish.Pin.Lineage}
		state.Namespace = repository.GetActorState().Namespace
		point, err := kernel.CallActor(ctx, l.Leader, id, actorapi.ResolveForkPoint, &actorapi.ForkPointRequest{
			Repo: state, Ref: request.Ref, Commit: request.Commit, KeepsTags: request.KeepsTags,
			Refs: request.Refs, ForkPoint: request.ForkPoint, ClusterVersion: l.Config.Directory.GetClusterVersion(),
		})
		if err != nil {
			return nil, err
		}
		finish.Effect = &catalog.Effect{Change: point.Change, Data: point.Effect}
		finish.Pin.DefaultBranch = point.DefaultBranch
		if point.Change.ForkPoint != nil { // The fork starts with its default branch.
			finish.Pin.Adoptions = 0
		}
	}
	if err := l.sendCharge(ctx, repository, false); err != nil {
		return nil, err
	}
	command := &catalog.Command{Time: repository.CreatedAt, FinishFork: finish, Audit: request.Target.Audit}
	return l.ProposeAttempt(l.RequireToken(command, &request.Target), call.Attempt, request.Idempotency)
}

func (l Leader) addPin(ctx context.Context, call *PinCall) (*pinResponse, error) {
	defer timeline.RecordStage(ctx, "pin", time.Now())
	return l.State.pins.submitPin(call.Key, func(pins *catalog.AddPins) ([]pinResponse, error) { return l.CommitPins(ctx, pins) })
}

func (l Leader) CommitPins(ctx context.Context, pins *catalog.AddPins) ([]pinResponse, error) {
	var state model.RepoState
	var extents []model.Extent
	err := l.Replica.ViewCatalog(func(c *catalog.Catalog) error {
		if parent := c.GetRepository(pins.Parent); parent != nil {
			state, extents = parent.GetActorState(), c.ListVisibleExtents(pins.Parent, maxPrefetchExtentCount)
			return catalog.CheckLineage(parent)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	l.service.FlattenParent(ctx, l.Leader, &state)
	outcome, err := l.Propose(&catalog.Command{Pin: pins})
	if err != nil {
		return nil, err
	}
	extents = slices.DeleteFunc(extents, func(extent model.Extent) bool { return extent.Size > maxPrefetchExtentBytes })
	responses := make([]pinResponse, len(outcome.Pins))
	for index, pin := range outcome.Pins {
		responses[index] = pinResponse{Pin: *pin, Prefetch: extents}
	}
	return responses, nil
}

func (l Leader) removePin(ctx context.Context, call *PinCall) (*actorapi.Empty, error) {
	if err := l.State.unpinSlots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer l.State.unpinSlots.Release(1)
	_, err := l.Propose(&catalog.Command{Unpin: &call.Key})
	return nil, err
}

func (l Leader) unpinVersions(_ context.Context, call *unpinVersionsCall) (*actorapi.Empty, error) {
	_, err := l.Propose(&catalog.Command{UnpinVersions: &call.Command})
	return nil, err
}

func (l Leader) checkFork(ctx context.Context, call *CheckForkCall) (*checkForkResponse, error) {
	response := new(checkForkResponse)
	return response, l.ViewConfirmedCatalog(ctx, func(c *catalog.Catalog) error {
		fork := c.GetRepository(call.Fork)
		if fork == nil && c.GetPinRebuild().MayLackPins() {
			return status.Errorf(status.Unavailable, "forks of %s may depend on its pin until shard %d has finished its recovery", call.Fork, l.ShardID)
		}
		response.Released = catalog.IsReleased(fork)
		return nil
	})
}

// sendTokenIssuance tells the shard of the repository token that creates fork about the token that it will obtain.
func (l Leader) sendTokenIssuance(ctx context.Context, request *shardapi.CreateRequest, fork *model.Repository) error {
	if request.Limits == nil || fork.CreatedBy.IsZero() {
		return nil
	}
	issuance := catalog.TokenIssuance{Issuer: fork.CreatedBy, Derived: model.TokenID(fork.State.ID), ExpiresAt: request.Limits.TokenExpiresAt}
	_, err := router.Call(ctx, l.Router, RecordTokenIssuanceMethod, &TokenIssuanceCall{Derivation: issuance})
	return err
}

func (l Leader) recordTokenIssuance(_ context.Context, call *TokenIssuanceCall) (*actorapi.Empty, error) {
	_, err := l.Propose(&catalog.Command{Derive: &call.Derivation})
	return nil, err
}
