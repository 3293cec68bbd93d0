package core

import (
	"fmt"
	"maps"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"gitfleet/internal/cluster/wal"
	"gitfleet/internal/model"
)

// A record of the shared log starts with its kind and shard. Kinds are never renumbered.
const (
	// recordEntry is an entryRecord. It replaces the entries from its index on, unless it is a copy (see tail_copy.go).
	recordEntry = iota + 1
	// recordState holds the term, the vote and the id of the last committed entry.
	recordState
	// recordReset drops every entry.
	recordReset
	// recordTombstone holds the last report of a replica that is being removed.
	recordTombstone
	// recordRemoved ends the replica; only its tombstone remains.
	recordRemoved
)

// entryRecord is a stored entry. It carries the commit index, so commit-only changes need no
// write, and the previous term, so replay never joins entries of different histories.
type entryRecord struct {
	entryID
	previousTerm, commit uint64
	entryType            raftpb.EntryType
	data                 []byte
}

func (e *entryRecord) appendHeader(buffer []byte) []byte {
	return appendIntegers(buffer, e.index, e.term, e.previousTerm, e.commit, uint64(e.entryType))
}

func (d *decoder) readRecordPrefix() (kind uint64, shard model.ShardID) {
	return d.readInteger(), model.ShardID(d.readInteger())
}

func (d *decoder) readEntryRecord() entryRecord {
	record := entryRecord{entryID: d.readEntryID(), previousTerm: d.readInteger(), commit: d.readInteger(),
		entryType: raftpb.EntryType(d.readInteger())}
	if len(d.data) > 0 {
		record.data = d.data
	}
	return record
}

func readEntryRecord(log Log, location wal.Location) (entryRecord, error) {
	data, err := log.Read(location)
	if err != nil {
		return entryRecord{}, err
	}
	d := decoder{data: data}
	d.readRecordPrefix()
	record := d.readEntryRecord()
	return record, d.err
}

// ReadEntryData returns the Data of the CommittedEntry with the given location.
// It uses no Node and is as safe for concurrent use as log.
func ReadEntryData(log Log, location wal.Location) ([]byte, error) {
	record, err := readEntryRecord(log, location)
	if err != nil || record.entryType != raftpb.EntryNormal {
		return nil, err
	}
	return record.data, nil
}

// Replay rebuilds the logs of all replicas from the records of the shared log.
// Records may be missing anywhere; the result is then that of an older disk.
type Replay struct {
	logs       map[model.ShardID]*replicaLog
	tombstones map[model.ShardID]report
	tailCopy   replayedCopy
	// hasRemovedReplica is set if the log still has records of a replica that was destroyed.
	hasRemovedReplica bool
}

// NewReplay returns the state of an empty log.
func NewReplay() *Replay {
	return &Replay{logs: map[model.ShardID]*replicaLog{}, tombstones: map[model.ShardID]report{}}
}

// AddRecord replays the next record. It does not retain record.
func (r *Replay) AddRecord(location wal.Location, record []byte) error {
	d := decoder{data: record}
	kind, shard := d.readRecordPrefix()
	switch kind {
	case recordEntry:
		if entry := d.readEntryRecord(); d.err == nil && !r.tailCopy.addEntry(r.getLog(shard), &entry, location) {
			return r.getLog(shard).indexEntry(&entry, location)
		}
	case recordState:
		log := r.getLog(shard)
		log.term, log.vote = d.readInteger(), d.readInteger()
		log.writtenTerm = log.term
		if committed := d.readEntryID(); log.hasEntry(committed) {
			log.commit = max(log.commit, committed.index)
		}
	case recordReset:
		r.getLog(shard).dropEntries(entryID{})
	case recordTombstone:
		r.tombstones[shard] = d.readReport()
	case recordRemoved:
		r.hasRemovedReplica = r.hasRemovedReplica || r.logs[shard] != nil
		delete(r.logs, shard)
	default:
		return fmt.Errorf("unknown record kind %d", kind)
	}
	return d.err
}

// ListShards returns the shards that have a replica, in ascending order.
func (r *Replay) ListShards() []model.ShardID { return slices.Sorted(maps.Keys(r.logs)) }

func (r *Replay) getLog(shard model.ShardID) *replicaLog {
	if r.logs[shard] == nil {
		r.logs[shard] = &replicaLog{shard: shard}
	}
	return r.logs[shard]
}

// sharedLog tracks how much of a Log is durable.
type sharedLog struct {
	Log
	endOffset, syncedOffset uint64
	// requiredOffset is the end of the last record whose sync is not deferred.
	requiredOffset uint64
	header         []byte
}

// beginRecord returns the prefix of a record in a buffer that is valid until appendRecord.
func (s *sharedLog) beginRecord(kind uint64, shard model.ShardID) []byte {
	return appendIntegers(s.header[:0], kind, uint64(shard))
}

func (s *sharedLog) appendRecord(header, data []byte) wal.Location {
	location := s.Append(header, data)
	s.header, s.endOffset, s.requiredOffset = header, location.GetEnd(), location.GetEnd()
	return location
}

func (s *sharedLog) isBacklogged() bool { return s.endOffset-s.syncedOffset > maxUnsyncedBytes }
