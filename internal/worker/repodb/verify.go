package repodb

import (
	"cmp"
	"slices"

	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/layer"
	"gitfleet/internal/worker/repodb/sqlitefile"
)

// Verify reads the whole database. It fails with status.Corrupt unless that is intact
// and has reached snapshot.Seq. If snapshot.EffectID is set, the database must also retain that version.
func Verify(dataDirectory string, snapshot model.Snapshot) error {
	return withReader(dataDirectory, snapshot.Repo, snapshot.Seq, func(r *reader) error {
		if err := withMountedDatabase(&r.image, readParameters, snapshot.Repo, r.hasChunks, (*database).verifyStructure); err != nil {
			return err
		}
		if err := cmp.Or(r.verifyRows(), r.verifyChunks(), r.verifyJournal(), r.verifyEffectID(snapshot)); err != nil {
			return err
		}
		oldestCursor, err := r.findOldestCursor(r.getTableSeq())
		if err != nil {
			return err
		}
		return r.readEvents(nil, oldestCursor, r.getTableSeq(), func(model.RefEvent) bool { return true })
	})
}

// verifyStructure checks what only SQLite depends on: the schema, the pointer maps and the free space.
func (db *database) verifyStructure() error {
	expectedSchema := schema
	if db.hasChunks {
		expectedSchema += "\n" + chunksSchema
	}
	for query, expected := range map[string]string{
		`PRAGMA integrity_check(1)`: "ok",
		`SELECT group_concat(sql || ';', char(10) ORDER BY rootpage) FROM sqlite_schema`: expectedSchema,
	} {
		result, err := db.queryText(query)
		if err != nil {
			return err
		}
		if result != expected {
			return status.Errorf(status.Corrupt, "%s returned %q, expected %q", query, result, expected)
		}
	}
	return nil
}

// verifyRows checks each record against its key, and the row count of each version.
func (r *reader) verifyRows() error {
	var addedSeqs, retiredSeqs []int64
	addLifetime := func(row *sqlitefile.Row) {
		addedSeq, retiredSeq := row.ReadInteger(addedSeqColumn), row.ReadInteger(retiredSeqColumn)
		if 0 < addedSeq && addedSeq < retiredSeq { // Otherwise the row counts as missing.
			addedSeqs, retiredSeqs = append(addedSeqs, addedSeq), append(retiredSeqs, retiredSeq)
		}
	}
	var lastAddedSeq int64
	packsErr := r.pages.ScanTable(packsRootPage, func(row *sqlitefile.Row) error {
		previousSeq := lastAddedSeq
		if lastAddedSeq = row.ReadInteger(addedSeqColumn); lastAddedSeq < previousSeq {
			return status.Errorf(status.Corrupt, "a pack of seq %d follows one of seq %d", lastAddedSeq, previousSeq)
		}
		addLifetime(row)
		return r.decodePack(row, new(layer.Pack))
	})
	refsErr := r.pages.ScanTable(refsRootPage, func(row *sqlitefile.Row) error {
		addLifetime(row)
		return r.decodeRef(row, new(layer.RefEntry))
	})
	if err := cmp.Or(packsErr, refsErr); err != nil {
		return err
	}
	slices.Sort(addedSeqs)
	slices.Sort(retiredSeqs)
	return r.pages.ScanTable(versionsRootPage, func(row *sqlitefile.Row) error {
		var stored version
		if err := r.decodeRecord(row.ReadBlob(seqRecordColumn), &stored); err != nil {
			return err
		}
		seq := int64(stored.Summary.Seq)
		addedCount, _ := slices.BinarySearch(addedSeqs, seq+1)
		retiredCount, _ := slices.BinarySearch(retiredSeqs, seq+1)
		if row.ID != seq || int64(addedCount-retiredCount) != stored.RowCount {
			return status.Errorf(status.Corrupt, "version %d has %d rows, expected seq %d with %d rows",
				row.ID, addedCount-retiredCount, seq, stored.RowCount)
		}
		return nil
	})
}

// verifyJournal checks that the journal continues the history of the tables.
func (r *reader) verifyJournal() error {
	effects, err := r.decodeJournalEffects(maxSeq)
	summary := r.tableVersion.Summary
	for index := 0; err == nil && index < len(effects); index++ {
		summary, err = summary.Advance(&effects[index])
	}
	return err
}

func (r *reader) verifyEffectID(snapshot model.Snapshot) error {
	if snapshot.EffectID == 0 {
		return nil
	}
	id, err := r.findEffectID(snapshot.Seq)
	if err == nil && id != snapshot.EffectID {
		return status.Errorf(status.Corrupt, "seq %d has effect id %x, expected %x", snapshot.Seq, id, snapshot.EffectID)
	}
	return err
}
