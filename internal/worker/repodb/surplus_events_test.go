package repodb

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/housekeeping"
	"gitfleet/internal/model"
	"gitfleet/internal/support/knownbug"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/layer"
)

const busyEffectCount, busyCheckpointSize, smallPackBytes = 100, 10, 3000

// newBusyHistory returns effects that are interval apart and add a pack of packBytes each. About 28 of their events fill housekeeping.RetainedEventBytes.
func newBusyHistory(t *testing.T, interval time.Duration, packBytes int) *history {
	h := newHistory(t, 1, 0, 0, 1)
	for seq := range uint64(busyEffectCount) {
		added := &layer.Pack{Ordinal: int64(seq), Data: bytes.Repeat([]byte{byte(seq)}, packBytes), Index: []byte{1}}
		effect := layer.Effect{ID: seq + 1, ParentID: seq, Time: int64(seq) * interval.Milliseconds(), AddedPacks: []*layer.Pack{added}}
		for index := range 30 {
			name := fmt.Sprint("refs/heads/", index, strings.Repeat("x", 10_000))
			effect.Changes = append(effect.Changes, layer.RefChange{Entry: layer.RefEntry{Ref: model.Ref{Name: name}}})
		}
		h.effects = append(h.effects, layer.Encode(&effect))
	}
	return h
}

// checkpointUntil stores the effects in (afterSeq, lastSeq] of a repository with sizeBytes.
func (h *history) checkpointUntil(afterSeq, lastSeq uint64, sizeBytes int64) error {
	for seq := afterSeq; seq < lastSeq; seq += busyCheckpointSize {
		request := h.newRequest(seq+1, seq+busyCheckpointSize)
		request.SizeBytes = sizeBytes
		if err := Checkpoint(h.directory, request, h.readRows); err != nil {
			return err
		}
	}
	return nil
}

func (h *history) countEventsWithSurplus(afterSeq uint64) (count uint64, err error) {
	err = ReadEventsWithSurplus(nil, h.directory, h.repo, afterSeq, busyEffectCount, func(event model.RefEvent) bool {
		count++
		require.Equal(h.t, afterSeq+count, event.Seq)
		return true
	})
	return count, err
}

func TestCheckpoint_keepsTenMinutesOfEvents(t *testing.T) {
	t.Parallel()
	const recentCount = 61
	h := newBusyHistory(t, housekeeping.RetainedEventAge/(recentCount-1), smallPackBytes)
	require.NoError(t, h.checkpointUntil(0, busyEffectCount, 1<<30))
	require.NoError(t, h.verify(busyEffectCount))
	count, err := h.countEventsWithSurplus(busyEffectCount - recentCount)
	require.NoError(t, err)
	require.EqualValues(t, recentCount, count)
	_, err = h.countEventsWithSurplus(busyEffectCount - recentCount - 1)
	require.ErrorContains(t, err, "has expired")
	err = ReadEvents(nil, h.directory, h.repo, busyEffectCount-recentCount, busyEffectCount, func(model.RefEvent) bool { return true })
	require.ErrorContains(t, err, "has expired")
}

func TestCheckpoint_keepsRecentEventsThatOneWrongClockHasDated(t *testing.T) {
	const firstRightIndex, clockError = 50, 25 * time.Hour
	for name, earliestError := range map[string]time.Duration{"slow clock": -clockError, "fast clock": 0} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := newBusyHistory(t, time.Second, smallPackBytes)
			effects, err := layer.DecodeEffects(h.effects[:firstRightIndex])
			require.NoError(t, err)
			for index, effect := range effects {
				effect.Time, effect.TimeError = effect.Time+earliestError.Milliseconds(), clockError.Milliseconds()
				h.effects[index] = layer.Encode(&effect)
			}
			require.NoError(t, h.checkpointUntil(0, busyEffectCount, 1<<30))
			require.NoError(t, h.verify(busyEffectCount))
			count, err := h.countEventsWithSurplus(0)
			require.NoError(t, err)
			require.EqualValues(t, busyEffectCount, count)
		})
	}
}

