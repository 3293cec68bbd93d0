package owner

import (
	"context"
	"slices"

	"github.com/maypok86/otter/v2"

	"gitfleet/internal/git/protocol"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/quota"
	"gitfleet/internal/worker/actorapi"
)

// The POST of a push can arrive twice, and it carries no request id. An update is a possible copy if
// the ref events contain the same name, old id and new id. It is applied only if its advertisement may
// have followed the ref's return to the old id, as that of a client that repeats an update on purpose has.
// Otherwise its outcome is unknown: it is not accepted, because it may come from a second client that
// creates the same lock ref, and not reported as rejected, because it may come from the first.
// See journal/resent-pushes.md.

// termRepository identifies a repository within one term, in which no sequence number recurs.
type termRepository struct {
	term uint64
	repo model.RepoID
}

// resendCaches hold nothing that safety needs: without an entry, the events are read and
// the token counts as having received no advertisement.
type resendCaches struct {
	advertisements *advertisementCache
	histories      *otter.Cache[termRepository, *updateHistory]
}

func newResendCaches() resendCaches {
	const entryBytes, pastUpdateBytes = 160, 80
	maxBytes := quota.ResendCache.GetBytes() / 2
	return resendCaches{
		advertisements: newAdvertisementCache(maxBytes),
		histories: otter.Must(&otter.Options[termRepository, *updateHistory]{
			MaximumWeight: uint64(maxBytes),
			Weigher: func(_ termRepository, history *updateHistory) uint32 {
				return uint32(entryBytes + pastUpdateBytes*history.length.Load())
			},
		}),
	}
}

// precedesFirstRewind reports whether the next rewind of a ref would set state.FirstRewindSeq.
func (l leader) precedesFirstRewind(state *model.RepoState) bool {
	return state.FirstRewindSeq == 0 && l.service.config.Directory.GetClusterVersion() >= model.ClusterVersion3
}

// recordPushAdvertisement must follow the listing of the refs. It returns the applied index.
func (l leader) recordPushAdvertisement(ctx context.Context, id model.RepoID, token model.TokenID) (index uint64, err error) {
	err = l.viewCatalog(ctx, func(c *catalog.Catalog) error {
		index = c.GetAppliedIndex()
		// The view excludes commits, so an entry never decreases.
		if repository := c.GetRepository(id); repository != nil {
			l.service.resends.advertisements.addAdvertisement(advertisementKey{termRepository{l.term, id}, token}, repository.State.Seq)
		}
		return nil
	})
	return index, err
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
		isCopy, err := l.isPossibleCopy(state, request, &earlier)
		switch {
		case err != nil:
			write.err = err
		case isCopy:
			write.response, write.err = newCopyResponse(write.call)
		default:
			remaining = append(remaining, write)
		}
		if index+1 < len(batch) {
			earlier.addRequest(request, state.DefaultBranch)
		}
	}
	return remaining
}

func (l leader) isPossibleCopy(state *model.RepoState, request *shardapi.PushRequest, earlier *batchPrefix) (bool, error) {
	if request.Idempotency != nil {
		var record []byte
		err := l.replica.ViewCatalog(func(c *catalog.Catalog) (err error) {
			record, err = c.GetIdempotencyRecord(request.Idempotency)
			return err
		})
		return record != nil || slices.Contains(earlier.idempotencyKeys, request.Idempotency.Key), err
	}
	observedSeq := l.takeObservedSeq(state, request)
	isCopy, err := l.mayRepeatLanding(state, request, observedSeq)
	if isCopy || err != nil || !request.FollowsAdvertisement {
		return isCopy, err
	}
	// Only an update whose ref has returned to its old id can pass its compare-and-swap twice.
	var reverted []model.RefUpdate
	for _, update := range request.Updates {
		if earlier.newValues[model.Ref{Name: update.Name, ID: update.Old}] {
			if earlier.newValues[model.Ref{Name: update.Name, ID: update.New}] {
				return true, nil
			}
			reverted = append(reverted, update)
		}
	}
	if observedSeq < state.Seq || len(reverted) > 0 {
		err := l.useHistory(l.ctx, state, func(history *updateHistory, readEvents eventReader) error {
			revertedInHistory, err := history.listReverted(request.Updates, observedSeq, state.Seq, readEvents)
			reverted = append(reverted, revertedInHistory...)
			if err == nil && request.HasMarker {
				isCopy, err = history.mayHideOriginal(len(reverted) > 0, observedSeq, state.Seq, readEvents)
			}
			return err
		})
		if isCopy || err != nil {
			return isCopy, err
		}
	}
	return l.mayHaveApplied(l.ctx, state, request, reverted)
}

// takeObservedSeq returns a sequence number up to which no rewind makes request a possible copy.
// It is exact with a marker. Otherwise it is that of an advertisement to the same token.
func (l leader) takeObservedSeq(state *model.RepoState, request *shardapi.PushRequest) uint64 {
	if request.Landing != nil || !request.FollowsAdvertisement && !slices.ContainsFunc(request.Updates, protocol.IsLanding) {
		return state.Seq // A REST write has no advertisement.
	}
	newestSeq, newestUnusedSeq := l.service.resends.advertisements.takeAdvertisement(advertisementKey{termRepository{l.term, state.ID}, request.Target.TokenID}, request.Updates)
	switch {
	case request.HasMarker && l.precedesFirstRewind(state):
		return state.Seq
	case request.HasMarker:
		return max(state.FirstRewindSeq, 1) - 1
	case request.IsForwarded:
		return newestUnusedSeq
	}
	return newestSeq // Only a proxy that hides itself resends such a push.
}

