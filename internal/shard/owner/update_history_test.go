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
			reverted, err := history.listReverted(pushed, uint64(observedSeq), uint64(len(log.events)), log.readEvents)
			require.NoError(t, err)
			require.Equal(t, expectedReverted, reverted)
			if len(reverted) > 0 {
				appliedCount, err := history.countApplied(pushed, uint64(len(log.events)), log.readEvents)
				require.NoError(t, err)
				require.Equal(t, expectedCount, appliedCount)
			}
		}
		require.LessOrEqual(t, log.readCount, len(log.events), "an event was read twice")
	})
}

func TestUpdateHistory_countApplied_readsBoundedRetainedEvents(t *testing.T) {
	for _, expiredSeq := range []uint64{0, 3*maxHistoryLength - 100} {
		log := eventLog{expiredSeq: expiredSeq}
		var seq uint64
		for ref := range 3 * maxHistoryLength {
			seq = log.addEvent(newUpdate(ref, 1, 2))
		}
		var history updateHistory
		appliedCount, err := history.countApplied(log.events[seq-50].Updates, seq, log.readEvents)
		require.NoError(t, err)
		require.Equal(t, 1, appliedCount)
		require.LessOrEqual(t, len(history.updates), maxHistoryLength)
		require.Less(t, log.readCount, 2*maxHistoryLength)
	}
}
