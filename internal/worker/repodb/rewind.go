package repodb

import (
	"slices"

	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
	"gitfleet/internal/worker/layer"
)

// A database may be ahead of its replica's log, for example after an interrupted snapshot. A forced
// recovery can then give the later sequence numbers to other effects.

// findEffectID returns the id of the effect at seq, which the database has reached. It fails with
// status.Unavailable if that version has been pruned.
func (r *reader) findEffectID(seq uint64) (uint64, error) {
	if seq <= r.getTableSeq() {
		stored, err := r.chooseVersion(seq)
		return stored.Summary.EffectID, err
	}
	var effect layer.Effect
	err := layer.Decode(r.journal[seq-r.getTableSeq()-1], &effect)
	return effect.ID, err
}

// hasDroppedEffects reports whether the database has other effects than request at the same sequence numbers.
func (r *reader) hasDroppedEffects(request *actorapi.CheckpointRequest) (bool, error) {
	seq := min(r.getLastSeq(), request.FirstSeq-1+uint64(len(request.Effects)))
	if seq < request.FirstSeq {
		return false, nil
	}
	var expected layer.Effect
	if err := layer.Decode(request.Effects[seq-request.FirstSeq], &expected); err != nil {
		return false, err
	}
	storedID, err := r.findEffectID(seq)
	if status.GetCode(err) == status.Unavailable { // A copy of a peer's database can be that far ahead.
		return r.hasOtherEvent(expected.GetEvent(seq))
	}
	return expected.ID != storedID, err
}

// hasOtherEvent reports whether the event at expected.Seq is retained and differs from expected.
func (r *reader) hasOtherEvent(expected model.RefEvent) (isDifferent bool, err error) {
	if oldestCursor, err := r.findOldestCursor(r.getTableSeq()); err != nil || expected.Seq <= oldestCursor {
		return false, err
	}
	err = r.readEvents(nil, expected.Seq-1, expected.Seq, func(stored model.RefEvent) bool {
		isDifferent = stored.Time != expected.Time || !slices.Equal(stored.Updates, expected.Updates)
		return false
	})
	return isDifferent, err
}

// findRewindTarget returns the version of the tables and the part of the journal that end at seq.
func (r *reader) findRewindTarget(seq uint64) (target version, journal [][]byte, err error) {
	if seq >= r.getTableSeq() {
		return r.tableVersion, r.journal[:seq-r.getTableSeq()], nil
	}
	if seq > 0 {
		target, err = r.chooseVersion(seq)
	}
	if err != nil {
		return version{}, nil, status.Errorf(status.Corrupt, "the effects after seq %d belong to a dropped history, and that version is pruned", seq)
	}
	return target, nil, nil
}

// rewind returns the bounds of tables at tableSeq after their rewind to seq. The counts no longer imply what they had pruned.
func (b retentionBounds) rewind(tableSeq, seq uint64) retentionBounds {
	implied := getImpliedBounds(tableSeq)
	if implied.firstRecentSeq <= 1 { // No version was pruned by count.
		implied.firstRecentSeq = 0
	}
	return retentionBounds{min(max(b.oldestCursor, implied.oldestCursor), seq), min(max(b.firstRecentSeq, implied.firstRecentSeq), seq)}
}

// rewindTables removes whatever the versions after seq have changed.
func (db *database) rewindTables(seq uint64) error {
	for _, text := range [...]string{
		`DELETE FROM versions WHERE seq > ?`,
		`DELETE FROM events WHERE seq > ?`,
		`DELETE FROM refs WHERE added_seq > ?`,
		`DELETE FROM packs WHERE added_seq > ?`,
		`UPDATE refs SET retired_seq = 0x7fffffffffffffff WHERE retired_seq > ?`, // The constant is maxSeq.
		`UPDATE packs SET retired_seq = 0x7fffffffffffffff WHERE retired_seq > ?`,
	} {
		if _, err := db.executeStatement(text, int64(seq)); err != nil {
			return err
		}
	}
	return db.pruneChunks()
}
