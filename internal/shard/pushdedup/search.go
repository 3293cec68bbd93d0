package pushdedup

import (
	"cmp"
	"errors"

	"gitfleet/internal/model"
)

// maxOrderedEffects is the number of effects that CheckPush may read without a noticeable delay of the following pushes.
const maxOrderedEffects = 256

// Search has the updates of the refs of one push in (index.afterSeq, untilSeq]. Events never change within a term, so
// it can be built while other pushes are decided.
type Search struct {
	repo     model.RepoID
	index    *updateIndex
	untilSeq uint64
}

// mayHaveOriginal reports whether CheckPush searches the events.
func (s *State) mayHaveOriginal(push *Push) bool {
	return (s.HasRewind || !push.Stamp.IsZero()) && s.getStamp(push).Seq < s.Seq
}

// getSearchStart returns the sequence number after which it does.
func (s *State) getSearchStart(push *Push) uint64 {
	afterSeq := s.getRequiredSeq(push)
	if afterSeq == s.Seq && cmp.Or(push.ConnectionStamp, push.PendingStamp).IsZero() { // No advertisement bounds the search.
		afterSeq -= min(s.Seq, maxHistoryEffects)
	}
	return afterSeq
}

// EstimateBytes returns the memory that s holds.
func (s *Search) EstimateBytes() int64 {
	return historyBytes + pastUpdateBytes*int64(len(s.index.applied))
}

// NeedsLongSearch reports whether CheckPush would read many events that neither the history nor push.Search has.
func (s *State) NeedsLongSearch(push *Push) (isLong bool, err error) {
	afterSeq := s.getSearchStart(push)
	if !s.mayHaveOriginal(push) || afterSeq+maxOrderedEffects >= s.Seq ||
		s.canContinueSearch(push, afterSeq) && push.Search.untilSeq+maxOrderedEffects >= s.Seq {
		return false, nil
	}
	err = s.viewCachedHistory(func(index *updateIndex) { isLong = index.afterSeq > afterSeq })
	return isLong, err
}

// PrepareSearch reads those events into push.Search, which is nil if they have expired. It changes no verdict.
func (s *State) PrepareSearch(push *Push) (err error) {
	if push.Search, err = s.searchEvents(push, s.getSearchStart(push)); errors.Is(err, ErrEventsExpired) {
		return nil
	}
	return err
}

func (s *State) canContinueSearch(push *Push, afterSeq uint64) bool {
	return push.Search != nil && push.Search.repo == s.Repo && push.Search.index != nil && push.Search.index.afterSeq <= afterSeq
}

// searchEvents returns a search that covers (afterSeq, s.Seq]. It continues push.Search if it can.
func (s *State) searchEvents(push *Push, afterSeq uint64) (*Search, error) {
	search, readEvents := push.Search, s.ReadEvents
	if !s.canContinueSearch(push, afterSeq) {
		search = &Search{repo: s.Repo, index: newUpdateIndex(afterSeq), untilSeq: afterSeq}
	}
	if s.ReadSurplusEvents != nil && afterSeq == s.getAdvertisedSeq(push) {
		readEvents = s.ReadSurplusEvents
	}
	refKeys := map[uint64]bool{}
	for _, update := range push.Updates {
		refKeys[computeUpdatedKey(update)] = true
	}
	err := visitUpdates(readEvents, search.untilSeq, s.Seq, func(update pastUpdate) {
		if refKeys[update.refKey] {
			search.index.addUpdate(update)
		}
	})
	if err != nil {
		search.index = nil // It may have a part of the range.
		return nil, err
	}
	search.untilSeq = max(search.untilSeq, s.Seq)
	return search, nil
}
