package actor

import (
	"context"
	"os"
	"slices"
	"sync"

	"gitfleet/internal/model"
	"gitfleet/internal/support/budget"
	"gitfleet/internal/support/scheduler"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
	"gitfleet/internal/worker/layer"
	"gitfleet/internal/worker/repodb"
)

const (
	// maxEventUpdates ends a response of ReadEvents, unless it has no event yet.
	maxEventUpdates = 10_000
	// verifiedCopyCount is the memory for verifying a database that is one large event, relative to its size.
	verifiedCopyCount = 4
)

// checkpointLocks serializes the checkpoints of a repository, by the last byte of its id.
type checkpointLocks [256]sync.Mutex

// Checkpoint implements actorapi.Checkpoint.
func (h *Host) Checkpoint(ctx context.Context, request *actorapi.CheckpointRequest) (*actorapi.Empty, error) {
	lock := &h.checkpoints[request.Repo[len(request.Repo)-1]]
	lock.Lock()
	defer lock.Unlock()
	// The node has reserved the memory for the effects. The work is mostly the scan of the tables.
	if err := budget.FromContext(ctx).Spend(h.getDatabaseSize(request.Repo)); err != nil {
		return nil, err
	}
	return nil, repodb.Checkpoint(h.dataDirectory, request, func(extent model.Extent) ([]byte, error) { return h.readLoggedRows(ctx, request, extent) })
}

func (h *Host) readLoggedRows(ctx context.Context, request *actorapi.CheckpointRequest, extent model.Extent) ([]byte, error) {
	seq, _ := extent.GetRowKey()
	position := slices.IndexFunc(request.RowIndexes, func(located actorapi.SeqIndex) bool { return located.Seq == seq })
	if position < 0 {
		return nil, status.Errorf(status.Internal, "the checkpoint of repository %s has no log index for seq %d", request.Repo, seq)
	}
	rows, err := actorapi.ReadLoggedRows.Call(ctx, h.node, &actorapi.LoggedRowsRequest{Extent: extent, Index: request.RowIndexes[position].Index})
	if err != nil {
		return nil, err
	}
	return rows.Data, nil
}

// VerifyDatabase implements actorapi.VerifyDatabase.
func (h *Host) VerifyDatabase(ctx context.Context, layerID *model.LayerID) (*actorapi.Empty, error) {
	if err := budget.FromContext(ctx).Charge(verifiedCopyCount * h.getDatabaseSize(layerID.Repo)); err != nil {
		return nil, err
	}
	return nil, repodb.Verify(h.dataDirectory, *layerID)
}

// getDatabaseSize returns 0 after an error, which the use of the file reports.
func (h *Host) getDatabaseSize(repo model.RepoID) int64 {
	info, err := os.Stat(repodb.GetPath(h.dataDirectory, repo))
	if err != nil {
		return 0
	}
	return info.Size()
}

// ReadEvents implements actorapi.ReadEvents. It does not activate the actor.
func (h *Host) ReadEvents(ctx context.Context, request *actorapi.EventsRequest) (*actorapi.EventsResponse, error) {
	response := &actorapi.EventsResponse{LastSeq: request.AfterSeq}
	updateCount := 0
	hasSpace := func() bool {
		return updateCount < maxEventUpdates && (request.Limit <= 0 || len(response.Events) < request.Limit)
	}
	addEvent := func(event model.RefEvent) bool {
		if response.LastSeq = event.Seq; len(event.Updates) > 0 {
			response.Events = append(response.Events, event)
			updateCount += len(event.Updates)
		}
		return hasSpace()
	}
	readStoredEvents := repodb.ReadEvents
	if request.IncludesSurplus {
		readStoredEvents = repodb.ReadEventsWithSurplus
	}
	until := model.LayerID{Repo: request.Repo.ID, Seq: request.Repo.Seq}
	for response.LastSeq < until.Seq && hasSpace() {
		logged, err := h.readLoggedEvents(ctx, request.Repo.GetKey(), until, response.LastSeq)
		if err == nil && logged.checkpointSeq > response.LastSeq {
			err = readStoredEvents(budget.FromContext(ctx), h.dataDirectory, until.Repo, response.LastSeq, logged.checkpointSeq, addEvent)
		}
		if err != nil {
			return nil, err
		}
		effects, err := layer.DecodeEffectsInPlace(logged.encoded)
		if err != nil {
			return nil, err
		}
		for index := 0; index < len(effects) && hasSpace(); index++ {
			addEvent(effects[index].GetEvent(response.LastSeq + 1))
		}
	}
	return response, nil
}

// readLoggedEvents is readEffects for a call that keeps the ref updates of the result.
func (h *Host) readLoggedEvents(ctx context.Context, key scheduler.Key, until model.LayerID, afterSeq uint64) (loggedEffects, error) {
	permit, err := h.ownLoads.Acquire(ctx, scheduler.Request{Key: key})
	if err != nil {
		return loggedEffects{}, err
	}
	defer permit.Release()
	logged, err := h.readEffects(ctx, until, afterSeq)
	if err != nil {
		return logged, err
	}
	return logged, budget.FromContext(ctx).Charge(retainedEffectFactor * sumLengths(logged.encoded))
}
