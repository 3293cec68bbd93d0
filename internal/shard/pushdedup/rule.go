// Package pushdedup keeps a Git push that arrives twice from being applied twice.
//
// The POST of a push has no request id, and git, JGit and HTTP proxies resend it. A resent POST, a duplicate,
// has the same bytes as a deliberate repetition of the push. The two are told apart by the URL:
//
//  1. If a token could repeat a push, its advertisement is redirected to a URL with a model.PushStamp,
//     to which the client then posts. See State.NeedsStamp.
//  2. A push is not applied if the same token has made the same update after the stamp. A push without a
//     stamp counts as stamped at sequence number 0. See State.CheckPush.
//
// All transmissions of a push have one stamp, which precedes the event of the one that is applied first, so rule 2
// refuses the others. If the events after the stamp have expired, the push is refused too. Safety needs only rule 2.
// Rule 1 lets a deliberate repetition pass it. Some clients post to the first URL: see tag.go.
//
// A Record stands for a decision that the ref events do not show. The package reads no clock and does no I/O of its own.
// See journal/design/push-stamps.md.
package pushdedup

import (
	"cmp"
	"errors"
	"slices"

	"gitfleet/internal/git/protocol"
	"gitfleet/internal/model"
)

// maxUnstampedSeq is below maxHistoryEffects, so that a push without a stamp ends before the first event expires.
const maxUnstampedSeq = maxHistoryEffects * 9 / 10

// Push is one transmission of the push of a Git client.
type Push struct {
	Updates []model.RefUpdate
	Atomic  bool
	// Stamp is that of the push's URL.
	Stamp model.PushStamp
	// ConnectionStamp is that of the advertisement which preceded the push on its connection. A proxy that pools
	// connections could give a duplicate a later one, so it shortens the search of the retained events only with IgnoresRedirect.
	ConnectionStamp model.PushStamp
	// IgnoresRedirect is set if the push has no Stamp, but echoes the capabilities of a stamped advertisement.
	// Git does that if a credential helper has supplied its token.
	IgnoresRedirect bool
	// Tag is what such a push echoes of its stamp. It matches ConnectionStamp, if that is set.
	Tag model.AdvertisementTag
	// PendingStamp is set by PendingStamps.TakeStamp. FollowsRejections is set if no push was rejected since it was issued.
	PendingStamp      model.PushStamp
	FollowsRejections bool
	// MayBeResent is set unless this is known to be the first transmission.
	MayBeResent bool
	// IsBare is set for a request of a program that is no Git client, and follows no advertisement.
	IsBare bool
	// Search is set by State.PrepareSearch, or nil.
	Search *Search
}

// getStamp returns the stamp after which another transmission of push can have been applied.
func (s *State) getStamp(push *Push) model.PushStamp {
	if push.IgnoresRedirect {
		return s.borrowStamp(push)
	}
	return push.Stamp
}

// State is the committed state of one repository, as it concerns Token.
type State struct {
	Repo  model.RepoID
	Seq   uint64
	Token model.TokenID
	// HasRewind is set if a ref of Repo was ever deleted or moved by force. Until then, no ref returns to an earlier value.
	HasRewind bool
	// IsNameReused is set if Token has pushed to an earlier repository with the name of Repo.
	IsNameReused bool
	// IsAtRecordLimit is set if Token may add no record with a new key of a push or ref.
	IsAtRecordLimit bool
	// Records has those of ListKeys for a push, and those below IdentityKeyStart for NeedsStamp.
	Records  map[uint64]Record
	TagState TagState
	// HasTagRecord is set if the record of Push.ComputeTagKey exists.
	HasTagRecord bool
	// GetHistory returns the cached history of Repo, which may be empty.
	GetHistory func() *History
	ReadEvents EventReader
	// ReadSurplusEvents, unless it is nil, also reads the older events of a busy repository. Only a stamp bounds the cost of that.
	ReadSurplusEvents EventReader
}

// Verdict says what may happen to a push.
type Verdict uint8

const (
	// MayApply leaves the decision to the ref rules and the compare-and-swap.
	MayApply Verdict = iota
	// MayOnlyReject is for a push of which another transmission was rejected. If the ref rules accept an update
	// now, nothing is applied and the outcome is unknown.
	MayOnlyReject
	// MayBeDuplicate applies nothing, and the outcome is unknown.
	MayBeDuplicate
)

