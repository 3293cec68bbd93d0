package owner

import (
	"context"
	"errors"
	"slices"

	"github.com/maypok86/otter/v2"

	"gitfleet/internal/git/protocol"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/quota"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
)

// The POST of a push can arrive twice, and it carries no request id. An update is a possible copy if
// the ref events contain the same name, old id, new id and token. It is decided only if its advertisement may
// have followed the ref's return to the old id, as that of a client that repeats an update on purpose has.
// Otherwise its outcome is unknown: it is not accepted, because it may come from a second client that
// creates the same lock ref, and not reported as rejected, because it may come from the first.
// See journal/design/resent-pushes.md.

// termRepository identifies a repository within one term, in which no sequence number recurs.
type termRepository struct {
	term uint64
	repo model.RepoID
}

// resendCaches hold hints. Without an entry, the events are read and the token counts as having received no advertisement.
type resendCaches struct {
	pushers   *pusherCache
	histories *otter.Cache[termRepository, *updateHistory]
}

func newResendCaches() resendCaches {
	const entryBytes, pastUpdateBytes = 160, 80
	maxBytes := quota.ResendCache.GetBytes() / 2
	return resendCaches{
		pushers: newPusherCache(maxBytes),
		histories: otter.Must(&otter.Options[termRepository, *updateHistory]{
			MaximumWeight: uint64(maxBytes),
			Weigher: func(_ termRepository, history *updateHistory) uint32 {
				return uint32(entryBytes + pastUpdateBytes*history.length.Load())
			},
		}),
	}
}

// dropCopies answers the writes of batch that may have been applied up to state, and returns the others.
func (l leader) dropCopies(state *model.RepoState, batch []*queuedWrite) []*queuedWrite {
	remaining := make([]*queuedWrite, 0, len(batch))
	var earlier batchPrefix
	for index, write := range batch {
		if write.call == nil {
			remaining = append(remaining, write)
			continue
		}
		request := &write.call.Request
		isCopy, err := l.isPossibleCopy(state, write, &earlier)
		switch {
		case err != nil:
			write.err, write.isAnswered = err, true
		case isCopy:
			write.response, write.err = newCopyResponse(write.call)
			// The copy of an earlier write of batch fails with that write.
			isCommitted, err := l.isPossibleCopy(state, write, new(batchPrefix))
			write.isAnswered = isCommitted || err != nil
		default:
			remaining = append(remaining, write)
		}
		if index+1 < len(batch) {
			earlier.addRequest(request, state.DefaultBranch)
		}
	}
	return remaining
}

func (l leader) isPossibleCopy(state *model.RepoState, write *queuedWrite, earlier *batchPrefix) (bool, error) {
	request := &write.call.Request
	if request.Idempotency != nil {
		var record []byte
		err := l.replica.ViewCatalog(func(c *catalog.Catalog) (err error) {
			record, err = c.GetIdempotencyRecord(request.Idempotency)
			return err
		})
		return record != nil || slices.Contains(earlier.idempotencyKeys, request.Idempotency.Key), err
	}
	if !isGitPush(request) {
		return false, nil
	}
	if write.origin == nil { // A batch that exceeds the quota is decided again.
		var err error
		if write.origin, err = l.beginPush(state, request); err != nil {
			return false, err
		}
	}
	if write.origin.isCopy {
		return true, nil
	}
	return l.mayRepeatUpdates(state, request, write.origin, earlier)
}

// mayRepeatUpdates reports whether request may have been applied and then undone, so that the actor would apply it again.
func (l leader) mayRepeatUpdates(state *model.RepoState, request *shardapi.PushRequest, origin *pushOrigin, earlier *batchPrefix) (bool, error) {
	// Only an update whose ref has returned to its old id can pass its compare-and-swap twice.
	swaps, landedBranches := splitUpdates(request.Updates, state.DefaultBranch)
	var reverted []model.RefUpdate
	for _, update := range swaps {
		if earlier.newValues[model.Ref{Name: update.Name, ID: update.Old}] {
			if earlier.updates[tokenUpdate{request.Target.TokenID, update}] {
				return true, nil
			}
			reverted = append(reverted, update)
		}
	}
	// No rewind up to observedSeq makes request a possible copy.
	observedSeq := origin.advertisedSeq
	if request.HasMarker && l.precedesFirstRewind(state) {
		observedSeq = state.Seq
	} else if request.HasMarker {
		observedSeq = max(state.FirstRewindSeq, 1) - 1
	}
	if observedSeq >= state.Seq && len(reverted) == 0 {
		return false, nil
	}
	return l.runCopySearch(l.ctx, state, request.Target.TokenID, func(search *copySearch) (bool, error) {
		if len(reverted) > 0 || !l.precedesFirstRewind(state) {
			search.requiredSeq = origin.requiredSeq
		}
		for _, branch := range landedBranches {
			if isCopy, err := mayRepeatLanding(search, origin, branch, observedSeq); isCopy || err != nil {
				return isCopy, err
			}
		}
		revertedInHistory, err := search.listReverted(swaps, observedSeq)
		if reverted = append(reverted, revertedInHistory...); err != nil || len(reverted) == 0 {
			return false, err
		}
		return mayRepeatSwaps(search, origin, request, reverted)
	})
}

