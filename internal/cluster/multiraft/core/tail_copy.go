package core

import (
	"gitfleet/internal/cluster/wal"
)

// No checkpoint can cover the entries that a group without a majority has not committed. So that they
// do not retain the records of all other groups, they are appended again. Such a copy is a
// recordEntry whose commit index is 0.

// tailCopyFactor times the sum of Config.CheckpointBytes and the tails is the age at which those
// are copied. The copies alone therefore never cause another copy.
const tailCopyFactor = 2

// listTail returns the entries after the checkpoint, unless the application knows the location of one.
func (r *Replica) listTail() []indexedEntry {
	index := r.checkpoint.durableIndex
	if index != r.dispatched.Index || r.snapshot.isInstalling || index < r.log.base.index || index >= r.log.getLast().index {
		return nil
	}
	return r.log.entries[index-r.log.base.index:]
}

// copyOldTails keeps the originals until the copies are durable, because truncateLog waits for the sync of copyStates.
func (n *Node) copyOldTails() {
	var tailBytes uint64
	for _, r := range n.awakeReplicas {
		for _, entry := range r.listTail() {
			tailBytes += uint64(entry.location.Size)
		}
	}
	maxAge, hasCopied := tailCopyFactor*(n.config.CheckpointBytes+tailBytes), false
	for _, r := range n.awakeReplicas {
		tail := r.listTail()
		if len(tail) > 0 && (n.log.endOffset-tail[0].location.Offset > maxAge || tail[0].location.Offset < n.compaction.erasure.checkpointOffset) {
			hasCopied = r.log.copyEntries(tail) || hasCopied
		}
	}
	if hasCopied {
		n.copyStates()
	}
}

// copyEntries moves tail, a suffix of l.entries, to the end of the shared log. It does nothing if an entry cannot be read.
func (l *replicaLog) copyEntries(tail []indexedEntry) (isCopied bool) {
	records := make([]entryRecord, len(tail))
	for index, entry := range tail {
		var err error
		if records[index], err = readEntryRecord(l.shared, entry.location); err != nil {
			return false
		}
	}
	for index, record := range records {
		record.commit = 0
		tail[index].location = l.writeRecord(record.appendHeader(l.shared.beginRecord(recordEntry, l.shard)), record.data)
	}
	return true
}

// replayedCopy is a run of copied entries of one log, of which the originals have been replayed.
type replayedCopy struct {
	log       *replicaLog
	lastIndex uint64
	locations []wal.Location
}

// addEntry reports whether record is a copy of an entry of log. The copies replace the originals only once
// the last entry has one, so a crash within a run loses no entry.
func (c *replayedCopy) addEntry(log *replicaLog, record *entryRecord, location wal.Location) (isCopy bool) {
	isCopy = record.commit == 0 && record.index > log.base.index && log.hasEntry(record.entryID)
	if !isCopy || c.log != log || c.lastIndex+1 != record.index {
		*c = replayedCopy{}
	}
	if !isCopy {
		return false
	}
	c.log, c.lastIndex, c.locations = log, record.index, append(c.locations, location)
	if record.entryID == log.getLast() {
		for index, copied := range c.locations {
			log.entries[len(log.entries)-len(c.locations)+index].location = copied
		}
	}
	return true
}
