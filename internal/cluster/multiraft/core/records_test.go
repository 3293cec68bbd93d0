package core

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"pgregory.net/rapid"

	"gitfleet/internal/cluster/wal"
	"gitfleet/internal/support/propertytest"
)

// memoryLog gives each record one offset.
type memoryLog struct {
	Log
	records [][]byte
}

func (l *memoryLog) Append(header, data []byte) wal.Location {
	l.records = append(l.records, slices.Concat(header, data))
	return wal.Location{Offset: uint64(len(l.records) - 1), Size: 1}
}

func TestReplay_yieldsPartOfOneHistoryDespiteGaps(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		stored := &memoryLog{}
		written := &replicaLog{shard: 1, shared: &sharedLog{Log: stored}, term: 1}
		// histories holds the terms by index after each write.
		histories := [][]uint64{{0}}
		for range rapid.IntRange(1, 40).Draw(t, "writeCount") {
			index := rapid.Uint64Range(written.commit+1, written.getLast().index+1).Draw(t, "index")
			if index <= written.getLast().index {
				written.term++
				written.writeState()
			}
			written.writeEntry(newEntry(entryID{index, written.term}, raftpb.EntryNormal, nil), rapid.Uint64Range(written.commit, index).Draw(t, "commit"))
			histories = append(histories, append(slices.Clone(histories[len(histories)-1][:index]), written.term))
		}
		lostOffsets := rapid.SliceOf(rapid.IntRange(0, len(stored.records)-1)).Draw(t, "lostOffsets")
		replay := NewReplay()
		for offset, record := range stored.records {
			if !slices.Contains(lostOffsets, offset) {
				require.NoError(t, replay.AddRecord(wal.Location{Offset: uint64(offset), Size: 1}, record))
			}
		}

		replayed := replay.getLog(1)
		matchesThrough := func(history []uint64, lastIndex uint64) bool {
			for index := replayed.base.index; index <= lastIndex; index++ {
				if index >= uint64(len(history)) || history[index] != replayed.getTerm(index) {
					return false
				}
			}
			return true
		}
		require.True(t, slices.ContainsFunc(histories, func(history []uint64) bool { return matchesThrough(history, replayed.getLast().index) }))
		require.LessOrEqual(t, replayed.commit, written.commit)
		require.True(t, matchesThrough(histories[len(histories)-1], replayed.commit), "an overwritten entry counts as committed")
		if len(lostOffsets) == 0 {
			require.Equal(t, written.entries, replayed.entries)
			require.Equal(t, written.commit, replayed.commit)
		}
	})
}

func TestReplay_AddRecord_rejectsInvalidRecords(t *testing.T) {
	require.ErrorContains(t, NewReplay().AddRecord(wal.Location{}, []byte{99, 1}), "unknown record kind 99")
	require.ErrorIs(t, NewReplay().AddRecord(wal.Location{}, []byte{recordEntry, 1, 5}), errMalformed)
}
