package owner

import (
	"hash/maphash"
	"slices"
	"sync"
	"sync/atomic"

	"gitfleet/internal/git/object"
	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
)

// maxHistoryLength is the number of a repository's newest ref updates in which a resent push is found.
const maxHistoryLength = 4096

var updateSeed = maphash.MakeSeed()

// pastUpdate is a ref update of the effect at seq. A hash collision makes the outcome of a push unknown.
type pastUpdate struct {
	seq, nameHash, newValueHash, updateHash uint64
	tokenHash                               uint32
	// isRewind is set for a forced update and for a deletion.
	isRewind bool
}

// eventReader returns the first ref events in (afterSeq, untilSeq]. It fails with status.Invalid if some have expired.
type eventReader func(afterSeq, untilSeq uint64) (*actorapi.EventsResponse, error)

// updateHistory caches the newest ref updates of a repository. It is safe for concurrent use.
type updateHistory struct {
	// length is that of updates. Reading it does not wait for a load.
	length atomic.Int32

	mutex sync.Mutex
	// updates holds the last maxHistoryLength updates of the effects in (afterSeq, untilSeq], oldest first.
	updates            []pastUpdate
	afterSeq, untilSeq uint64
	// The effects up to expiredSeq may be missing from updates, because events have expired.
	expiredSeq uint64
}

// listReverted returns those of updates whose ref was set to their old id in (observedSeq, seq].
func (h *updateHistory) listReverted(updates []model.RefUpdate, observedSeq, seq uint64, readEvents eventReader) (reverted []model.RefUpdate, err error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if err := h.loadRange(observedSeq, seq, readEvents); err != nil {
		return nil, err
	}
	assigned := map[uint64]bool{}
	for index := len(h.updates) - 1; index >= 0 && h.updates[index].seq > observedSeq; index-- {
		assigned[h.updates[index].newValueHash] = true
	}
	for _, update := range updates {
		if assigned[hashRefValue(update.Name, update.Old)] {
			reverted = append(reverted, update)
		}
	}
	return reverted, nil
}

// hasRewoundUpdate reports whether (observedSeq, seq] has an update of the ref name by token, and a later rewind of that ref.
func (h *updateHistory) hasRewoundUpdate(name string, token model.TokenID, observedSeq, seq uint64, readEvents eventReader) (bool, error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if err := h.loadRange(observedSeq, seq, readEvents); err != nil {
		return false, err
	}
	nameHash, tokenHash, isRewound := maphash.String(updateSeed, name), hashToken(token), false
	for index := len(h.updates) - 1; index >= 0 && h.updates[index].seq > observedSeq; index-- {
		if past := &h.updates[index]; past.nameHash == nameHash {
			if isRewound && past.tokenHash == tokenHash {
				return true, nil
			}
			isRewound = isRewound || past.isRewind
		}
	}
	return false, nil
}

// mayHaveRewoundUpdate is hasRewoundUpdate for an update at any time, given that every rewind follows observedSeq.
// It assumes the worst of the updates that the history lacks.
func (h *updateHistory) mayHaveRewoundUpdate(name string, token model.TokenID, observedSeq, seq uint64, readEvents eventReader) (bool, error) {
	isFound, err := h.hasRewoundUpdate(name, token, 0, seq, readEvents)
	if isFound || err != nil {
		return isFound, err
	}
	nameHash := maphash.String(updateSeed, name)
	h.mutex.Lock()
	isRewound := slices.ContainsFunc(h.updates, func(past pastUpdate) bool { return past.isRewind && past.nameHash == nameHash })
	h.mutex.Unlock()
	return h.mayHideOriginal(isRewound, observedSeq, seq, readEvents)
}

// mayHideOriginal reports whether the history lacks an update that could reveal a copy: a rewind after
// observedSeq, or, if isRewound reports that one was found, an original at any time.
func (h *updateHistory) mayHideOriginal(isRewound bool, observedSeq, seq uint64, readEvents eventReader) (bool, error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if isRewound {
		observedSeq = 0
	}
	err := h.loadRange(observedSeq, seq, readEvents)
	return h.expiredSeq > observedSeq || len(h.updates) == maxHistoryLength && h.updates[0].seq > observedSeq, err
}

// countApplied returns how many of updates were made up to seq.
func (h *updateHistory) countApplied(updates []model.RefUpdate, seq uint64, readEvents eventReader) (int, error) {
	hashes := make([]uint64, len(updates))
	for index, update := range updates {
		hashes[index] = maphash.Comparable(updateSeed, update)
	}
	slices.Sort(hashes)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if err := h.loadRange(0, seq, readEvents); err != nil {
		return 0, err
	}
	applied := map[uint64]bool{}
	for _, past := range h.updates {
		if _, found := slices.BinarySearch(hashes, past.updateHash); found {
			applied[past.updateHash] = true
		}
	}
	return len(applied), nil
}