// RequiresStamp reports whether a push without a stamp can be refused whatever its updates are, or has been refused.
func (s *State) RequiresStamp() bool {
	_, isMarked := s.Records[redirectKey]
	return isMarked || s.IsNameReused || s.HasRewind && s.Seq > maxUnstampedSeq
}

// NeedsStamp reports whether CheckPush could refuse a new push that has no stamp. mayBeResent anticipates that field of the push.
func (s *State) NeedsStamp(mayBeResent bool) (needsStamp bool, err error) {
	if s.RequiresStamp() || !s.HasRewind {
		return s.RequiresStamp(), nil
	}
	err = s.viewCachedHistory(func(index *updateIndex) {
		needsStamp = index.afterSeq > 0 || index.canRepeatUpdate(s.Token) || mayBeResent && index.hasUndoneUpdate(s.Token)
		for key, record := range s.Records { // Only the key of a ref has a rewindSeq.
			needsStamp = needsStamp || index.refs[key].rewindSeq > record.FirstSeq
		}
	})
	return needsStamp, err
}

// CheckPush must be called in the order in which the pushes of the repository are decided.
func (s *State) CheckPush(push *Push) (Verdict, error) {
	for _, stamp := range []model.PushStamp{push.Stamp, push.ConnectionStamp} {
		if !stamp.IsZero() && (stamp.Repo != s.Repo || stamp.Seq > s.Seq) { // A forced recovery can lower s.Seq.
			return MayBeDuplicate, nil
		}
	}
	if s.IsNameReused && s.getStamp(push).IsZero() && !push.IsBare {
		return MayBeDuplicate, nil
	}
	isDuplicate := false
	if s.mayHaveOriginal(push) {
		err := s.viewHistory(push, s.getSearchStart(push), func(index *updateIndex) {
			isDuplicate = index.afterSeq > s.getRequiredSeq(push) || s.hasOriginal(index, push, push.Updates) || s.hasUndoneLanding(index, push)
		})
		if err != nil {
			return MayBeDuplicate, err
		}
	}
	switch {
	case isDuplicate:
		return MayBeDuplicate, nil
	case push.FollowsRejections:
		return MayApply, nil
	case s.Records[push.computeRejectionKey()].IsRejected:
		return MayOnlyReject, nil
	case push.MayBeResent && s.Records[push.computeLandingKey(push.Stamp)].IsRejected: // Release 06eae7c has no rejection keys.
		return MayOnlyReject, nil
	}
	return MayApply, nil
}

// getAdvertisedSeq returns the sequence number of the advertisement of push, or the current one if that is unknown.
func (s *State) getAdvertisedSeq(push *Push) uint64 {
	if stamp := cmp.Or(push.Stamp, push.ConnectionStamp, push.PendingStamp); !stamp.IsZero() {
		return stamp.Seq
	}
	return s.Seq
}

// getRequiredSeq returns a sequence number at which no other transmission of push had been applied.
func (s *State) getRequiredSeq(push *Push) uint64 {
	if s.hasUsedTag(push) {
		return 0
	}
	if push.MayBeResent {
		return cmp.Or(push.Stamp, push.PendingStamp).Seq
	}
	return s.getAdvertisedSeq(push)
}

// hasOriginal reports whether the token has made one of the compare-and-swaps suspects after the stamp of push.
// Of an atomic push it must have made all.
func (s *State) hasOriginal(index *updateIndex, push *Push, suspects []model.RefUpdate) bool {
	stampSeq := s.getStamp(push).Seq
	isApplied := func(update model.RefUpdate) bool {
		appliedSeq := index.applied[hashUpdate(s.Token, update)]
		if push.IgnoresRedirect && appliedSeq != 0 { // Rule 2 of tag.go.
			returnSeq := index.returnedValues[s.Token][hashRefValue(update.Name, update.Old)].seq
			return isSwap(update) && (returnSeq <= appliedSeq || returnSeq > stampSeq)
		}
		return isSwap(update) && appliedSeq > stampSeq
	}
	isMissing := func(update model.RefUpdate) bool { return isSwap(update) && !isApplied(update) }
	return slices.ContainsFunc(suspects, isApplied) && (!push.Atomic || !slices.ContainsFunc(push.Updates, isMissing))
}

