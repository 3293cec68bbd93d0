package repodb

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/housekeeping"
	"gitfleet/internal/model"
	"gitfleet/internal/support/prerequisite"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/layer"
	"gitfleet/internal/worker/repodb/pagemap"
	"gitfleet/internal/worker/repodb/sqlitefile"
)

func (h *history) statFile() os.FileInfo {
	info, err := os.Stat(GetPath(h.directory, h.repo))
	require.NoError(h.t, err)
	return info
}

func listMultiples(step, limit uint64) (seqs []uint64) {
	for seq := step; seq <= limit; seq += step {
		seqs = append(seqs, seq)
	}
	return seqs
}

func TestCheckpoint_writesWhatChanged(t *testing.T) {
	prerequisite.SkipIfShort(t)
	const effectCount, batchSize = 400, 8
	for _, packBytes := range []int{20_000, 100_000} {
		h := newHistory(t, 1, effectCount, packBytes, 10)
		require.NoError(t, h.checkpoint(1, batchSize, 4, 8))
		var writtenBytes int64
		for seq := uint64(batchSize); seq < effectCount; seq += batchSize {
			before := h.statFile()
			require.NoError(t, h.checkpoint(seq+1, seq+batchSize, listMultiples(4, seq+batchSize)...))
			after := h.statFile()
			if writtenBytes += after.Size(); os.SameFile(before, after) {
				writtenBytes -= before.Size()
			}
		}
		// SQLite writes an inline pack again when it retires the row. Copies would be 25 times the packs.
		require.Less(t, writtenBytes, int64(3*effectCount*packBytes))
		require.NoError(t, h.verify(effectCount))
		for _, seq := range listMultiples(20, effectCount) {
			require.NoError(t, h.compareVersion(seq))
		}
		for _, extent := range h.listRowExtents(listMultiples(20, effectCount)...) {
			require.NoError(t, h.compareChunks(extent, 0))
		}
		pinnedSize := h.statFile().Size()
		require.NoError(t, h.checkpoint(effectCount+1, effectCount))
		require.Less(t, h.statFile().Size(), pinnedSize/4)
		require.NoError(t, h.verify(effectCount))
	}
}

func TestCheckpoint_interruptedAppendLeavesTheOldDatabase(t *testing.T) {
	h, random := newHistory(t, 1, 100, 20_000, 1000), rand.New(rand.NewPCG(1, 1))
	require.NoError(t, h.checkpoint(1, 40))
	for _, seq := range []uint64{40, 70} { // The second time, the old database has a map.
		require.True(t, h.appendEffects(seq+1, seq+1))
		before := h.readFile()
		require.NoError(t, h.checkpoint(seq+2, seq+29))
		after := h.readFile()
		require.EqualValues(t, pagemap.MappedVersion, sqlitefile.ReadUserVersion(after))
		require.True(t, bytes.HasPrefix(after[sqlitefile.HeaderSize:], before[sqlitefile.HeaderSize:]), "a stored byte has changed")
		for _, size := range []int{len(before) + random.IntN(len(after)-len(before)), len(after)} {
			h.writeFile(slices.Concat(before, after[len(before):size]))
			require.NoError(t, h.verify(seq+1))
			require.NoError(t, h.compareVersion(seq+1))
			require.Equal(t, status.Corrupt, status.GetCode(h.verify(seq+2)))
			require.False(t, h.appendEffects(seq+2, seq+2))
			require.False(t, h.appendEffects(seq+30, seq+30), "the last trailer belongs to no committed journal")
			require.NoError(t, h.checkpoint(seq+2, seq+30))
			require.NoError(t, h.verify(seq+30))
			require.NoError(t, h.compareVersion(seq+30))
		}
	}
}

func TestLoad_damagedPageMapIsHarmlessOrCorrupt(t *testing.T) {
	const lastSeq = 50
	h := newHistory(t, 1, lastSeq, 20_000, 1000)
	require.NoError(t, h.checkpoint(1, 40))
	require.NoError(t, h.checkpoint(41, lastSeq))
	intact, random, detectedCount := h.readFile(), rand.New(rand.NewPCG(1, 2)), 0
	for distance := range 100 {
		for _, offset := range []int{72 + distance%8, len(intact) - 1 - 3*distance} {
			damaged := slices.Clone(intact)
			damaged[offset] ^= 1 << random.IntN(8)
			h.writeFile(damaged)
			if err := h.compareVersion(lastSeq); err != nil {
				detectedCount++
				require.Equal(t, status.Corrupt, status.GetCode(err), "offset %d: %v", offset, err)
			}
		}
	}
	require.Greater(t, detectedCount, 100)
}

