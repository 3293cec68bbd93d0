package push

import (
	"context"
	"slices"

	"github.com/maypok86/otter/v2"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/owner/kernel"
	"gitfleet/internal/shard/pushdedup"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/budget"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
)

// This file applies package pushdedup to the pushes of Git clients, and idempotency keys to REST writes.

// maxScannedRecords bounds the records that an advertisement reads. If it misses one, a repetition needs a second command.
const maxScannedRecords = 256

// termRepository identifies a repository within one term, in which no sequence number recurs.
type termRepository struct {
	term uint64
	repo model.RepoID
}

// historyCache has entries only for repositories with a rewind, a stamped push or a rejection.
type historyCache = otter.Cache[termRepository, *pushdedup.History]

func newHistoryCache() *historyCache {
	maxBytes := budget.ResendCache.GetBytes() * 3 / 4
	return otter.Must(&otter.Options[termRepository, *pushdedup.History]{
		MaximumWeight: uint64(maxBytes),
		Weigher: func(_ termRepository, history *pushdedup.History) uint32 {
			return uint32(min(history.EstimateBytes(), maxBytes/2)) // A heavier entry would be evicted at once.
		},
	})
}

type termToken struct {
	termRepository
	token model.TokenID
}

// pendingStampCache has an entry for each token that was recently redirected.
type pendingStampCache = otter.Cache[termToken, *pushdedup.PendingStamps]

func newPendingStampCache() *pendingStampCache {
	return otter.Must(&otter.Options[termToken, *pushdedup.PendingStamps]{
		MaximumWeight: uint64(budget.ResendCache.GetBytes() / 4),
		Weigher:       func(_ termToken, pending *pushdedup.PendingStamps) uint32 { return uint32(pending.EstimateBytes()) },
	})
}

func (l Leader) getTermToken(state *pushdedup.State) termToken {
	return termToken{termRepository{l.Term, state.Repo}, state.Token}
}

func (l Leader) getPendingStamps(state *pushdedup.State) *pushdedup.PendingStamps {
	pending, _ := l.service.pendingStamps.SetIfAbsent(l.getTermToken(state), new(pushdedup.PendingStamps))
	return pending
}

// CheckedPush is the push of a Git client, and the state on which it was checked.
type CheckedPush struct {
	Push    pushdedup.Push
	state   pushdedup.State
	verdict pushdedup.Verdict
}

// isGitPush reports whether request comes from git-receive-pack, and may arrive twice. It is false for a REST write.
func isGitPush(request *shardapi.PushRequest) bool {
	return request.Landing == nil && !request.IsSentOnce && (request.FollowsAdvertisement || slices.ContainsFunc(request.Updates, protocol.IsLanding))
}

func DescribePush(request *shardapi.PushRequest) pushdedup.Push {
	return pushdedup.Push{
		Updates: request.Updates, Atomic: request.Atomic, Stamp: request.Stamp, ConnectionStamp: request.ConnectionStamp,
		MayBeResent: request.MayBeResent, IsBare: request.IsBare, IgnoresRedirect: request.IgnoresRedirect,
		Tag: request.Tag,
	}
}

// NewDedupState returns a state without records.
func (l Leader) NewDedupState(ctx context.Context, repository *model.Repository, token model.TokenID) pushdedup.State {
	key := termRepository{l.Term, repository.State.ID}
	return pushdedup.State{
		Repo: key.repo, Seq: repository.State.Seq, Token: token, HasRewind: repository.State.FirstRewindSeq != 0,
		GetHistory: func() *pushdedup.History {
			transport.EndInline(ctx) // Another call may be loading the history.
			history, _ := l.service.Histories.SetIfAbsent(key, new(pushdedup.History))
			return history
		},
		ReadEvents: l.newEventReader(ctx, repository, false), ReadSurplusEvents: l.newEventReader(ctx, repository, true),
	}
}

func (l Leader) newEventReader(ctx context.Context, repository *model.Repository, includesSurplus bool) pushdedup.EventReader {
	return func(afterSeq, untilSeq uint64) ([]model.RefEvent, uint64, error) {
		request := &actorapi.EventsRequest{Repo: repository.GetActorState(), AfterSeq: afterSeq, IncludesSurplus: includesSurplus}
		request.Repo.Seq = untilSeq
		page, err := kernel.CallActor(ctx, l.Leader, repository.State.ID, actorapi.ReadEvents, request)
		if status.GetCode(err) == status.Invalid {
			return nil, 0, pushdedup.ErrEventsExpired
		} else if err != nil {
			return nil, 0, err
		}
		return page.Events, page.LastSeq, nil
	}
}