// hasUndoneLanding reports whether a landing of push may have been decided, and its branch rewound after the stamp.
// Without a rewind, the branch has the landed commits, and a duplicate changes nothing.
func (s *State) hasUndoneLanding(index *updateIndex, push *Push) bool {
	// Release 06eae7c ignores stamps, and has recorded some landings only as events.
	mayLackRecord := s.getStamp(push).Seq == 0 && push.ConnectionStamp.IsZero() && !push.IsBare
	for _, branchKey := range push.listBranchKeys() {
		for _, key := range []uint64{push.computeLandingKey(push.Stamp), push.ComputeUpdatesKey(), overflowKey} {
			if record, found := s.Records[key]; found && index.refs[branchKey].rewindSeq > max(record.FirstSeq, s.getStamp(push).Seq) {
				return true
			}
		}
		undoneSeq, recordedSeq := index.undoneRefs[s.Token][branchKey], s.Records[branchKey].FirstSeq
		if mayLackRecord && undoneSeq != 0 && (recordedSeq == 0 || undoneSeq <= recordedSeq) {
			return true
		}
	}
	return false
}

// MayHaveApplied reports whether another transmission of push may have applied an update that result rejects, or still can.
// s must be at least as new as result, but s.Records must precede it.
func (s *State) MayHaveApplied(push *Push, result *model.PushResult) (mayHaveApplied bool, err error) {
	rejected := ListRejected(push.Updates, result)
	if push.MayBeResent && len(rejected) > 0 {
		landing, found := s.Records[push.computeLandingKey(push.Stamp)]
		_, hasOverflow := s.Records[overflowKey]
		if s.IsAtRecordLimit || slices.ContainsFunc(rejected, protocol.IsLanding) && (found && !landing.IsRejected || hasOverflow) {
			return true, nil
		}
	}
	if !slices.ContainsFunc(rejected, isSwap) || push.Stamp.Seq >= s.Seq {
		return false, nil
	}
	err = s.viewHistory(push, s.getAdvertisedSeq(push), func(index *updateIndex) {
		mayHaveApplied = s.hasOriginal(index, push, rejected)
		if index.afterSeq <= s.getRequiredSeq(push) {
			return
		}
		// If no retained event took a stale ref from its old id, an expired one did, which may be the original.
		for updateIndex, reason := range result.Rejections {
			update := push.Updates[updateIndex]
			_, isRetained := index.leavingTokens[hashRefValue(update.Name, update.Old)]
			mayHaveApplied = mayHaveApplied || reason == protocol.StaleReason && !isRetained
		}
	})
	return mayHaveApplied, err
}

// ListRejected returns those of updates that result rejects.
func ListRejected(updates []model.RefUpdate, result *model.PushResult) (rejected []model.RefUpdate) {
	if result.UnpackError != "" {
		return updates
	}
	for index, reason := range result.Rejections {
		if reason != "" {
			rejected = append(rejected, updates[index])
		}
	}
	return rejected
}

// isSwap reports whether update is a compare-and-swap that changes its ref.
func isSwap(update model.RefUpdate) bool {
	return update.Old != update.New && !protocol.IsLanding(update)
}

// viewHistory calls view with the updates of the refs of push after afterSeq, or with the cached ones if some have expired.
func (s *State) viewHistory(push *Push, afterSeq uint64, view func(*updateIndex)) error {
	isCached := false
	err := s.viewCachedHistory(func(index *updateIndex) {
		if isCached = index.afterSeq <= afterSeq; isCached {
			view(index)
		}
	})
	if isCached || err != nil {
		return err
	}
	search, err := s.searchEvents(push, afterSeq)
	if errors.Is(err, ErrEventsExpired) {
		return s.viewCachedHistory(view)
	}
	if err == nil {
		view(search.index)
	}
	return err
}

func (s *State) viewCachedHistory(view func(*updateIndex)) error {
	return s.GetHistory().viewIndex(s.ReadEvents, s.Seq, view)
}