func TestCheckpoint_boundsSurplusEventsByTheSizeOfTheRepository(t *testing.T) {
	t.Parallel()
	h := newBusyHistory(t, time.Millisecond, smallPackBytes)
	require.NoError(t, h.checkpointUntil(0, busyEffectCount, 7<<20))
	_, err := h.countEventsWithSurplus(busyEffectCount - 50)
	require.ErrorContains(t, err, "has expired")
	_, err = h.countEventsWithSurplus(busyEffectCount - 32)
	require.NoError(t, err)
}

// No event counts against max_bytes, so those of a repository at its quota are all beyond it.
func TestCheckpoint_knownIssueKeepsEventsThatExceedTheSizeOfTheRepository(t *testing.T) {
	t.Parallel()
	const sizeBytes, eventBytes = 7 << 20, 30 * 10_000
	h := newBusyHistory(t, time.Millisecond, smallPackBytes)
	require.NoError(t, h.checkpointUntil(0, busyEffectCount, sizeBytes))
	count, err := h.countEventsWithSurplus(busyEffectCount - 32)
	if err != nil {
		require.ErrorContains(t, err, "has expired")
	}
	knownbug.ExpectFailure(t, "ref events take more disk than the quota", func(t require.TestingT) { require.LessOrEqual(t, count*eventBytes, uint64(sizeBytes)) })
}

// A damaged link among the pages of an event makes SQLite free a page of a pack when it deletes that event.
func TestCheckpoint_storesNoDamageThatAnUnverifiedEventCauses(t *testing.T) {
	t.Parallel()
	h := newBusyHistory(t, time.Millisecond, smallPackBytes)
	require.NoError(t, h.checkpointUntil(0, 40, 1<<30))
	require.NoError(t, withReader(h.directory, h.repo, 40, func(r *reader) error {
		image := make([]byte, r.image.GetSize())
		_, err := r.image.ReadAt(image, 0)
		var packPage int
		var eventLink []byte
		for page := 1; page < len(image)/pageSize; page++ {
			content := image[page*pageSize:][:pageSize]
			if packPage == 0 && bytes.Equal(content[4:900], bytes.Repeat([]byte{5}, 896)) {
				packPage = page + 1
			}
			if next := int(binary.BigEndian.Uint32(content)); eventLink == nil && next > 0 && next <= len(image)/pageSize && isLastEventPage(image[(next-1)*pageSize:]) {
				eventLink = content[:4]
			}
		}
		require.Positive(t, packPage)
		// SQLite would find the last page through the first pointer map, which has 5 bytes for each page from the third.
		clear(image[pageSize+5*(binary.BigEndian.Uint32(eventLink)-3)+1:][:4])
		binary.BigEndian.PutUint32(eventLink, uint32(packPage))
		h.writeFile(append(image, encodeEmptyJournal(h.repo, 40)...))
		return err
	}))
	require.Equal(t, status.Corrupt, status.GetCode(h.checkpointUntil(40, 50, 0)))
	loaded, err := Load(nil, h.directory, model.LayerID{Repo: h.repo, Seq: 40}, 40)
	require.NoError(t, err)
	require.Len(t, loaded.Packs, 40)
}

// isLastEventPage reports whether page ends the overflow pages of an event of newBusyHistory.
func isLastEventPage(page []byte) bool {
	return bytes.HasPrefix(page, []byte("\x00\x00\x00\x00xxxxxxxx"))
}

func TestReadStoredState_omitsEventsOnlyIfTheyOutweighTheOtherTables(t *testing.T) {
	t.Parallel()
	const lastSeq = 40 // The events have 12 MB, of which 3.6 MB are surplus.
	for packBytes, expected := range map[int]bool{smallPackBytes: true, 400_000: false} {
		h := newBusyHistory(t, time.Millisecond, packBytes)
		require.NoError(t, h.checkpointUntil(0, lastSeq, 1<<30))
		require.NoError(t, withReader(h.directory, h.repo, lastSeq, func(r *reader) error {
			request := h.newRequest(lastSeq+1, lastSeq+1)
			update := newTableUpdate(request, h.readRows, r.image.GetSize())
			err := update.readStoredState(r, request)
			require.Less(t, update.firstCursor, update.bounds.oldestCursor, "expected surplus events")
			require.Equal(t, expected, update.omitsEvents, "packBytes %d", packBytes)
			return err
		}))
	}
}