// updateHistory adds encodedEvent, which may be nil, to the cached history of the repository id, and updates its weight.
func (l Leader) updateHistory(id model.RepoID, encodedEvent []byte) {
	key := termRepository{l.Term, id}
	history, found := l.service.Histories.GetIfPresent(key)
	if !found {
		return
	}
	// An event that has too many updates for the feed omits them, so the history reads it on demand.
	var event model.RefEvent
	if _, err := event.UnmarshalMsg(encodedEvent); err == nil && len(event.Updates) > 0 {
		history.AddEvent(&event)
	}
	l.service.Histories.Set(key, history)
}

// StampAdvertisement must follow the listing of the refs. It sets the stamp and the log index of response.
func (l Leader) StampAdvertisement(ctx context.Context, id model.RepoID, call *shardapi.AdvertiseCall, response *shardapi.AdvertiseResponse) error {
	var state pushdedup.State
	err := l.ViewCatalog(ctx, func(c *catalog.Catalog) error {
		repository, err := c.GetLiveRepository(id)
		if err != nil {
			return status.Errorf(status.Unavailable, "%v", err) // Another repository may have the name by now.
		}
		response.Index, state = c.GetAppliedIndex(), l.NewDedupState(ctx, repository, call.Target.TokenID)
		if !call.Client.IsStamped {
			state.Records = listRefRecords(c, &state)
			l.readPusher(c, &state, &call.Target)
		}
		return nil
	})
	if err != nil || call.Client.IsStamped {
		return err
	}
	advertisement := &response.Advertisement
	advertisement.Stamp = model.NewPushStamp(id, state.Seq, state.TagState.GetTag())
	advertisement.NeedsStamp, err = state.NeedsStamp(call.Client.IsForwarded)
	if advertisement.NeedsStamp && err == nil {
		advertisement.Stamp, err = l.issuePendingStamp(&state)
	}
	if state.HasRewind {
		l.updateHistory(id, nil)
	}
	return err
}

func (l Leader) issuePendingStamp(state *pushdedup.State) (model.PushStamp, error) {
	tag, err := state.SelectTag()
	if err != nil {
		return model.PushStamp{}, err
	}
	stamp, pending := model.NewPushStamp(state.Repo, state.Seq, tag), l.getPendingStamps(state)
	pending.AddStamp(stamp)
	l.service.pendingStamps.Set(l.getTermToken(state), pending) // This updates its weight.
	return stamp, nil
}

// DropCopies answers the writes of batch that may have been applied to repository, and returns the others.
func (l Leader) DropCopies(repository *model.Repository, batch []*QueuedWrite) []*QueuedWrite {
	remaining := make([]*QueuedWrite, 0, len(batch))
	for _, write := range batch {
		isCopy, err := l.isPossibleCopy(repository, write)
		switch {
		case err != nil:
			write.Err, write.isAnswered = err, true
		case isCopy:
			write.answerAsCopy()
		default:
			remaining = append(remaining, write)
		}
	}
	return remaining
}

func (l Leader) isPossibleCopy(repository *model.Repository, write *QueuedWrite) (bool, error) {
	if write.Call == nil {
		return false, nil
	}
	request := &write.Call.Request
	if request.Idempotency != nil {
		var record []byte
		err := l.Replica.ViewCatalog(func(c *catalog.Catalog) (err error) {
			record, err = c.GetIdempotencyRecord(request.Idempotency)
			return err
		})
		return record != nil, err
	}
	if !isGitPush(request) {
		return false, nil
	}
	checked := &CheckedPush{Push: DescribePush(request), state: l.NewDedupState(l.Context, repository, request.Target.TokenID)}
	if write.searchTerm == l.Term {
		checked.Push.Search = write.search
	}
	if write.Checked != nil { // A batch that exceeds the quota is decided again.
		checked.Push = write.Checked.Push
	} else if checked.Push.IgnoresRedirect || !request.Stamp.IsZero() {
		l.getPendingStamps(&checked.state).TakeStamp(&checked.Push)
	}
	err := l.Replica.ViewCatalog(func(c *catalog.Catalog) error {
		checked.state.Records = listPushRecords(c, &checked.state, &checked.Push)
		checked.state.HasTagRecord = hasTagRecord(c, &request.Target, &checked.Push)
		l.readPusher(c, &checked.state, &request.Target)
		checked.state.IsAtRecordLimit = checked.state.Records != nil && c.GetPushRecordUsage(checked.state.Token) >= l.ComputeRecordLimit(repository)
		return nil
	})
	if err == nil {
		checked.verdict, err = checked.state.CheckPush(&checked.Push)
	}
	write.Checked = checked
	return checked.verdict == pushdedup.MayBeDuplicate, err
}