// splitUpdates returns the compare-and-swaps that change a ref, and the branches of the landings.
func splitUpdates(updates []model.RefUpdate, defaultBranch string) (swaps []model.RefUpdate, landedBranches []string) {
	for _, update := range updates {
		if protocol.IsLanding(update) {
			landedBranches = append(landedBranches, protocol.ResolveLandingBranch(update, defaultBranch))
		} else if update.Old != update.New {
			swaps = append(swaps, update)
		}
	}
	return swaps, landedBranches
}

// mayRepeatLanding reports whether a landing on branch may have been applied, and rewound after
// observedSeq. The actor recognizes a copy only while the branch has its commits.
func mayRepeatLanding(search *copySearch, origin *pushOrigin, branch string, observedSeq uint64) (bool, error) {
	if origin.hasPrevious { // An original that left branch unchanged has no event of it.
		return search.hasRewind(branch, max(observedSeq, origin.landedAfterSeq))
	}
	if origin.wasRejected { // The rewind may have removed the conflict.
		if isRewound, err := search.hasRewind(branch, max(observedSeq, origin.rejectedSeq)); isRewound || err != nil {
			return isRewound, err
		}
	}
	isRewound, err := search.hasRewind(branch, observedSeq)
	if isRewound && err == nil {
		_, isRewound, err = search.findLanding(branch, origin.landedAfterSeq, origin.landedUntilSeq, origin.advertisedSeq)
	}
	return isRewound, err
}

// mayRepeatSwaps reports whether the events have the original of one of the updates suspects of request.
// Of an atomic push they must have every compare-and-swap.
func mayRepeatSwaps(search *copySearch, origin *pushOrigin, request *shardapi.PushRequest, suspects []model.RefUpdate) (bool, error) {
	if request.Atomic {
		suspects, _ = splitUpdates(request.Updates, "")
	}
	appliedCount, hasOriginal, err := search.findOriginals(suspects, origin.advertisedSeq)
	requiredCount := min(len(suspects), maxHistoryLength/2) // The cached history has only a part of a larger push.
	return hasOriginal && (!request.Atomic || appliedCount >= requiredCount), err
}

type tokenUpdate struct {
	token  model.TokenID
	update model.RefUpdate
}

// batchPrefix describes the pushes that precede one in its batch.
type batchPrefix struct {
	newValues       map[model.Ref]bool
	updates         map[tokenUpdate]bool
	idempotencyKeys [][16]byte
}

func (p *batchPrefix) addRequest(request *shardapi.PushRequest, defaultBranch string) {
	if p.newValues == nil {
		p.newValues, p.updates = map[model.Ref]bool{}, map[tokenUpdate]bool{}
	}
	for _, update := range request.Updates {
		if protocol.IsLanding(update) {
			update.Name = protocol.ResolveLandingBranch(update, defaultBranch) // It may be a fast-forward.
		}
		p.newValues[model.Ref{Name: update.Name, ID: update.New}] = true
		p.updates[tokenUpdate{request.Target.TokenID, update}] = true
	}
	if request.Idempotency != nil {
		p.idempotencyKeys = append(p.idempotencyKeys, request.Idempotency.Key)
	}
}

// finishPush returns the answer to write, for which its batch returned response or pushErr.
func (l leader) finishPush(ctx context.Context, write *queuedWrite, response *shardapi.WriteResponse, pushErr error) (*shardapi.WriteResponse, error) {
	origin, request := write.origin, &write.call.Request
	if origin == nil {
		return response, pushErr
	}
	var result model.PushResult
	err := pushErr
	if code := status.GetCode(err); code == status.Invalid || code == status.LimitExceeded {
		result.UnpackError, err = err.Error(), nil // The gateway reports these as rejections.
	} else if err == nil && len(response.Result) > 0 {
		_, err = result.UnmarshalMsg(response.Result)
	}
	rejected := listRejected(request.Updates, &result)
	isCopy := slices.Contains(result.Rejections, protocol.PossibleCopyReason)
	if err == nil && !isCopy && len(rejected) > 0 {
		isCopy, err = l.checkRejections(ctx, request, origin, rejected)
	}
	if err == nil && !isCopy && len(rejected) == len(request.Updates) {
		err = l.logRejectedPush(origin, write.call, response)
	}
	if err == nil && !isCopy {
		l.service.resends.pushers.recordOutcome(origin, len(rejected), len(request.Updates))
		return response, pushErr
	}
	mayBeApplied := status.GetCode(pushErr) == status.OutcomeUnknown || pushErr == nil && len(rejected) < len(request.Updates)
	l.service.resends.pushers.cancelPush(origin, mayBeApplied)
	if err != nil {
		return nil, err
	}
	return newCopyResponse(write.call)
}

