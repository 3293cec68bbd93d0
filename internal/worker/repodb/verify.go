package repodb

import (
	"cmp"
	"os"
	"slices"

	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/layer"
	"gitfleet/internal/worker/repodb/sqlitefile"
)

// Verify reads the whole database. It fails with status.Corrupt unless that is intact
// and has reached snapshot.Seq. If snapshot.EffectID is set, the database must also retain that version.
func Verify(dataDirectory string, layerID model.LayerID) error {
	return withReader(dataDirectory, layerID.Repo, layerID.Seq, func(r *reader) error { return r.verifyAll(layerID) })
}

func (r *reader) verifyAll(layerID model.LayerID) error {
	if err := r.verifyTables(layerID.Repo, false); err != nil {
		return err
	}
	if err := cmp.Or(r.verifyChunks(), r.verifyJournal(), r.verifyEffectID(layerID)); err != nil {
		return err
	}
	firstCursor, err := r.findFirstCursor(r.getTableSeq())
	if err != nil {
		return err
	}
	return r.readEvents(nil, firstCursor, r.getTableSeq(), func(model.RefEvent) bool { return true })
}

// verifyTables checks everything by which an update of the tables selects rows. With omitsEvents, its cost does not depend on them.
func (r *reader) verifyTables(repo model.RepoID, omitsEvents bool) error {
	// SQLite still reads a file whose write version it does not know.
	const writeVersionOffset, expectedWriteVersion = 18, 1
	var writeVersion [1]byte
	if _, err := r.image.ReadAt(writeVersion[:], writeVersionOffset); err != nil {
		return err
	} else if writeVersion[0] != expectedWriteVersion {
		return status.Errorf(status.Corrupt, "the write version is %d, expected %d", writeVersion[0], expectedWriteVersion)
	}
	if !r.hasEmptyTables { // This process's SQLite has produced those bytes itself, and opening it takes most of the time.
		verifyStructure := func(db *database) error { return db.verifyStructure(omitsEvents) }
		if err := withMountedDatabase(&r.image, readParameters, repo, r.hasChunks, verifyStructure); err != nil {
			return err
		}
	}
	return cmp.Or(r.verifyRows(), r.scanDroppedTargets(func(uint64, []byte) error { return nil }))
}