// dropAcceptedCopies answers the writes of batch that may only be rejected and that prepared accepts. It returns the others.
func dropAcceptedCopies(batch []*QueuedWrite, prepared *actorapi.PrepareResponse) []*QueuedWrite {
	remaining := make([]*QueuedWrite, 0, len(batch))
	for index, write := range batch {
		if checked := write.Checked; checked != nil && checked.verdict == pushdedup.MayOnlyReject &&
			len(pushdedup.ListRejected(checked.Push.Updates, &prepared.Results[index])) < len(checked.Push.Updates) {
			checked.verdict = pushdedup.MayBeDuplicate
			write.answerAsCopy()
		} else {
			remaining = append(remaining, write)
		}
	}
	return remaining
}

func (w *QueuedWrite) answerAsCopy() {
	w.Response, w.Err = newCopyResponse(w.Call, "")
	w.isAnswered = true
}

// FinishPush returns the answer to write, for which its batch returned response or pushErr.
func (l Leader) FinishPush(ctx context.Context, write *QueuedWrite, response *shardapi.WriteResponse, pushErr error) (*shardapi.WriteResponse, error) {
	checked := write.Checked
	if checked == nil || pushErr == nil && len(response.Result) == 0 || pushErr != nil && !isRejection(pushErr) {
		return response, pushErr
	}
	push := &checked.Push
	defer l.updateHistory(checked.state.Repo, nil)
	if checked.verdict == pushdedup.MayBeDuplicate {
		if push.Stamp.IsZero() && !push.IsBare {
			_ = l.logPushSteps(l.newRedirectCommand(write)) // Without the record, the client's next command may fail too.
		}
		return response, pushErr
	}
	var result model.PushResult
	if pushErr != nil {
		result.UnpackError = pushErr.Error()
	} else if _, err := result.UnmarshalMsg(response.Result); err != nil {
		return nil, err
	}
	rejectedCount := len(pushdedup.ListRejected(push.Updates, &result))
	if rejectedCount == 0 {
		return response, pushErr
	}
	mayHaveApplied := false
	repository, err := l.Replica.GetLiveRepository(checked.state.Repo)
	if err == nil {
		state := l.NewDedupState(ctx, repository, checked.state.Token)
		state.HasTagRecord = checked.state.HasTagRecord
		state.Records, state.IsAtRecordLimit = checked.state.Records, checked.state.IsAtRecordLimit
		mayHaveApplied, err = state.MayHaveApplied(push, &result)
	}
	switch {
	case err != nil && rejectedCount == len(push.Updates): // Otherwise an error would claim that the accepted updates were not applied.
		return nil, err
	case mayHaveApplied || err != nil && push.MayBeResent:
		return newCopyResponse(write.Call, result.UnpackError)
	}
	return response, pushErr
}

// isRejection reports whether the gateway reports err as the rejection of every update.
func isRejection(err error) bool {
	return status.GetCode(err) == status.Invalid || status.GetCode(err) == status.LimitExceeded
}

// newCopyResponse reports an unknown outcome. unpackError, if not empty, is why this transmission failed.
func newCopyResponse(call *shardapi.PushCall, unpackError string) (*shardapi.WriteResponse, error) {
	result := model.PushResult{UnpackError: unpackError, Rejections: slices.Repeat([]string{protocol.PossibleCopyReason}, max(1, len(call.Request.Updates)))}
	encoded, err := result.MarshalMsg(nil)
	return &shardapi.WriteResponse{Result: encoded, Index: call.Attempt.BaseIndex}, err
}
