package repodb

import (
	"cmp"
	"database/sql/driver"
	"fmt"
	"io"
	"slices"
	"sync"

	"gitfleet/internal/layer"
	"gitfleet/internal/model"
	"gitfleet/internal/status"
)

// Load returns the layer at snapshot.Seq, or the newest one if the database has not
// reached that. The database must have reached requiredSeq. A version that has been
// pruned gives status.Unavailable, since the caller can retry with a newer one.
func Load(dataDirectory string, snapshot model.Snapshot, requiredSeq uint64) (loaded *layer.Layer, err error) {
	err = withDatabase(GetPath(dataDirectory, snapshot.Repo), readParameters, snapshot.Repo, func(db *database) error {
		chosen, err := db.getLatestVersion(requiredSeq)
		if err == nil && chosen.Summary.Seq > snapshot.Seq {
			if chosen, err = db.findVersion(snapshot.Seq); err == nil && chosen.Summary.Seq != snapshot.Seq {
				err = status.Errorf(status.Unavailable, "seq %d is neither recent nor pinned", snapshot.Seq)
			}
		}
		if err == nil {
			loaded, err = db.readLayer(chosen)
		}
		return err
	})
	return loaded, err
}

// Layers of at least largeRowCount rows are read one at a time, which bounds the memory
// of the partly read ones.
const largeRowCount = 4096

var largeReadMutex sync.Mutex

func (db *database) readLayer(chosen version) (*layer.Layer, error) {
	if chosen.RowCount >= largeRowCount {
		largeReadMutex.Lock()
		defer largeReadMutex.Unlock()
	}
	contents := layer.Contents{Summary: chosen.Summary}
	seq := int64(chosen.Summary.Seq)
	err := db.queryRows(`SELECT record, ordinal FROM packs WHERE added_seq <= ?1 AND ?1 < retired_seq`, 2, func(row []driver.Value) error {
		pack := new(layer.Pack)
		contents.Packs = append(contents.Packs, pack)
		return db.decodePack(row, pack)
	}, seq)
	if err != nil {
		return nil, err
	}
	slices.SortFunc(contents.Packs, func(a, b *layer.Pack) int { return cmp.Compare(a.Ordinal, b.Ordinal) })

	contents.Refs = make([]layer.RefEntry, 0, max(0, int(chosen.RowCount)-len(contents.Packs)))
	var entry layer.RefEntry
	err = db.queryRows(`SELECT record, name FROM refs WHERE added_seq <= ?1 AND ?1 < retired_seq ORDER BY name`, 2, func(row []driver.Value) error {
		previousName := entry.Ref.Name
		if err := db.decodeRef(row, &entry); err != nil {
			return err
		}
		if entry.Ref.Name <= previousName {
			return status.Errorf(status.Corrupt, "ref %q follows ref %q at seq %d", entry.Ref.Name, previousName, seq)
		}
		contents.Refs = append(contents.Refs, entry)
		return nil
	}, seq)
	if err != nil {
		return nil, err
	}
	if rowCount := int64(len(contents.Packs) + len(contents.Refs)); rowCount != chosen.RowCount {
		return nil, status.Errorf(status.Corrupt, "seq %d has %d rows, expected %d", seq, rowCount, chosen.RowCount)
	}
	return layer.New(&contents), nil
}

// decodePack decodes a row that starts with the columns record and ordinal. It checks
// the key too, because a checkpoint would have failed to retire a row with a damaged key.
func (db *database) decodePack(row []driver.Value, pack *layer.Pack) error {
	err := db.decodeRecord(row[0], pack)
	if err == nil && row[1] != pack.Ordinal {
		err = status.Errorf(status.Corrupt, "pack %d is stored under ordinal %v", pack.Ordinal, row[1])
	}
	return err
}

// decodeRef is like decodePack for the columns record and name.
func (db *database) decodeRef(row []driver.Value, entry *layer.RefEntry) error {
	err := db.decodeRecord(row[0], entry)
	if name, _ := row[1].([]byte); err == nil && string(name) != entry.Ref.Name {
		err = status.Errorf(status.Corrupt, "ref %q is stored under name %.200q", entry.Ref.Name, name)
	}
	return err
}

