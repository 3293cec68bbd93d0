package repodb

import (
	"bytes"

	"gitfleet/internal/housekeeping"
	"gitfleet/internal/model"
	"gitfleet/internal/worker/actorapi"
)

// tableUpdate is the change that one checkpoint makes to the tables.
type tableUpdate struct {
	repo model.RepoID
	// effects follow version, the newest one of the tables. With isRewound, the tables also hold
	// later versions of a dropped history.
	version   version
	effects   [][]byte
	isRewound bool
	readRows  RowsReader
	// hasChunks and bounds describe the tables before the update, but after a rewind.
	hasChunks, addsRows bool
	bounds              retentionBounds
	// firstCursor is the result of findFirstCursor before the update, and omitsEvents that of shouldOmitEvents.
	firstCursor             uint64
	omitsEvents             bool
	maxSurplusDatabaseBytes int64
	// visible is nil unless many versions are pinned.
	visible *visiblePacks

	kept                           housekeeping.Retention
	limitsEventBytes, needsErasure bool
	// firstDroppedSeq is the first effect whose dropped targets are kept.
	firstDroppedSeq uint64
}

// newTableUpdate returns the update of empty tables. storedBytes is the size of the tables that readStoredState will find.
func newTableUpdate(request *actorapi.CheckpointRequest, readRows RowsReader, storedBytes int64) *tableUpdate {
	u := &tableUpdate{repo: request.Repo, effects: request.Effects, readRows: readRows, addsRows: len(request.RowIndexes) > 0, kept: getRetention(request)}
	u.limitsEventBytes = storedBytes+int64(countFrameBytes(request.Effects)) > housekeeping.RetainedEventBytes
	u.firstDroppedSeq, u.maxSurplusDatabaseBytes = maxSeq, housekeeping.ComputeMaxEventDatabaseBytes(request.SizeBytes)
	if request.GarbageMark != nil {
		u.firstDroppedSeq = request.GarbageMark.Seq
	}
	if len(request.PinnedSeqs) >= minPinsForPackSeqs {
		u.visible = new(visiblePacks)
	}
	return u
}

// readStoredState makes the update start from the tables and the journal of r.
func (u *tableUpdate) readStoredState(r *reader, request *actorapi.CheckpointRequest) (err error) {
	if u.firstCursor, err = r.findFirstCursor(r.getTableSeq()); err == nil {
		u.omitsEvents, err = r.shouldOmitEvents(u.firstCursor)
	}
	if err != nil {
		return err
	}
	// SQLite selects rows by columns that no checksum covers, and the new versions adopt its row counts.
	if err := r.verifyTables(u.repo, u.omitsEvents); err != nil {
		return err
	}
	journal := r.journal
	u.version, u.hasChunks = r.tableVersion, r.hasChunks
	u.isRewound, err = r.hasDroppedEffects(request)
	if u.isRewound && err == nil {
		u.version, journal, err = r.findRewindTarget(request.FirstSeq - 1)
	}
	if u.visible != nil && err == nil {
		u.visible, err = r.listVisiblePacks(u.version)
	}
	if err == nil {
		u.bounds, err = r.readRetentionBounds()
	}
	if seq := u.version.Summary.Seq; seq < r.getTableSeq() {
		u.bounds, u.firstCursor = u.bounds.rewind(r.getTableSeq(), seq), min(u.firstCursor, seq)
	}
	if err == nil && request.Collected.End > 0 {
		var storedSeqs []uint64
		storedSeqs, err = r.listVersionSeqs()
		u.needsErasure = u.kept.NeedsErasure(storedSeqs)
	}
	if err != nil {
		return err
	}
	u.effects = nil
	for _, effect := range journal {
		u.effects = append(u.effects, bytes.Clone(effect))
	}
	storedCount := u.version.Summary.Seq + uint64(len(journal)) - (request.FirstSeq - 1)
	u.effects = append(u.effects, request.Effects[min(storedCount, uint64(len(request.Effects))):]...)
	return nil
}

func (u *tableUpdate) addsChunksTable() bool { return u.addsRows && !u.hasChunks }

// encodeJournal returns the journal of the updated database.
func (u *tableUpdate) encodeJournal() []byte {
	return encodeEmptyJournal(u.repo, u.version.Summary.Seq+uint64(len(u.effects)))
}

func (u *tableUpdate) updateTables(db *database) error {
	if u.addsChunksTable() {
		if err := db.addChunksTable(); err != nil {
			return err
		}
	}
	if _, err := db.executeStatement(`BEGIN`); err != nil {
		return err
	}
	if u.isRewound {
		if err := db.rewindTables(u.version.Summary.Seq); err != nil {
			return err
		}
	}
	if err := db.applyEffects(u); err != nil {
		return err
	}
	if err := db.pruneVersions(u.kept); err != nil {
		return err
	}
	if err := db.pruneEvents(u); err != nil {
		return err
	}
	if _, err := db.executeStatement(`COMMIT`); err != nil || !u.omitsEvents {
		return err
	}
	// The pages of the events were not verified. A damaged one could have made SQLite free a page of another table.
	return db.verifyStructure(true)
}
