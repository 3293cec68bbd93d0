package actor

import (
	"context"
	"sync"

	"gitfleet/internal/actorapi"
	"gitfleet/internal/layer"
	"gitfleet/internal/model"
	"gitfleet/internal/repodb"
)

const (
	// connectionBytes approximates the memory of a SQLite connection, which is outside the Go heap.
	connectionBytes = 512 << 10
	// maxEventUpdates ends a response of ReadEvents, unless it has no event yet.
	maxEventUpdates = 10_000
)

// checkpointLocks serializes the checkpoints of a repository, by the last byte of its id.
type checkpointLocks [256]sync.Mutex

// Checkpoint implements actorapi.Checkpoint.
func (h *Host) Checkpoint(ctx context.Context, request *actorapi.CheckpointRequest) (*actorapi.Empty, error) {
	lock := &h.checkpoints[request.Repo[len(request.Repo)-1]]
	lock.Lock()
	defer lock.Unlock()
	maxEffectBytes := 0 // Effects are decoded one at a time.
	for _, effect := range request.Effects {
		maxEffectBytes = max(maxEffectBytes, len(effect))
	}
	release, err := h.reserveBytes(ctx, connectionBytes+sumLengths(request.Effects)+decodedBytesFactor*int64(maxEffectBytes))
	if err != nil {
		return nil, err
	}
	defer release()
	return nil, repodb.Checkpoint(h.dataDirectory, request)
}

// VerifyDatabase implements actorapi.VerifyDatabase.
func (h *Host) VerifyDatabase(ctx context.Context, snapshot *model.Snapshot) (*actorapi.Empty, error) {
	release, err := h.reserveBytes(ctx, connectionBytes)
	if err != nil {
		return nil, err
	}
	defer release()
	return nil, repodb.Verify(h.dataDirectory, *snapshot)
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
	until := model.Snapshot{Repo: request.Repo.ID, Seq: request.Repo.Seq}
	for response.LastSeq < until.Seq && hasSpace() {
		checkpointSeq, encoded, err := h.readEffects(ctx, until, response.LastSeq)
		if err == nil && checkpointSeq > response.LastSeq {
			err = repodb.ReadEvents(h.dataDirectory, until.Repo, response.LastSeq, checkpointSeq, addEvent)
		}
		if err != nil {
			return nil, err
		}
		effects, err := layer.DecodeEffectsInPlace(encoded)
		if err != nil {
			return nil, err
		}
		for index := 0; index < len(effects) && hasSpace(); index++ {
			addEvent(effects[index].GetEvent(response.LastSeq + 1))
		}
	}
	return response, nil
}
