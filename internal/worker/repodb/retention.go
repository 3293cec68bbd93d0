package repodb

import (
	"encoding/binary"
	"slices"

	"gitfleet/internal/housekeeping"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
	"gitfleet/internal/worker/repodb/sqlitefile"
)

// retentionBounds records that a database keeps less than housekeeping's counts of versions and events.
// From cluster version 3 it is the record of row 0 of events. Without that row both are 0.
type retentionBounds struct {
	// The database has every event after oldestCursor, and every version from firstRecentSeq.
	oldestCursor, firstRecentSeq uint64
}

const retentionBoundsSize = 16

// getImpliedBounds returns what housekeeping's counts keep of tables at lastSeq.
func getImpliedBounds(lastSeq uint64) retentionBounds {
	return retentionBounds{housekeeping.GetOldestCursor(lastSeq), housekeeping.Retention{LastSeq: lastSeq}.GetFirstRecentSeq()}
}

func (r *reader) readRetentionBounds() (bounds retentionBounds, err error) {
	err = r.pages.ScanTableFrom(eventsRootPage, 0, func(row *sqlitefile.Row) error {
		if row.ID != 0 {
			return sqlitefile.ErrStop
		}
		fields, isIntact := r.stripChecksum(row.ReadBlob(seqRecordColumn))
		if !isIntact || len(fields) != retentionBoundsSize {
			return status.Errorf(status.Corrupt, "the record of the retention bounds is invalid")
		}
		bounds = retentionBounds{binary.BigEndian.Uint64(fields), binary.BigEndian.Uint64(fields[8:])}
		return sqlitefile.ErrStop
	})
	return bounds, err
}

// findOldestCursor returns the seq after which the database, once it is at latestSeq, has every event.
func (r *reader) findOldestCursor(latestSeq uint64) (uint64, error) {
	bounds, err := r.readRetentionBounds()
	return max(bounds.oldestCursor, housekeeping.GetOldestCursor(latestSeq)), err
}

func getRetention(request *actorapi.CheckpointRequest) housekeeping.Retention {
	return housekeeping.Retention{PinnedSeqs: request.PinnedSeqs, LastSeq: request.FirstSeq + uint64(len(request.Effects)) - 1, Collected: request.Collected}
}

func (r *reader) listVersionSeqs() (seqs []uint64, err error) {
	err = r.pages.ScanTable(versionsRootPage, func(row *sqlitefile.Row) error {
		seqs = append(seqs, uint64(row.ID))
		return nil
	})
	return seqs, err
}

// NeedsPruning reports whether a Checkpoint of request, which has no effects, would remove enough.
func NeedsPruning(dataDirectory string, request *actorapi.CheckpointRequest) (isDue bool, err error) {
	kept := getRetention(request)
	if kept.GetFirstRecentSeq() <= 1 {
		return false, nil
	}
	err = withReader(dataDirectory, request.Repo, kept.LastSeq, func(r *reader) error {
		storedSeqs, err := r.listVersionSeqs()
		isDue = kept.NeedsPruning(storedSeqs)
		return err
	})
	return isDue, err
}

// pruneVersions deletes the versions that kept does not contain and the rows that only they
// could see. The commit then truncates the file, because of auto_vacuum.
func (db *database) pruneVersions(kept housekeeping.Retention) error {
	firstRecentSeq := kept.GetFirstRecentSeq()
	if firstRecentSeq <= 1 {
		return nil
	}
	pinCount, _ := slices.BinarySearch(kept.PinnedSeqs, firstRecentSeq)
	previousSeq := uint64(0)
	for _, seq := range append(kept.PinnedSeqs[:pinCount:pinCount], firstRecentSeq) {
		if seq > previousSeq+1 {
			if _, err := db.executeStatement(`DELETE FROM versions WHERE seq > ? AND seq < ?`, int64(previousSeq), int64(seq)); err != nil {
				return err
			}
		}
		previousSeq = seq
	}
	if err := db.pruneRefs(firstRecentSeq); err != nil {
		return err
	}
	if deletedCount, err := db.executeStatement(`DELETE FROM packs WHERE `+unusedRowCondition, int64(firstRecentSeq)); err != nil || deletedCount == 0 {
		return err
	}
	return db.pruneChunks()
}

// pruneEvents deletes the oldest events, and records the bounds that the counts do not imply.
func (db *database) pruneEvents(update *tableUpdate) error {
	implied := getImpliedBounds(update.kept.LastSeq)
	if err := db.pruneDroppedTargets(update.firstDroppedSeq); err != nil {
		return err
	}
	bounds := update.bounds
	if seq := update.kept.GetFirstRecentSeq(); seq > implied.firstRecentSeq {
		bounds.firstRecentSeq = max(bounds.firstRecentSeq, seq)
	}
	if update.limitsEventBytes {
		seq, err := db.findEventBeforeBytes(max(bounds.oldestCursor, implied.oldestCursor), housekeeping.RetainedEventBytes)
		if err != nil {
			return err
		}
		bounds.oldestCursor = max(bounds.oldestCursor, seq)
	}
	expiredSeq, err := db.findLastExpiredEvent(update, max(bounds.oldestCursor, implied.oldestCursor))
	if err == nil {
		_, err = db.executeStatement(`DELETE FROM events WHERE seq BETWEEN 1 AND ?`, int64(expiredSeq))
	}
	if err == nil && (bounds != update.bounds || update.isRewound) {
		fields := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, bounds.oldestCursor), bounds.firstRecentSeq)
		_, err = db.executeStatement(`INSERT OR REPLACE INTO events VALUES (0, ?)`, db.appendChecksum(fields, retentionBoundsSize))
	}
	return err
}

// findEventBeforeBytes returns the seq of the newest event after afterSeq that is followed by size bytes of events, or 0.
func (db *database) findEventBeforeBytes(afterSeq uint64, size int64) (uint64, error) {
	return db.queryNumber(`SELECT coalesce(max(seq), 0) FROM
		(SELECT seq, sum(size) OVER (ORDER BY seq DESC) - size AS later_size FROM (SELECT seq, length(record) AS size FROM events WHERE seq > ? LIMIT -1))
		WHERE later_size >= ?`, int64(afterSeq), size)
}