// ReadEvents calls visit with the event of each effect in (afterSeq, untilSeq], in order,
// until visit returns false. An effect without ref updates has an empty event.
func ReadEvents(dataDirectory string, repo model.RepoID, afterSeq, untilSeq uint64, visit func(model.RefEvent) bool) error {
	return withDatabase(GetPath(dataDirectory, repo), readParameters, repo, func(db *database) error {
		latest, err := db.getLatestVersion(untilSeq)
		if err != nil {
			return err
		}
		if oldestCursor := getOldestCursor(latest.Summary.Seq); afterSeq < oldestCursor {
			return status.Errorf(status.Invalid, "cursor %d has expired: the oldest retained cursor is %d; list the refs and follow events without a cursor",
				afterSeq, oldestCursor)
		}
		return db.readEvents(afterSeq, untilSeq, visit)
	})
}

func (db *database) readEvents(afterSeq, untilSeq uint64, visit func(model.RefEvent) bool) error {
	err := db.queryRows(`SELECT record FROM events WHERE seq > ? AND seq <= ? ORDER BY seq`, 1, func(row []driver.Value) error {
		var event model.RefEvent
		if err := db.decodeRecord(row[0], &event); err != nil {
			return err
		}
		if event.Seq != afterSeq+1 {
			return io.EOF
		}
		if afterSeq++; !visit(event) {
			untilSeq = afterSeq
			return io.EOF
		}
		return nil
	}, int64(afterSeq), int64(untilSeq))
	if err == nil && afterSeq < untilSeq {
		err = status.Errorf(status.Corrupt, "the event of seq %d is missing", afterSeq+1)
	}
	return err
}

// Verify reads the whole database. It fails with status.Corrupt unless that is intact
// and has reached snapshot.Seq.
func Verify(dataDirectory string, snapshot model.Snapshot) error {
	return withDatabase(GetPath(dataDirectory, snapshot.Repo), readParameters, snapshot.Repo, func(db *database) error {
		latest, err := db.getLatestVersion(snapshot.Seq)
		if err != nil {
			return err
		}
		for _, verify := range []func() error{db.verifySchema, db.verifyStructure, db.verifyRows} {
			if err := verify(); err != nil {
				return err
			}
		}
		return db.readEvents(getOldestCursor(latest.Summary.Seq), latest.Summary.Seq, func(model.RefEvent) bool { return true })
	})
}

func (db *database) verifyStructure() error {
	return db.queryRows(`PRAGMA integrity_check(1)`, 1, func(row []driver.Value) error {
		if report := fmt.Sprintf("%s", row[0]); report != "ok" {
			return status.Errorf(status.Corrupt, "integrity check: %s", report)
		}
		return nil
	})
}

// verifyRows checks each record against its key, and the row count of each version.
func (db *database) verifyRows() error {
	var addedSeqs, retiredSeqs []int64
	addLifetime := func(row []driver.Value) {
		addedSeq, _ := row[2].(int64)
		retiredSeq, _ := row[3].(int64)
		if 0 < addedSeq && addedSeq < retiredSeq { // Otherwise the row counts as missing.
			addedSeqs, retiredSeqs = append(addedSeqs, addedSeq), append(retiredSeqs, retiredSeq)
		}
	}
	packsErr := db.queryRows(`SELECT record, ordinal, added_seq, retired_seq FROM packs`, 4, func(row []driver.Value) error {
		addLifetime(row)
		return db.decodePack(row, new(layer.Pack))
	})
	refsErr := db.queryRows(`SELECT record, name, added_seq, retired_seq FROM refs`, 4, func(row []driver.Value) error {
		addLifetime(row)
		return db.decodeRef(row, new(layer.RefEntry))
	})
	if err := cmp.Or(packsErr, refsErr); err != nil {
		return err
	}
	slices.Sort(addedSeqs)
	slices.Sort(retiredSeqs)
	return db.queryRows(`SELECT record, seq FROM versions`, 2, func(row []driver.Value) error {
		var stored version
		if err := db.decodeRecord(row[0], &stored); err != nil {
			return err
		}
		seq := int64(stored.Summary.Seq)
		addedCount, _ := slices.BinarySearch(addedSeqs, seq+1)
		retiredCount, _ := slices.BinarySearch(retiredSeqs, seq+1)
		if row[1] != seq || int64(addedCount-retiredCount) != stored.RowCount {
			return status.Errorf(status.Corrupt, "version %v has %d rows, expected seq %d with %d rows",
				row[1], addedCount-retiredCount, seq, stored.RowCount)
		}
		return nil
	})
}
