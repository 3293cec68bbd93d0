package pushdedup

import (
	"errors"
	"hash/maphash"
	"slices"
	"sync"
	"sync/atomic"

	"gitfleet/internal/git/object"
	"gitfleet/internal/model"
)

const (
	// maxHistoryEffects is the number of a repository's newest effects that an empty History reads.
	maxHistoryEffects = 10_000
	// A History that exceeds maxHistoryUpdates drops the older half.
	maxHistoryUpdates = 24_576
	// These estimate the memory of a History and of each of its updates.
	historyBytes, pastUpdateBytes = 512, 200
)

// ErrEventsExpired is the error of an EventReader whose first event is no longer stored.
var ErrEventsExpired = errors.New("the ref events have expired")

// EventReader returns the first ref events in (afterSeq, untilSeq], which are all up to lastSeq.
type EventReader func(afterSeq, untilSeq uint64) (events []model.RefEvent, lastSeq uint64, err error)

var hashSeed = maphash.MakeSeed()

func hashRefValue(name string, id object.ID) uint64 {
	return maphash.Comparable(hashSeed, model.Ref{Name: name, ID: id})
}

func hashUpdate(token model.TokenID, update model.RefUpdate) uint64 {
	return maphash.Comparable(hashSeed, token) ^ maphash.Comparable(hashSeed, update)
}

// pastUpdate is a ref update of the effect at seq. oldValue and newValue are results of hashRefValue.
type pastUpdate struct {
	seq, refKey, oldValue, newValue, updateHash uint64
	token                                       model.TokenID
	// isRewind is set for a forced update and for a deletion.
	isRewind bool
}

// visitEvent skips the first refs of a fork, which no push has made.
func visitEvent(event *model.RefEvent, visit func(pastUpdate)) {
	updates := event.Updates
	for _, push := range event.Attributions {
		forcedIndexes := push.ForcedIndexes
		for index, update := range updates[:push.UpdateCount] {
			isForced := len(forcedIndexes) > 0 && forcedIndexes[0] == index
			if isForced {
				forcedIndexes = forcedIndexes[1:]
			}
			visit(pastUpdate{
				seq: event.Seq, refKey: computeRefKey(update.Name), token: push.Pusher.Token, isRewind: isForced || update.New.IsZero(),
				oldValue: hashRefValue(update.Name, update.Old), newValue: hashRefValue(update.Name, update.New),
				updateHash: hashUpdate(push.Pusher.Token, update),
			})
		}
		updates = updates[push.UpdateCount:]
	}
}

func visitUpdates(readEvents EventReader, afterSeq, untilSeq uint64, visit func(pastUpdate)) error {
	for afterSeq < untilSeq {
		events, lastSeq, err := readEvents(afterSeq, untilSeq)
		if err != nil {
			return err
		}
		for index := range events {
			visitEvent(&events[index], visit)
		}
		afterSeq = lastSeq
	}
	return nil
}

// History caches and indexes the newest ref updates of one repository. The zero value is empty. It is safe for concurrent use.
type History struct {
	// updateCount is the length of updates. Reading it does not wait for a load.
	updateCount atomic.Int64

	mutex sync.Mutex
	// updates has those of the effects in (index.afterSeq, untilSeq], oldest first.
	updates  []pastUpdate
	index    *updateIndex
	untilSeq uint64
}

// EstimateBytes returns the memory that h holds.
func (h *History) EstimateBytes() int64 { return historyBytes + pastUpdateBytes*h.updateCount.Load() }

// AddEvent saves a later read of event. It does nothing unless event directly follows h.
func (h *History) AddEvent(event *model.RefEvent) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.index != nil && event.Seq == h.untilSeq+1 {
		visitEvent(event, h.addUpdate)
		h.untilSeq = event.Seq
	}
}

// viewIndex extends h to at least untilSeq, and calls view with its index.
func (h *History) viewIndex(readEvents EventReader, untilSeq uint64, view func(*updateIndex)) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for effectCount := min(untilSeq, maxHistoryEffects); h.index == nil || h.untilSeq < untilSeq; {
		if h.index == nil || h.untilSeq < untilSeq-effectCount {
			h.untilSeq, h.updates, h.index = untilSeq-effectCount, nil, newUpdateIndex(untilSeq-effectCount)
		}
		err := visitUpdates(readEvents, h.untilSeq, untilSeq, h.addUpdate)
		if err == nil {
			h.untilSeq = untilSeq
			break
		}
		h.index = nil // It may have a part of the range.
		if !errors.Is(err, ErrEventsExpired) {
			return err
		}
		effectCount = effectCount * 7 / 8
	}
	view(h.index)
	return nil
}

func (h *History) addUpdate(update pastUpdate) {
	if len(h.updates) == maxHistoryUpdates {
		h.index = newUpdateIndex(h.updates[maxHistoryUpdates/2].seq)
		h.updates = slices.DeleteFunc(h.updates, func(kept pastUpdate) bool { return kept.seq <= h.index.afterSeq })
		for _, kept := range h.updates {
			h.index.addUpdate(kept)
		}
	}
	if update.seq > h.index.afterSeq {
		h.updates = append(h.updates, update)
		h.index.addUpdate(update)
	}
	h.updateCount.Store(int64(len(h.updates)))
}
