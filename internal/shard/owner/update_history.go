package owner

import (
	"errors"
	"hash/maphash"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"gitfleet/internal/git/object"
	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
)

// maxHistoryLength is the number of a repository's newest ref updates that are cached.
const maxHistoryLength = 4096

var updateSeed = maphash.MakeSeed()

var errEventsExpired = errors.New("ref events that the search for a resent push requires have expired")

// pastUpdate is a ref update of the effect at seq. A hash collision makes the outcome of a push unknown.
type pastUpdate struct {
	seq, nameHash, newValueHash, updateHash uint64
	tokenHash                               uint32
	// isRewind is set for a forced update and for a deletion.
	isRewind bool
}

// mayHaveToken is true for every tokenHash if the update predates cluster version 3, which records tokens.
func (u *pastUpdate) mayHaveToken(tokenHash uint32) bool {
	return u.tokenHash == tokenHash || u.tokenHash == 0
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

// scanUpdates visits the cached updates in (afterSeq, untilSeq], oldest first. If those lack some that follow
// requiredSeq, it visits the events after requiredSeq instead, or fails with errEventsExpired.
func (h *updateHistory) scanUpdates(afterSeq, requiredSeq, untilSeq uint64, readEvents eventReader, visit func(*pastUpdate)) error {
	if afterSeq >= untilSeq {
		return nil
	}
	if isCached, err := h.scanCachedUpdates(afterSeq, requiredSeq, untilSeq, readEvents, visit); isCached || err != nil {
		return err
	}
	var updates []pastUpdate
	err := visitEvents(requiredSeq, untilSeq, readEvents, func(event *model.RefEvent) {
		updates = appendEvent(updates[:0], event, len(event.Updates))
		for index := range updates {
			visit(&updates[index])
		}
	})
	if status.GetCode(err) == status.Invalid {
		return errEventsExpired
	}
	return err
}

func (h *updateHistory) scanCachedUpdates(afterSeq, requiredSeq, untilSeq uint64, readEvents eventReader, visit func(*pastUpdate)) (isCached bool, err error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if err := h.loadRange(afterSeq, untilSeq, readEvents); err != nil {
		return false, err
	}
	if requiredSeq < untilSeq && (h.expiredSeq > requiredSeq || len(h.updates) == maxHistoryLength && h.updates[0].seq > requiredSeq) {
		return false, nil
	}
	start := sort.Search(len(h.updates), func(index int) bool { return h.updates[index].seq > afterSeq })
	for index := start; index < len(h.updates); index++ {
		visit(&h.updates[index])
	}
	return true, nil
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
	err = visitEvents(afterSeq, untilSeq, readEvents, func(event *model.RefEvent) {
		updates = keepNewest(appendEvent(updates, event, maxCount), maxCount)
	})
	return updates, err
}

func visitEvents(afterSeq, untilSeq uint64, readEvents eventReader, visit func(*model.RefEvent)) error {
	for afterSeq < untilSeq {
		page, err := readEvents(afterSeq, untilSeq)
		if err != nil {
			return err
		}
		for index := range page.Events {
			visit(&page.Events[index])
		}
		afterSeq = page.LastSeq
	}
	return nil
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
