package owner

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"gitfleet/internal/git/object"
	"gitfleet/internal/model"
	"gitfleet/internal/support/propertytest"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
)

// eventLog holds the event of seq at index seq-1.
type eventLog struct {
	events     []model.RefEvent
	expiredSeq uint64
	readCount  int
}

func (l *eventLog) addEvent(updates ...model.RefUpdate) (seq uint64) {
	seq = uint64(len(l.events) + 1)
	l.events = append(l.events, model.RefEvent{Seq: seq, Updates: updates})
	return seq
}

func (l *eventLog) readEvents(afterSeq, untilSeq uint64) (*actorapi.EventsResponse, error) {
	if afterSeq < l.expiredSeq {
		return nil, status.Errorf(status.Invalid, "expired")
	}
	untilSeq = min(untilSeq, afterSeq+3)
	l.readCount += int(untilSeq - afterSeq)
	return &actorapi.EventsResponse{Events: l.events[afterSeq:untilSeq], LastSeq: untilSeq}, nil
}

func (l *eventLog) newSearch(history *updateHistory, token model.TokenID) *copySearch {
	seq := uint64(len(l.events))
	return &copySearch{history: history, readEvents: l.readEvents, token: token, seq: seq, requiredSeq: seq}
}

func (l *eventLog) hasUpdate(afterSeq int, matches func(model.RefUpdate) bool) bool {
	return slices.ContainsFunc(l.events[afterSeq:], func(event model.RefEvent) bool { return slices.ContainsFunc(event.Updates, matches) })
}

func newUpdate(ref int, oldByte, newByte byte) model.RefUpdate {
	newID := func(value byte) object.ID { return object.NewID(bytes.Repeat([]byte{value}, object.SHA1.Size())) }
	return model.RefUpdate{Name: fmt.Sprint("refs/heads/", ref), Old: newID(oldByte), New: newID(newByte)}
}

func TestUpdateHistory_matchesScanOfEvents(t *testing.T) {
	updates := rapid.SliceOfNDistinct(rapid.Custom(func(t *rapid.T) model.RefUpdate {
		return newUpdate(rapid.IntRange(0, 3).Draw(t, "ref"), rapid.ByteRange(1, 3).Draw(t, "old"), rapid.ByteRange(1, 3).Draw(t, "new"))
	}), 0, 2, func(update model.RefUpdate) string { return update.Name })
	propertytest.Check(t, func(t *rapid.T) {
		var log eventLog
		var history updateHistory
		for range 6 {
			for range rapid.IntRange(0, 9).Draw(t, "eventCount") {
				seq := log.addEvent(updates.Draw(t, "event")...)
				if rapid.Bool().Draw(t, "isAddedDirectly") {
					history.addEvent(&log.events[seq-1])
				}
			}
			pushed, observedSeq := updates.Draw(t, "pushed"), rapid.IntRange(0, len(log.events)).Draw(t, "observedSeq")
			var expectedReverted []model.RefUpdate
			expectedCount := 0
			for _, update := range pushed {
				if log.hasUpdate(observedSeq, func(past model.RefUpdate) bool { return past.Name == update.Name && past.New == update.Old }) {
					expectedReverted = append(expectedReverted, update)
				}
				if log.hasUpdate(0, func(past model.RefUpdate) bool { return past == update }) {
					expectedCount++
				}
			}
			search := log.newSearch(&history, model.TokenID{})
			reverted, err := search.listReverted(pushed, uint64(observedSeq))
			require.NoError(t, err)
			require.ElementsMatch(t, expectedReverted, reverted)
			if len(reverted) > 0 {
				appliedCount, _, err := search.findOriginals(pushed, 0)
				require.NoError(t, err)
				require.Equal(t, expectedCount, appliedCount)
			}
		}
		require.LessOrEqual(t, log.readCount, len(log.events), "an event was read twice")
	})
}

func TestUpdateHistory_readsBoundedRetainedEvents(t *testing.T) {
	for _, expiredSeq := range []uint64{0, 3*maxHistoryLength - 100} {
		log := eventLog{expiredSeq: expiredSeq}
		var seq uint64
		for ref := range 3 * maxHistoryLength {
			seq = log.addEvent(newUpdate(ref, 1, 2))
		}
		var history updateHistory
		appliedCount, _, err := log.newSearch(&history, model.TokenID{}).findOriginals(log.events[seq-50].Updates, 0)
		require.NoError(t, err)
		require.Equal(t, 1, appliedCount)
		require.LessOrEqual(t, len(history.updates), maxHistoryLength)
		require.Less(t, log.readCount, 2*maxHistoryLength)
	}
}

func TestUpdateHistory_findsOnlyRewindsAfterAnUpdateByTheToken(t *testing.T) {
	lander, other := model.NewTokenID(1), model.NewTokenID(1)
	var log eventLog
	// The history omits the first updates of this event, one of which is forced.
	log.addEvent(append(slices.Repeat([]model.RefUpdate{newUpdate(9, 1, 2)}, maxHistoryLength), newUpdate(0, 1, 2), newUpdate(1, 1, 2))...)
	log.events[0].Attributions = model.Attributions{{UpdateCount: maxHistoryLength, ForcedIndexes: []int{0}}, {Pusher: model.Pusher{Token: lander}, UpdateCount: 2}}
	seq := log.addEvent(newUpdate(1, 2, 3), newUpdate(2, 2, 1), newUpdate(0, 2, 1), newUpdate(2, 1, 3))
	log.events[1].Attributions = model.Attributions{
		{UpdateCount: 1}, {Pusher: model.Pusher{Token: other}, UpdateCount: 2, ForcedIndexes: []int{0, 1}}, {Pusher: model.Pusher{Token: lander}, UpdateCount: 1},
	}
	for name, input := range map[string]struct {
		ref         string
		token       model.TokenID
		observedSeq uint64
		expected    bool
	}{
		"rewound":                     {"refs/heads/0", lander, 0, true},
		"advertised after the update": {"refs/heads/0", lander, 1, false},
		"token of the rewind":         {"refs/heads/0", other, 0, false},
		"fast-forwarded":              {"refs/heads/1", lander, 0, false},
		"rewound before the update":   {"refs/heads/2", lander, 0, false},
	} {
		_, actual, err := log.newSearch(new(updateHistory), input.token).findLanding(input.ref, input.observedSeq, seq, 0)
		require.NoError(t, err)
		require.Equal(t, input.expected, actual, name)
	}
}

func TestCopySearch_failsIfRequiredEventsHaveExpired(t *testing.T) {
	for _, expiredSeq := range []uint64{0, 2, 15} {
		log := eventLog{expiredSeq: expiredSeq}
		for ref := range 20 {
			log.addEvent(newUpdate(ref, 1, 2))
		}
		for _, requiredSeq := range []uint64{0, 10} {
			search := log.newSearch(new(updateHistory), model.TokenID{})
			search.requiredSeq = requiredSeq
			_, _, err := search.findOriginals(log.events[19].Updates, 0)
			if expiredSeq > requiredSeq {
				require.ErrorIs(t, err, errEventsExpired)
			} else {
				require.NoError(t, err)
			}
		}
	}
}
