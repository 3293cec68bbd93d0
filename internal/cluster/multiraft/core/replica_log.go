package core

import (
	"fmt"
	"slices"
	"sort"

	"go.etcd.io/raft/v3/raftpb"

	"gitfleet/internal/cluster/wal"
	"gitfleet/internal/model"
)

// bootstrapIndex is the index of the entry that holds the first membership. Raft never sees or
// replicates that entry, so a replica that was not bootstrapped always starts from a snapshot.
const bootstrapIndex = 1

type entryID struct{ index, term uint64 }

// isBefore reports whether a log that ends at id is less up to date than one that ends at other.
func (id entryID) isBefore(other entryID) bool {
	return id.term < other.term || id.term == other.term && id.index < other.index
}

type indexedEntry struct {
	term     uint64
	location wal.Location
}

// replicaLog is one replica's part of the shared log, including records that are not durable yet.
type replicaLog struct {
	shard              model.ShardID
	shared             *sharedLog
	term, vote, commit uint64
	// base precedes entries[0].
	base    entryID
	entries []indexedEntry
	// memberships holds the membership of the loaded checkpoint and every later change.
	memberships []membership
	// cache holds a suffix of the entries that have not been handed to the application.
	cache      []*raftpb.Entry
	cacheBytes int
	// writtenOffset is the end of the replica's last record.
	writtenOffset uint64
	// writtenTermOffset is the end of the first record with writtenTerm.
	writtenTerm, writtenTermOffset uint64
	// readError is the first failure to read an entry back.
	readError error
}

func (l *replicaLog) getLast() entryID {
	if len(l.entries) == 0 {
		return l.base
	}
	return entryID{l.base.index + uint64(len(l.entries)), l.entries[len(l.entries)-1].term}
}

// getTerm returns the term of the entry at index, or 0 if the log does not cover index.
func (l *replicaLog) getTerm(index uint64) uint64 {
	switch {
	case index == l.base.index:
		return l.base.term
	case index < l.base.index || index > l.getLast().index:
		return 0
	}
	return l.entries[index-l.base.index-1].term
}

func (l *replicaLog) hasEntry(id entryID) bool { return id.term != 0 && l.getTerm(id.index) == id.term }

func (l *replicaLog) getLocation(index uint64) wal.Location {
	return l.entries[index-l.base.index-1].location
}

// getMembership returns the membership in effect at index, which is not before the checkpoint.
func (l *replicaLog) getMembership(index uint64) membership {
	for _, candidate := range slices.Backward(l.memberships) {
		if candidate.index <= index {
			return candidate
		}
	}
	return membership{}
}

func (l *replicaLog) isDurable() bool { return l.writtenOffset <= l.shared.syncedOffset }

func (l *replicaLog) isTermDurable() bool {
	return l.isDurable() || l.writtenTerm == l.term && l.writtenTermOffset <= l.shared.syncedOffset
}

// indexEntry makes record the last entry.
func (l *replicaLog) indexEntry(record *entryRecord, location wal.Location) error {
	if previous := (entryID{record.index - 1, record.previousTerm}); !l.hasEntry(previous) {
		l.dropEntries(previous)
	} else if previous != l.getLast() {
		l.entries = l.entries[:previous.index-l.base.index]
		l.memberships = slices.DeleteFunc(l.memberships, func(m membership) bool { return m.index > previous.index })
		l.cache, l.cacheBytes, l.commit = nil, 0, min(l.commit, previous.index)
	}
	l.entries = append(l.entries, indexedEntry{record.term, location})
	l.commit = max(l.commit, record.commit)
	if record.entryType == raftpb.EntryNormal {
		return nil
	}
	_, result, err := decodeMembershipChange(record.data)
	if err != nil {
		return fmt.Errorf("membership entry %d of shard %d: %w", record.index, l.shard, err)
	}
	result.index = record.index
	l.memberships = append(l.memberships, result)
	return nil
}

func (l *replicaLog) dropEntries(base entryID) {
	l.base, l.commit, l.entries, l.memberships, l.cache, l.cacheBytes = base, 0, nil, nil, nil, 0
}