// addEvent does nothing unless event directly follows the history.
func (h *updateHistory) addEvent(event *model.RefEvent) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if event.Seq == h.untilSeq+1 {
		h.updates = keepNewest(appendEvent(h.updates, event, maxHistoryLength), maxHistoryLength)
		h.untilSeq = event.Seq
		h.length.Store(int32(len(h.updates)))
	}
}

func hashRefValue(name string, id object.ID) uint64 {
	return maphash.Comparable(updateSeed, model.Ref{Name: name, ID: id})
}

func hashToken(token model.TokenID) uint32 { return uint32(maphash.Comparable(updateSeed, token)) }

// loadRange extends the history to the effects in (afterSeq, untilSeq].
func (h *updateHistory) loadRange(afterSeq, untilSeq uint64, readEvents eventReader) error {
	if h.untilSeq == 0 {
		h.afterSeq, h.untilSeq = untilSeq, untilSeq
	}
	newer, err := h.readNewestUpdates(h.untilSeq, untilSeq, maxHistoryLength, readEvents)
	if err != nil {
		return err
	}
	h.updates = keepNewest(append(h.updates, newer...), maxHistoryLength)
	h.untilSeq = max(h.untilSeq, untilSeq)

	older, err := h.readNewestUpdates(afterSeq, h.afterSeq, maxHistoryLength-len(h.updates), readEvents)
	if err != nil {
		return err
	}
	h.updates = slices.Insert(h.updates, 0, older...)
	h.afterSeq = min(h.afterSeq, afterSeq)
	h.length.Store(int32(len(h.updates)))
	return nil
}

// readNewestUpdates returns the last maxCount retained updates in (afterSeq, untilSeq], oldest first.
// It reads backwards in ranges of doubling length, because one effect can have any number of updates.
func (h *updateHistory) readNewestUpdates(afterSeq, untilSeq uint64, maxCount int, readEvents eventReader) ([]pastUpdate, error) {
	var updates []pastUpdate
	for effectCount := uint64(1); untilSeq > afterSeq && len(updates) < maxCount; effectCount *= 2 {
		startSeq := untilSeq - min(effectCount, untilSeq-afterSeq)
		older, err := readUpdates(startSeq, untilSeq, maxCount-len(updates), readEvents)
		if status.GetCode(err) == status.Invalid {
			h.expiredSeq = max(h.expiredSeq, untilSeq)
			break
		}
		if err != nil {
			return nil, err
		}
		updates, untilSeq = append(older, updates...), startSeq
	}
	return updates, nil
}

// readUpdates reads all events in (afterSeq, untilSeq], and returns their last maxCount updates.
func readUpdates(afterSeq, untilSeq uint64, maxCount int, readEvents eventReader) (updates []pastUpdate, err error) {
	for afterSeq < untilSeq {
		page, err := readEvents(afterSeq, untilSeq)
		if err != nil {
			return nil, err
		}
		for _, event := range page.Events {
			updates = appendEvent(updates, &event, maxCount)
		}
		updates, afterSeq = keepNewest(updates, maxCount), page.LastSeq
	}
	return updates, nil
}

// appendEvent appends the last maxCount updates of event.
func appendEvent(updates []pastUpdate, event *model.RefEvent, maxCount int) []pastUpdate {
	firstAppended := len(updates)
	for _, update := range keepNewest(event.Updates, maxCount) {
		updates = append(updates, pastUpdate{
			seq: event.Seq, nameHash: maphash.String(updateSeed, update.Name), newValueHash: hashRefValue(update.Name, update.New),
			updateHash: maphash.Comparable(updateSeed, update), isRewind: update.New.IsZero(),
		})
	}
	// start is the index that the first update of push would have if none were omitted.
	start := len(updates) - len(event.Updates)
	for _, push := range event.Attributions {
		for index := max(start, firstAppended); index < start+push.UpdateCount; index++ {
			updates[index].tokenHash = hashToken(push.Pusher.Token)
		}
		for _, forced := range push.ForcedIndexes {
			if start+forced >= firstAppended {
				updates[start+forced].isRewind = true
			}
		}
		start += push.UpdateCount
	}
	return updates
}

func keepNewest[T any](updates []T, maxCount int) []T { return updates[max(0, len(updates)-maxCount):] }
