package repodb

import (
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/housekeeping"
	"gitfleet/internal/support/status"
)

// checkpointFromLog uses each seq as its log index. readCount gives the size of each batch, or an error.
func (h *history) checkpointFromLog(firstSeq, lastSeq uint64, pinnedSeqs []uint64, readCount func() (int, error)) error {
	request := h.newRequest(firstSeq, lastSeq, pinnedSeqs...)
	request.Effects = nil
	for seq := firstSeq; seq <= lastSeq; seq++ {
		request.EffectIndexes = append(request.EffectIndexes, seq)
	}
	return CheckpointFromLog(h.directory, request, h.readRows, func(indexes []uint64) ([][]byte, error) {
		count, err := readCount()
		return h.effects[indexes[0]-1:][:min(count, len(indexes))], err
	})
}

func TestCheckpointFromLog_keepsExactlyThePinnedAndRecentVersions(t *testing.T) {
	const effectCount = 300
	for seed, packBytes := range []int{100, 100, 10_000, chunkBytes} {
		h, random := newHistory(t, uint64(seed), effectCount, packBytes, 20), rand.New(rand.NewPCG(uint64(seed), 1))
		var pinnedSeqs []uint64
		for storedSeq := uint64(0); storedSeq < effectCount; {
			lastSeq := min(effectCount, storedSeq+2+random.Uint64N(100))
			pinnedSeqs = append(pinnedSeqs, storedSeq+1+random.Uint64N(lastSeq-storedSeq))
			if storedSeq > 0 && storedSeq+1 < lastSeq && h.appendEffects(storedSeq+1, storedSeq+1) {
				storedSeq++
			}
			require.NoError(t, h.checkpointFromLog(storedSeq+1, lastSeq, pinnedSeqs, func() (int, error) { return 1 + random.IntN(20), nil }))
			storedSeq = lastSeq
			require.NoError(t, h.verify(storedSeq))
			for seq := uint64(1); seq <= storedSeq; seq++ {
				if seq+housekeeping.RecentVersionCount > storedSeq || slices.Contains(pinnedSeqs, seq) {
					require.NoError(t, h.compareVersion(seq))
				} else {
					require.Equal(t, status.Unavailable, status.GetCode(h.compareVersion(seq)))
				}
			}
		}
	}
}

func TestCheckpointFromLog_changesNothingIfAReadFailsOrTheDatabaseIsAhead(t *testing.T) {
	h := newHistory(t, 1, 60, 20_000, 1000)
	require.NoError(t, h.checkpoint(1, 40))
	stored, readCount := h.readFile(), 0

	require.ErrorIs(t, h.checkpointFromLog(41, 60, nil, func() (int, error) {
		if readCount++; readCount == 3 {
			return 0, io.ErrClosedPipe
		}
		return 5, nil
	}), io.ErrClosedPipe)
	require.Equal(t, stored, h.readFile())

	err := h.checkpointFromLog(40, 60, nil, func() (int, error) { return 5, nil })
	require.Equal(t, status.Unavailable, status.GetCode(err), err)
	require.Equal(t, stored, h.readFile())
}