func listRejected(updates []model.RefUpdate, result *model.PushResult) (rejected []model.RefUpdate) {
	if result.UnpackError != "" {
		return updates
	}
	for index, reason := range result.Rejections {
		if reason != "" && index < len(updates) {
			rejected = append(rejected, updates[index])
		}
	}
	return rejected
}

// checkRejections reports whether an earlier copy of request may have applied one of the updates rejected.
func (l leader) checkRejections(ctx context.Context, request *shardapi.PushRequest, origin *pushOrigin, rejected []model.RefUpdate) (isCopy bool, err error) {
	repository, err := l.replica.GetLiveRepository(origin.step.Repo)
	if err == nil {
		state := new(repository.GetActorState())
		swaps, landedBranches := splitUpdates(rejected, state.DefaultBranch)
		isCopy, err = l.runCopySearch(ctx, state, request.Target.TokenID, func(search *copySearch) (bool, error) {
			if !origin.hasPrevious && (!request.IsForwarded || origin.consumed.id != 0) {
				return mayRepeatSwaps(search, origin, request, swaps) // For a landing, every earlier update by the token would match.
			}
			search.requiredSeq = origin.requiredSeq
			for _, branch := range landedBranches {
				if origin.hasLanded && request.IsForwarded { // origin.advertisedSeq may be that of a later command.
					if isRewound, err := search.hasRewind(branch, origin.landedAfterSeq); !isRewound || err != nil {
						return !isRewound, err
					}
				}
				afterSeq := max(origin.landedAfterSeq, origin.advertisedSeq)
				if isUpdated, _, err := search.findLanding(branch, afterSeq, origin.landedUntilSeq, 0); isUpdated || err != nil {
					return isUpdated, err
				}
			}
			return mayRepeatSwaps(search, origin, request, swaps)
		})
	}
	if err != nil && len(rejected) < len(request.Updates) { // An error would claim that the accepted updates were not applied.
		return origin.hasPrevious || origin.consumed.id == 0, nil
	}
	return isCopy, err
}

func newCopyResponse(call *shardapi.PushCall) (*shardapi.WriteResponse, error) {
	result := model.PushResult{Rejections: slices.Repeat([]string{protocol.PossibleCopyReason}, max(1, len(call.Request.Updates)))}
	encoded, err := result.MarshalMsg(nil)
	return &shardapi.WriteResponse{Result: encoded, Index: call.Attempt.BaseIndex}, err
}

// extendHistory adds a committed batch to the repository's cached history, which saves a contended
// repository a read of the events for each push.
func (l leader) extendHistory(request *actorapi.PrepareRequest, prepared *actorapi.PrepareResponse) {
	key := termRepository{l.term, request.Repo.ID}
	history, found := l.service.resends.histories.GetIfPresent(key)
	if !found {
		return
	}
	var event model.RefEvent
	_, err := event.UnmarshalMsg(prepared.Event)
	if err != nil || len(event.Updates) == 0 {
		return // The event is absent or has too many updates for the feed, so the history reads it on demand.
	}
	history.addEvent(&event)
	l.service.resends.histories.Set(key, history) // This updates its weight.
}

// runCopySearch returns the result of isCopy, or true if that requires events that have expired.
func (l leader) runCopySearch(ctx context.Context, state *model.RepoState, token model.TokenID, isCopy func(*copySearch) (bool, error)) (bool, error) {
	key := termRepository{l.term, state.ID}
	history, _ := l.service.resends.histories.SetIfAbsent(key, new(updateHistory))
	defer l.service.resends.histories.Set(key, history) // This updates its weight.
	readEvents := func(afterSeq, untilSeq uint64) (*actorapi.EventsResponse, error) {
		request := &actorapi.EventsRequest{Repo: *state, AfterSeq: afterSeq}
		request.Repo.Seq = untilSeq
		return callActor(ctx, l, state.ID, actorapi.ReadEvents, request)
	}
	result, err := isCopy(&copySearch{history: history, readEvents: readEvents, token: token, seq: state.Seq, requiredSeq: state.Seq})
	if errors.Is(err, errEventsExpired) {
		return true, nil
	}
	return result, err
}