func TestCheckpoint_copiesUnlessItMayAppend(t *testing.T) {
	h := newHistory(t, 1, 60, 20_000, 1000)
	require.NoError(t, h.checkpoint(1, 50))
	locked, err := os.Open(GetPath(h.directory, h.repo))
	require.NoError(t, err)
	defer locked.Close()
	require.True(t, tryLockFile(locked))
	before := h.statFile()
	require.False(t, h.appendEffects(51, 51))
	require.NoError(t, h.checkpoint(51, 60))
	require.False(t, os.SameFile(before, h.statFile()))
	require.NoError(t, h.compareVersion(60))
}

func TestCheckpoint_boundsEventsInBytes(t *testing.T) {
	prerequisite.SkipIfShort(t)
	const effectCount, refCount, batchSize = 120, 300, 10
	h := newHistory(t, 1, 0, 0, 1)
	for seq := range uint64(effectCount) {
		effect := layer.Effect{ID: seq + 1, ParentID: seq}
		for index := range refCount {
			name := fmt.Sprint("refs/heads/", index, strings.Repeat("x", 1000))
			effect.Changes = append(effect.Changes, layer.RefChange{Entry: layer.RefEntry{Ref: model.Ref{Name: name}}})
		}
		h.effects = append(h.effects, layer.Encode(&effect))
	}
	for seq := uint64(0); seq < effectCount; seq += batchSize {
		require.NoError(t, h.checkpoint(seq+1, seq+batchSize))
		require.Less(t, h.statFile().Size(), int64(maxFileSizeFactor*housekeeping.RetainedEventBytes*11/10))
	}
	require.NoError(t, h.verify(effectCount))
	countEvents := func(afterSeq uint64) (count int, err error) {
		err = ReadEvents(nil, h.directory, h.repo, afterSeq, effectCount, func(model.RefEvent) bool {
			count++
			return true
		})
		return count, err
	}
	count, err := countEvents(effectCount - 20)
	require.NoError(t, err)
	require.Equal(t, 20, count)
	_, err = countEvents(effectCount - 40)
	require.ErrorContains(t, err, "has expired")
}

func TestCheckpoint_erasesCollectedObjectsOnceUnpinned(t *testing.T) {
	const secretSeq, collectionSeq = 45, 51
	for _, packBytes := range []int{300, 20_000, 150_000} {
		h := newHistory(t, 1, collectionSeq-1, packBytes, 1<<30)
		collection := layer.Effect{ID: collectionSeq, ParentID: collectionSeq - 1, RetiredPacks: layer.OrdinalRange{Start: secretSeq - 1, End: secretSeq}}
		h.effects = append(h.effects, layer.Encode(&collection))
		hasSecret := func() bool { return bytes.Contains(h.readFile(), bytes.Repeat([]byte{secretSeq - 1}, 32)) }
		require.NoError(t, h.checkpoint(1, 40))
		require.NoError(t, h.checkpoint(41, collectionSeq-1))
		require.True(t, h.appendEffects(collectionSeq, collectionSeq))
		prune := func(pinnedSeqs ...uint64) bool {
			request := h.newRequest(collectionSeq+1, collectionSeq, pinnedSeqs...)
			request.Collected = model.CollectedVersions{Start: secretSeq, End: collectionSeq}
			isDue, err := NeedsPruning(h.directory, request)
			require.NoError(t, err)
			require.NoError(t, Checkpoint(h.directory, request, h.readRows))
			return isDue
		}
		require.True(t, prune(40, 47))
		require.False(t, prune(40, 47))
		require.True(t, hasSecret())
		require.NoError(t, h.compareVersion(47))
		require.Equal(t, status.Unavailable, status.GetCode(h.compareVersion(collectionSeq-1)))
		require.True(t, prune(40))
		require.False(t, hasSecret(), "packs of %d bytes", packBytes)
		require.False(t, prune(40))
		require.NoError(t, h.verify(collectionSeq))
	}
}

func TestCheckpoint_failureLeavesEveryStoredByte(t *testing.T) {
	h := newHistory(t, 1, 60, 100_000, 1000)
	for _, seq := range []uint64{40, 50} { // The second time, the database has a map.
		require.NoError(t, h.checkpoint(1, seq))
		before := h.readFile()
		failRead := func(model.Extent) ([]byte, error) {
			return nil, status.Errorf(status.Unavailable, "the log is unreadable")
		}
		require.ErrorContains(t, Checkpoint(h.directory, h.newRequest(seq+1, seq+10), failRead), "the log is unreadable")
		require.True(t, bytes.Equal(before, h.readFile()), "the file at seq %d has changed", seq)
	}
}