// verifyStructure checks what only SQLite depends on: the schema, the pointer maps and the free space.
func (db *database) verifyStructure(omitsEvents bool) error {
	expectedSchema, checked := schema, []string{"versions", "refs", "packs"}
	if db.hasChunks {
		expectedSchema, checked = expectedSchema+"\n"+chunksSchema, append(checked, "chunks")
	}
	if !omitsEvents {
		checked = []string{"1"} // The whole database, up to the first error.
	}
	expectedResults := map[string]string{`SELECT group_concat(sql || ';', char(10) ORDER BY rootpage) FROM sqlite_schema`: expectedSchema}
	for _, argument := range checked {
		expectedResults["PRAGMA integrity_check("+argument+")"] = "ok"
	}
	for query, expected := range expectedResults {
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

// verifyRows checks each record against its key, the order of the rows, and the row count of each version.
func (r *reader) verifyRows() error {
	var seqs, rowCounts []int64
	err := r.pages.ScanTable(versionsRootPage, func(row *sqlitefile.Row) error {
		var stored version
		err := r.decodeRecord(row.ReadBlob(seqRecordColumn), &stored)
		if err == nil && row.ID != int64(stored.Summary.Seq) {
			err = status.Errorf(status.Corrupt, "version %d is stored under seq %d", stored.Summary.Seq, row.ID)
		}
		seqs, rowCounts = append(seqs, row.ID), append(rowCounts, stored.RowCount)
		return err
	})
	if err != nil {
		return err
	}
	// countChanges has the number of visible rows of each version, minus that of the version before it.
	countChanges := make([]int64, len(seqs)+1)
	countRow := func(row *sqlitefile.Row) {
		addedSeq, retiredSeq := row.ReadInteger(addedSeqColumn), row.ReadInteger(retiredSeqColumn)
		if 0 < addedSeq && addedSeq < retiredSeq { // Otherwise the row counts as missing.
			start, _ := slices.BinarySearch(seqs, addedSeq)
			end, _ := slices.BinarySearch(seqs, retiredSeq)
			countChanges[start]++
			countChanges[end]--
		}
	}
	if err := cmp.Or(r.verifyPackRows(countRow), r.verifyRefRows(countRow)); err != nil {
		return err
	}
	var rowCount int64
	for index, seq := range seqs {
		if rowCount += countChanges[index]; rowCount != rowCounts[index] {
			return status.Errorf(status.Corrupt, "version %d has %d rows, expected %d", seq, rowCount, rowCounts[index])
		}
	}
	return nil
}

func (r *reader) verifyPackRows(visit func(*sqlitefile.Row)) error {
	var lastAddedSeq int64
	return r.pages.ScanTable(packsRootPage, func(row *sqlitefile.Row) error {
		previousSeq := lastAddedSeq
		if lastAddedSeq = row.ReadInteger(addedSeqColumn); lastAddedSeq < previousSeq {
			return status.Errorf(status.Corrupt, "a pack of seq %d follows one of seq %d", lastAddedSeq, previousSeq)
		}
		visit(row)
		return r.decodePack(row, new(layer.Pack))
	})
}

func (r *reader) verifyRefRows(visit func(*sqlitefile.Row)) error {
	var lastName string
	var lastRetiredSeq int64
	return r.pages.ScanTable(refsRootPage, func(row *sqlitefile.Row) error {
		var entry layer.RefEntry
		if err := r.decodeRef(row, &entry); err != nil {
			return err
		}
		name, addedSeq := entry.Ref.Name, row.ReadInteger(addedSeqColumn)
		if name < lastName || name == lastName && addedSeq < lastRetiredSeq {
			return status.Errorf(status.Corrupt, "ref %q with added_seq %d follows ref %q with retired_seq %d", name, addedSeq, lastName, lastRetiredSeq)
		}
		lastName, lastRetiredSeq = name, row.ReadInteger(retiredSeqColumn)
		visit(row)
		return nil
	})
}

// CheckVersions fails unless the database has snapshot and each of pinnedSeqs that it has reached.
// A missing pinned version gives status.Corrupt. It reads no refs or packs.
func CheckVersions(dataDirectory string, layerID model.LayerID, pinnedSeqs []uint64) error {
	return withReader(dataDirectory, layerID.Repo, layerID.Seq, func(r *reader) error {
		storedSeqs, err := r.listVersionSeqs()
		if err != nil {
			return err
		}
		for _, seq := range pinnedSeqs {
			if _, isStored := slices.BinarySearch(storedSeqs, seq); !isStored && 0 < seq && seq < r.getTableSeq() {
				return status.Errorf(status.Corrupt, "the pinned seq %d is missing", seq)
			}
		}
		return r.verifyEffectID(layerID)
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

func (r *reader) verifyEffectID(layerID model.LayerID) error {
	if layerID.EffectID == 0 {
		return nil
	}
	id, err := r.findEffectID(layerID.Seq)
	if err == nil && id != layerID.EffectID {
		return status.Errorf(status.Corrupt, "seq %d has effect id %x, expected %x", layerID.Seq, id, layerID.EffectID)
	}
	return err
}

// CheckStoredSeq fails unless the database has reached snapshot.Seq. It usually reads only the header and the end of the file.
func CheckStoredSeq(dataDirectory string, layerID model.LayerID) error {
	if seq, isValid := readTrailerSeq(dataDirectory, layerID.Repo); isValid && seq >= layerID.Seq {
		return nil
	}
	return withReader(dataDirectory, layerID.Repo, layerID.Seq, func(*reader) error { return nil })
}

// IsAhead reports whether the database has an effect after snapshot.Seq.
func IsAhead(dataDirectory string, layerID model.LayerID) bool {
	if seq, isValid := readTrailerSeq(dataDirectory, layerID.Repo); isValid {
		return seq > layerID.Seq
	}
	return CheckStoredSeq(dataDirectory, model.LayerID{Repo: layerID.Repo, Seq: layerID.Seq + 1}) == nil
}

func readTrailerSeq(dataDirectory string, repo model.RepoID) (seq uint64, isValid bool) {
	file, err := openFile(GetPath(dataDirectory, repo), os.O_RDONLY)
	if err != nil {
		return 0, false
	}
	defer file.Close()
	last, isValid := readLastTrailer(file, readHeader(file), repo)
	return last.seq, isValid
}
