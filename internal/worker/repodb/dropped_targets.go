package repodb

import (
	"encoding/binary"
	"math"
	"slices"

	"gitfleet/internal/git/object"
	"gitfleet/internal/model"
	"gitfleet/internal/support/budget"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/repodb/sqlitefile"
)

// A dropped target is the old value of a deleted or forced ref. A collection needs those since its garbage mark, and
// the events are bounded by count and size. So from cluster version 4, table events has a negative row for each such
// object, with the last seq that dropped it and its id. There is at most one row for each stored object.

const droppedSeqSize = 8

func encodeDroppedSeq(seq uint64) []byte { return binary.BigEndian.AppendUint64(nil, seq) }

// insertDroppedTargets records the dropped targets of event.
func (db *database) insertDroppedTargets(event *model.RefEvent) error {
	updates := event.Updates
	for _, push := range event.Attributions {
		for index, update := range updates[:push.UpdateCount] {
			if _, isForced := slices.BinarySearch(push.ForcedIndexes, index); !isForced && !update.New.IsZero() || update.Old.IsZero() {
				continue
			}
			hash := update.Old.Bytes()
			rowID, fields := int64(binary.BigEndian.Uint64(hash))|math.MinInt64, append(encodeDroppedSeq(event.Seq), hash...)
			if _, err := db.executeStatement(`INSERT OR REPLACE INTO events VALUES (?, ?)`, rowID, db.appendChecksum(fields, len(fields))); err != nil {
				return err
			}
		}
		updates = updates[push.UpdateCount:]
	}
	return nil
}

// pruneDroppedTargets deletes the targets that were last dropped before firstSeq.
func (db *database) pruneDroppedTargets(firstSeq uint64) error {
	_, err := db.executeStatement(`DELETE FROM events WHERE seq < 0 AND record < ?`, encodeDroppedSeq(firstSeq))
	return err
}

func (r *reader) scanDroppedTargets(visit func(seq uint64, hash []byte) error) error {
	return r.pages.ScanTableFrom(eventsRootPage, math.MinInt64, func(row *sqlitefile.Row) error {
		if row.ID >= 0 {
			return sqlitefile.ErrStop
		}
		fields, isIntact := r.stripChecksum(row.ReadBlob(seqRecordColumn))
		if size := len(fields) - droppedSeqSize; !isIntact || size != object.SHA1.Size() && size != object.SHA256.Size() {
			return status.Errorf(status.Corrupt, "the dropped target in row %d is invalid", row.ID)
		}
		return visit(binary.BigEndian.Uint64(fields), fields[droppedSeqSize:])
	})
}

// ReadDroppedTargets returns the recorded targets that were dropped after afterSeq, and the seq after which ReadEvents has every event.
func ReadDroppedTargets(account *budget.Account, dataDirectory string, repo model.RepoID, afterSeq uint64) (ids []object.ID, oldestCursor uint64, err error) {
	err = withReader(dataDirectory, repo, afterSeq, func(r *reader) (err error) {
		if oldestCursor, err = r.findOldestCursor(r.getLastSeq()); err != nil {
			return err
		}
		ids = nil
		return r.scanDroppedTargets(func(seq uint64, hash []byte) error {
			if seq <= afterSeq {
				return nil
			}
			ids = append(ids, object.NewID(hash))
			return account.Charge(eventCopyCount * int64(len(hash)))
		})
	})
	return ids, oldestCursor, err
}
