package core

import (
	"cmp"
	"maps"
	"slices"

	"gitfleet/internal/cluster/wal"
	"gitfleet/internal/model"
)

// StoredEntry is an entry in the shared log of a stopped node.
type StoredEntry struct {
	Index, Term uint64
	Location    wal.Location
	// IsCommitted is set if the log proves the commit. Other entries may have been committed too.
	IsCommitted bool
}

// StoredEntries is Replay for a reader that has no peers to catch up from. It keeps the entries on both sides of a gap.
type StoredEntries map[model.ShardID][]StoredEntry

// AddRecord replays the next record. It does not retain record.
func (s StoredEntries) AddRecord(location wal.Location, record []byte) error {
	d := decoder{data: record}
	switch kind, shard := d.readRecordPrefix(); kind {
	case recordEntry:
		if entry := d.readEntryRecord(); d.err == nil {
			if position, found := s.findEntry(shard, entry.entryID); !found { // Otherwise it is a copy.
				s[shard] = append(s[shard][:position], StoredEntry{Index: entry.index, Term: entry.term, Location: location})
			}
			s.markCommitted(shard, entry.commit)
		}
	case recordState:
		_, _ = d.readInteger(), d.readInteger() // The term and the vote.
		committed := d.readEntryID()
		if _, found := s.findEntry(shard, committed); found {
			s.markCommitted(shard, committed.index)
		}
	case recordReset, recordRemoved:
		delete(s, shard)
	}
	return d.err
}

// findEntry returns the position of the first entry from id.index on, and whether that is id.
func (s StoredEntries) findEntry(shard model.ShardID, id entryID) (position int, found bool) {
	position, found = slices.BinarySearchFunc(s[shard], id.index, func(entry StoredEntry, index uint64) int {
		return cmp.Compare(entry.Index, index)
	})
	return position, found && s[shard][position].Term == id.term
}

func (s StoredEntries) markCommitted(shard model.ShardID, index uint64) {
	entries := s[shard]
	end, _ := s.findEntry(shard, entryID{index: index + 1})
	for position := end - 1; position >= 0 && !entries[position].IsCommitted; position-- {
		entries[position].IsCommitted = true
	}
}

// ListShards returns the shards that have an entry, in ascending order.
func (s StoredEntries) ListShards() []model.ShardID { return slices.Sorted(maps.Keys(s)) }