// mayRepeatLanding reports whether a Git client's landing may have been applied and rewound after
// observedSeq. The actor recognizes a copy only while the branch has its commits.
func (l leader) mayRepeatLanding(state *model.RepoState, request *shardapi.PushRequest, observedSeq uint64) (isRewound bool, err error) {
	if request.Landing != nil || observedSeq >= state.Seq {
		return false, nil
	}
	for _, update := range request.Updates {
		if !protocol.IsLanding(update) {
			continue
		}
		branch := protocol.ResolveLandingBranch(update, state.DefaultBranch)
		err = l.useHistory(l.ctx, state, func(history *updateHistory, readEvents eventReader) (err error) {
			if request.HasMarker {
				isRewound, err = history.mayHaveRewoundUpdate(branch, request.Target.TokenID, observedSeq, state.Seq, readEvents)
			} else {
				isRewound, err = history.hasRewoundUpdate(branch, request.Target.TokenID, observedSeq, state.Seq, readEvents)
			}
			return err
		})
		if isRewound || err != nil {
			break
		}
	}
	return isRewound, err
}

// batchPrefix describes the pushes that precede one in its batch.
type batchPrefix struct {
	newValues       map[model.Ref]bool
	idempotencyKeys [][16]byte
}

func (p *batchPrefix) addRequest(request *shardapi.PushRequest, defaultBranch string) {
	if p.newValues == nil {
		p.newValues = map[model.Ref]bool{}
	}
	for _, update := range request.Updates {
		if protocol.IsLanding(update) {
			update.Name = protocol.ResolveLandingBranch(update, defaultBranch) // It may be a fast-forward.
		}
		p.newValues[model.Ref{Name: update.Name, ID: update.New}] = true
	}
	if request.Idempotency != nil {
		p.idempotencyKeys = append(p.idempotencyKeys, request.Idempotency.Key)
	}
}

// checkRejections returns response, unless it rejects an update that has been applied before.
func (l leader) checkRejections(ctx context.Context, id model.RepoID, call *shardapi.PushCall, response *shardapi.WriteResponse) (*shardapi.WriteResponse, error) {
	if len(response.Result) == 0 || !call.Request.FollowsAdvertisement {
		return response, nil
	}
	var result model.PushResult
	if _, err := result.UnmarshalMsg(response.Result); err != nil {
		return nil, err
	}
	var rejected []model.RefUpdate
	for index, reason := range result.Rejections {
		if reason != "" && reason != protocol.PossibleCopyReason {
			rejected = append(rejected, call.Request.Updates[index])
		}
	}
	if result.UnpackError != "" {
		rejected = call.Request.Updates
	}
	if len(rejected) == 0 {
		return response, nil
	}
	isCopy := false
	repository, err := l.replica.GetLiveRepository(id)
	if err == nil {
		isCopy, err = l.mayHaveApplied(ctx, new(repository.GetActorState()), &call.Request, rejected)
	}
	switch {
	case err != nil && len(rejected) == len(call.Request.Updates):
		return nil, err
	case err != nil || isCopy: // An error would claim that the accepted updates were not applied.
		return newCopyResponse(call)
	}
	return response, nil
}

func newCopyResponse(call *shardapi.PushCall) (*shardapi.WriteResponse, error) {
	result := model.PushResult{Rejections: slices.Repeat([]string{protocol.PossibleCopyReason}, max(1, len(call.Request.Updates)))}
	encoded, err := result.MarshalMsg(nil)
	return &shardapi.WriteResponse{Result: encoded, Index: call.Attempt.BaseIndex}, err
}

// mayHaveApplied reports whether the recent events have one of the updates suspects of request.
// Of an atomic push they must have every update.
func (l leader) mayHaveApplied(ctx context.Context, state *model.RepoState, request *shardapi.PushRequest, suspects []model.RefUpdate) (bool, error) {
	if len(suspects) == 0 {
		return false, nil
	}
	requiredCount, appliedCount := 1, 0
	if request.Atomic {
		suspects = slices.DeleteFunc(slices.Clone(request.Updates), func(update model.RefUpdate) bool { return update.Old == update.New })
		requiredCount = max(1, min(len(suspects), maxHistoryLength/2)) // The history has only a part of a larger push.
	}
	err := l.useHistory(ctx, state, func(history *updateHistory, readEvents eventReader) (err error) {
		appliedCount, err = history.countApplied(suspects, state.Seq, readEvents)
		return err
	})
	return appliedCount >= requiredCount, err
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

func (l leader) useHistory(ctx context.Context, state *model.RepoState, use func(*updateHistory, eventReader) error) error {
	key := termRepository{l.term, state.ID}
	history, _ := l.service.resends.histories.SetIfAbsent(key, new(updateHistory))
	defer l.service.resends.histories.Set(key, history) // This updates its weight.
	return use(history, func(afterSeq, untilSeq uint64) (*actorapi.EventsResponse, error) {
		request := &actorapi.EventsRequest{Repo: *state, AfterSeq: afterSeq}
		request.Repo.Seq = untilSeq
		return callActor(ctx, l, state.ID, actorapi.ReadEvents, request)
	})
}
