package core

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/wal"
)

func TestStoredEntries_keepsTheTailAndBothSidesOfAGap(t *testing.T) {
	t.Parallel()
	const shard = 1
	stored := StoredEntries{}
	addEntry := func(index, term, commit uint64) {
		record := entryRecord{entryID: entryID{index, term}, commit: commit}
		require.NoError(t, stored.AddRecord(wal.Location{}, record.appendHeader(appendIntegers(nil, recordEntry, shard))))
	}
	addEntry(2, 1, 1)
	addEntry(3, 1, 2)
	addEntry(4, 1, 2)
	addEntry(3, 2, 2) // A new leader replaces the entries 3 and 4.
	addEntry(6, 2, 3)
	addEntry(7, 2, 3)
	addEntry(6, 2, 0) // A copy replaces nothing.
	require.Equal(t, []StoredEntry{
		{Index: 2, Term: 1, IsCommitted: true}, {Index: 3, Term: 2, IsCommitted: true}, {Index: 6, Term: 2}, {Index: 7, Term: 2},
	}, stored[shard])

	require.NoError(t, stored.AddRecord(wal.Location{}, appendIntegers(nil, recordState, shard, 2, 0, 6, 2)))
	require.Equal(t, []StoredEntry{{Index: 6, Term: 2, IsCommitted: true}, {Index: 7, Term: 2}}, stored[shard][2:])
	require.NoError(t, stored.AddRecord(wal.Location{}, appendIntegers(nil, recordReset, shard)))
	require.Empty(t, stored.ListShards())
}
