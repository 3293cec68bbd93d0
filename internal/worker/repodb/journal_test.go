package repodb

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/housekeeping"
	"gitfleet/internal/model"
	"gitfleet/internal/support/prerequisite"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
)

func (h *history) appendEffects(firstSeq, lastSeq uint64) bool {
	isAppended, err := AppendEffects(h.directory, h.newRequest(firstSeq, lastSeq))
	require.NoError(h.t, err)
	return isAppended
}

func (h *history) listEventSeqs(afterSeq, untilSeq uint64, limit int) (seqs []uint64) {
	require.NoError(h.t, ReadEvents(nil, h.directory, h.repo, afterSeq, untilSeq, func(event model.RefEvent) bool {
		seqs = append(seqs, event.Seq)
		return len(seqs) < limit
	}))
	return seqs
}

func TestAppendEffects_servesTheSameVersionsAndEventsAsTables(t *testing.T) {
	prerequisite.SkipIfShort(t)
	const effectCount, pinnedSeq = 300, 20
	for seed := range uint64(3) {
		h, random := newHistory(t, seed, effectCount, 10_000, 100), rand.New(rand.NewPCG(seed, 1))
		var appendCount, checkpointCount int
		for storedSeq := uint64(0); storedSeq < effectCount; {
			lastSeq := min(effectCount, storedSeq+1+random.Uint64N(8))
			if h.appendEffects(storedSeq+1, lastSeq) {
				appendCount++
			} else {
				require.NoError(t, h.checkpoint(storedSeq+1, lastSeq, pinnedSeq))
				checkpointCount++
			}
			storedSeq = lastSeq
			require.NoError(t, h.verify(storedSeq))
			for _, seq := range []uint64{storedSeq, min(pinnedSeq, storedSeq), storedSeq - random.Uint64N(min(storedSeq, housekeeping.RecentVersionCount))} {
				require.NoError(t, h.compareVersion(seq))
			}
			afterSeq, limit := random.Uint64N(storedSeq), 1+random.IntN(100)
			seqs := h.listEventSeqs(afterSeq, storedSeq, limit)
			require.Len(t, seqs, min(limit, int(storedSeq-afterSeq)))
			require.Equal(t, afterSeq+uint64(len(seqs)), seqs[len(seqs)-1])
		}
		require.Greater(t, appendCount, 2*checkpointCount)
		require.Greater(t, checkpointCount, 5)
	}
}

func TestAppendEffects_interruptedAppendIsRepeatedByCheckpoint(t *testing.T) {
	prerequisite.SkipIfShort(t)
	h := newHistory(t, 1, 9, 20, 5)
	require.NoError(t, h.checkpoint(1, 3))
	require.True(t, h.appendEffects(4, 5))
	durableSize := len(h.readFile())
	require.True(t, h.appendEffects(6, 8))
	complete := h.readFile()
	for size := durableSize + 1; size <= len(complete); size += 23 {
		// A power loss can leave either the old size or unwritten blocks.
		for _, interrupted := range [][]byte{complete[:size], slices.Concat(complete[:durableSize], make([]byte, size-durableSize), complete[size:])} {
			h.writeFile(interrupted)
			require.NoError(t, h.compareVersion(5))
			require.NoError(t, h.verify(5))
			require.False(t, h.appendEffects(6, 8))
			require.NoError(t, h.checkpoint(6, 8))
			require.True(t, h.appendEffects(9, 9))
			require.NoError(t, h.compareVersion(9))
		}
	}
}

func TestAppendEffects_requiresFileThatEndsBeforeFirstSeq(t *testing.T) {
	h := newHistory(t, 1, 10, 20, 5)
	require.False(t, h.appendEffects(1, 3))
	require.NoError(t, h.checkpoint(1, 3))
	require.False(t, h.appendEffects(5, 8))
	require.True(t, h.appendEffects(4, 8))
	require.False(t, h.appendEffects(4, 5))
	require.NoError(t, h.checkpoint(4, 5))
	require.NoError(t, h.compareVersion(8), "a repeated older checkpoint keeps the later effects")
}

func TestCreateWithJournal_createsOnlyAMissingDatabaseFromFirstSeq(t *testing.T) {
	h := newHistory(t, 1, 160, 2500, 100)
	createDatabase := func(firstSeq, lastSeq uint64) bool {
		isCreated, err := CreateWithJournal(h.directory, h.newRequest(firstSeq, lastSeq))
		require.NoError(t, err)
		return isCreated
	}
	require.False(t, createDatabase(2, 3))
	require.False(t, createDatabase(1, 160))
	require.True(t, createDatabase(1, 3))
	require.False(t, createDatabase(1, 2))
	require.True(t, h.appendEffects(4, 5))
	require.NoError(t, h.verify(5))
	require.NoError(t, h.compareVersion(2))
	require.Equal(t, []uint64{1, 2, 3, 4}, h.listEventSeqs(0, 4, 10))
	require.NoError(t, h.checkpoint(6, 40, 2))
	require.NoError(t, h.compareVersion(2))
	require.NoError(t, h.compareVersion(40))
}

func TestPreserveEffects_keepsEffectsAndFileStaysDamaged(t *testing.T) {
	h := newHistory(t, 1, 10, 20, 5)
	require.NoError(t, PreserveEffects(h.directory, h.newRequest(4, 8)))
	for _, effect := range h.effects[3:8] {
		require.True(t, bytes.Contains(h.readFile(), effect))
	}
	require.False(t, h.appendEffects(9, 10))
	require.Equal(t, status.Corrupt, status.GetCode(h.compareVersion(8)))
}

func TestAppendEffects_fillsTheJournalUpToItsLimit(t *testing.T) {
	const effectCount = 400
	const expectedLimit = 256 << 10
	h := newHistory(t, 1, effectCount, 2500, 100)
	require.NoError(t, CreateShardDirectory(GetShardDirectory(h.directory, h.repo.Shard())))
	writeJournal := func(write func(string, *actorapi.CheckpointRequest) (bool, error), firstSeq, lastSeq uint64) bool {
		request := h.newRequest(firstSeq, lastSeq)
		isWritten, err := write(h.directory, request)
		require.NoError(t, err)
		return isWritten
	}
	var lastSeq uint64
	for frameOverhead+countFrameBytes(h.effects[:lastSeq+1]) <= expectedLimit {
		lastSeq++
	}
	require.False(t, writeJournal(CreateWithJournal, 1, lastSeq+1))
	require.True(t, writeJournal(CreateWithJournal, 1, lastSeq-1))
	require.True(t, writeJournal(AppendEffects, lastSeq, lastSeq))
	require.False(t, writeJournal(AppendEffects, lastSeq+1, lastSeq+1))
	require.NoError(t, h.verify(lastSeq))
	require.NoError(t, h.compareVersion(lastSeq))
	require.NoError(t, h.checkpoint(lastSeq+1, effectCount))
	require.NoError(t, h.compareVersion(effectCount))
}
