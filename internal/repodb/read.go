package repodb

import (
	"cmp"
	"slices"
	"sync"

	"gitfleet/internal/layer"
	"gitfleet/internal/model"
	"gitfleet/internal/repodb/sqlitefile"
	"gitfleet/internal/status"
)

// Load returns the layer at snapshot.Seq, or the newest one if the database has not
// reached that. The database must have reached requiredSeq. A version that has been
// pruned gives status.Unavailable, since the caller can retry with a newer one.
func Load(dataDirectory string, snapshot model.Snapshot, requiredSeq uint64) (loaded *layer.Layer, err error) {
	err = withReader(dataDirectory, snapshot.Repo, requiredSeq, func(r *reader) error {
		chosen, err := r.chooseVersion(snapshot.Seq)
		if err != nil {
			return err
		}
		if loaded, err = r.readLayer(chosen); err != nil {
			return err
		}
		effects, err := r.decodeJournalEffects(snapshot.Seq)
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

// Layers of at least largeRowCount rows are read one at a time, which bounds the memory
// of the partly read ones.
const largeRowCount = 4096

var largeReadMutex sync.Mutex

func (r *reader) readLayer(chosen version) (_ *layer.Layer, err error) {
	if chosen.RowCount >= largeRowCount {
		largeReadMutex.Lock()
		defer largeReadMutex.Unlock()
	}
	contents := layer.Contents{Summary: chosen.Summary}
	seq := int64(chosen.Summary.Seq)
	if contents.Packs, err = r.readPacks(seq); err != nil {
		return nil, err
	}
	if contents.Refs, err = r.readRefs(seq, max(0, int(chosen.RowCount)-len(contents.Packs))); err != nil {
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

// readPacks returns the packs that are visible at seq, sorted by ordinal.
func (r *reader) readPacks(seq int64) (packs []*layer.Pack, err error) {
	err = r.pages.ScanTable(packsRootPage, func(row *sqlitefile.Row) error {
		if !isRowVisible(row, seq) {
			return nil
		}
		packs = append(packs, new(layer.Pack))
		return r.decodePack(row, packs[len(packs)-1])
	})
	slices.SortFunc(packs, func(a, b *layer.Pack) int { return cmp.Compare(a.Ordinal, b.Ordinal) })
	return packs, err
}

// readRefs returns the entries that are visible at seq, sorted by name.
func (r *reader) readRefs(seq int64, expectedCount int) ([]layer.RefEntry, error) {
	entries := make([]layer.RefEntry, 0, expectedCount)
	var entry layer.RefEntry
	err := r.pages.ScanTable(refsRootPage, func(row *sqlitefile.Row) error {
		if !isRowVisible(row, seq) {
			return nil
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