func (l *replicaLog) writeRecord(header, data []byte) wal.Location {
	location := l.shared.appendRecord(header, data)
	l.writtenOffset = location.GetEnd()
	return location
}

// writeEntry appends entry, replacing the entries from its index on.
func (l *replicaLog) writeEntry(entry *raftpb.Entry, commit uint64) {
	index := entry.GetIndex()
	record := entryRecord{entryID{index, entry.GetTerm()}, l.getTerm(index - 1), min(commit, index), entry.GetType(), entry.Data}
	location := l.writeRecord(record.appendHeader(l.shared.beginRecord(recordEntry, l.shard)), entry.Data)
	if err := l.indexEntry(&record, location); err != nil {
		panic(err)
	}
	l.cache, l.cacheBytes = append(l.cache, entry), l.cacheBytes+len(entry.Data)
	l.evictEntries(0)
}

// evictEntries removes the entries up to index from the cache, and more if it is too large.
func (l *replicaLog) evictEntries(index uint64) {
	count := 0
	for count < len(l.cache) && (l.cache[count].GetIndex() <= index || l.cacheBytes > maxCacheBytes) {
		l.cacheBytes -= len(l.cache[count].Data)
		count++
	}
	l.cache = slices.Delete(l.cache, 0, count)
}

// readEntry returns the entry at index. Raft panics on storage errors, so a failure sets
// readError and yields an empty entry; the replica then discards Raft's output.
func (l *replicaLog) readEntry(index uint64) *raftpb.Entry {
	if len(l.cache) > 0 && index >= l.cache[0].GetIndex() {
		return l.cache[index-l.cache[0].GetIndex()]
	}
	record, err := readEntryRecord(l.shared, l.getLocation(index))
	if err != nil && l.readError == nil {
		l.readError = err
	}
	return newEntry(entryID{index, l.getTerm(index)}, record.entryType, record.data)
}

func (l *replicaLog) writeState() {
	header := l.shared.beginRecord(recordState, l.shard)
	l.writeRecord(appendIntegers(header, l.term, l.vote, l.commit, l.getTerm(l.commit)), nil)
	if l.writtenTerm != l.term {
		l.writtenTerm, l.writtenTermOffset = l.term, l.writtenOffset
	}
}

// writeReset drops every entry and continues the log after base.
func (l *replicaLog) writeReset(base entryID) {
	l.dropEntries(base)
	l.readError = nil
	l.writeRecord(l.shared.beginRecord(recordReset, l.shard), nil)
}

// alignWithState makes the log continue the state at position. Entries that do not connect to
// position, because they end before it, start after it or conflict with it, are dropped.
func (l *replicaLog) alignWithState(position Position) {
	if id := (entryID{position.Index, position.Term}); !l.hasEntry(id) {
		l.writeReset(id)
	}
	later := slices.DeleteFunc(l.memberships, func(m membership) bool { return m.index <= position.Index })
	l.memberships = slices.Insert(later, 0, membership{position.Index, position.Voters, position.Learners})
	l.commit = max(l.commit, position.Index)
	if last := l.getLast(); l.term < last.term {
		l.term, l.vote = last.term, 0
	}
	l.writeState()
}

// dropEntriesBefore forgets the entries stored before offset of the shared log.
func (l *replicaLog) dropEntriesBefore(offset uint64) {
	count := sort.Search(len(l.entries), func(i int) bool { return l.entries[i].location.Offset >= offset })
	if count == 0 {
		return
	}
	l.base = entryID{l.base.index + uint64(count), l.entries[count-1].term}
	l.entries = append([]indexedEntry(nil), l.entries[count:]...)
	for len(l.memberships) > 1 && l.memberships[1].index <= l.base.index {
		l.memberships = l.memberships[1:]
	}
}

// newEntry allocates an entry together with the values that its fields point to.
func newEntry(id entryID, entryType raftpb.EntryType, data []byte) *raftpb.Entry {
	block := &struct {
		entry     raftpb.Entry
		id        entryID
		entryType raftpb.EntryType
	}{id: id, entryType: entryType}
	entry := &block.entry
	entry.Index, entry.Term, entry.Type, entry.Data = &block.id.index, &block.id.term, &block.entryType, data
	return entry
}
