package repodb

import (
	"bytes"
	"cmp"
	"slices"

	"gitfleet/internal/model"
	"gitfleet/internal/support/budget"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/layer"
	"gitfleet/internal/worker/repodb/sqlitefile"
)

// Load returns the layer at snapshot.Seq, or the newest one if the database has not
// reached that. The database must have reached requiredSeq. A version that has been
// pruned gives status.Unavailable, since the caller can retry with a newer one.
// account, which may be nil, is charged for the layer.
func Load(account *budget.Account, dataDirectory string, layerID model.LayerID, requiredSeq uint64) (loaded *layer.Layer, err error) {
	err = withReader(dataDirectory, layerID.Repo, requiredSeq, func(r *reader) error {
		chosen, err := r.chooseVersion(layerID.Seq)
		if err != nil {
			return err
		}
		if loaded, err = r.readLayer(account, chosen); err != nil {
			return err
		}
		if err := account.Charge(int64(countFrameBytes(r.journal))); err != nil {
			return err
		}
		effects, err := r.decodeJournalEffects(layerID.Seq)
		if err != nil {
			return err
		}
		if loaded, err = loaded.Apply(effects); err == nil {
			layer.CopyPacks(loaded.Packs)
		}
		return err
	})
	return loaded, err
}

func (r *reader) readLayer(account *budget.Account, chosen version) (_ *layer.Layer, err error) {
	// A row has at least one name or pack. The estimate refuses most large layers before the scan.
	const minRowBytes = layer.EntryBytes + 32
	if account.IsLimited() && chosen.RowCount*minRowBytes > budget.MaxLayerBytes {
		return nil, budget.ErrOverLimit
	}
	if err := account.Charge(chosen.RowCount * layer.EntryBytes); err != nil {
		return nil, err
	}
	contents := layer.Contents{Summary: chosen.Summary}
	seq := int64(chosen.Summary.Seq)
	if contents.Packs, err = r.readPacks(account, chosen); err != nil {
		return nil, err
	}
	if contents.Refs, err = r.readRefs(account, seq, max(0, int(chosen.RowCount)-len(contents.Packs))); err != nil {
		return nil, err
	}
	if rowCount := int64(len(contents.Packs) + len(contents.Refs)); rowCount != chosen.RowCount {
		return nil, status.Errorf(status.Corrupt, "seq %d has %d rows, expected %d", seq, rowCount, chosen.RowCount)
	}
	return layer.New(&contents), nil
}

func isRowVisible(row *sqlitefile.Row, seq int64) bool {
	return row.ReadInteger(addedSeqColumn) <= seq && seq < row.ReadInteger(retiredSeqColumn)
}

// readPacks returns the packs that are visible in chosen, sorted by ordinal.
func (r *reader) readPacks(account *budget.Account, chosen version) (packs []*layer.Pack, err error) {
	err = r.scanVisiblePacks(chosen, func(row *sqlitefile.Row) error {
		if err := account.Charge(2 * row.GetSize()); err != nil { // Load copies the record.
			return err
		}
		packs = append(packs, new(layer.Pack))
		return r.decodePack(row, packs[len(packs)-1])
	})
	slices.SortFunc(packs, func(a, b *layer.Pack) int { return cmp.Compare(a.Ordinal, b.Ordinal) })
	return packs, err
}

// readRefs returns the entries that are visible at seq, sorted by name.
func (r *reader) readRefs(account *budget.Account, seq int64, expectedCount int) ([]layer.RefEntry, error) {
	entries := make([]layer.RefEntry, 0, expectedCount)
	var entry layer.RefEntry
	// Of the rows of one name, only the last that was added by seq can be visible.
	var lastName []byte
	var lastAddedSeq int64
	skipsRowsBefore := func(next *sqlitefile.Row) bool {
		return bytes.Equal(next.ReadBlob(keyColumn), lastName) && (next.ReadInteger(addedSeqColumn) <= seq || lastAddedSeq > seq)
	}
	err := r.pages.ScanIndex(refsRootPage, skipsRowsBefore, func(row *sqlitefile.Row) error {
		lastName, lastAddedSeq = append(lastName[:0], row.ReadBlob(keyColumn)...), row.ReadInteger(addedSeqColumn)
		if !isRowVisible(row, seq) {
			return nil
		}
		if err := account.Charge(row.GetSize() / 2); err != nil { // The row has the name twice.
			return err
		}
		previousName := entry.Ref.Name
		if err := r.decodeRef(row, &entry); err != nil {
			return err
		}
		if entry.Ref.Name <= previousName {
			return status.Errorf(status.Corrupt, "ref %q follows ref %q at seq %d", entry.Ref.Name, previousName, seq)
		}
		entries = append(entries, entry)
		return nil
	})
	return entries, err
}
