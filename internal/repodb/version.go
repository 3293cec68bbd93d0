package repodb

import (
	"database/sql/driver"
	"math"

	"gitfleet/internal/layer"
	"gitfleet/internal/status"
)

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:tuple version

// maxSeq is larger than every sequence number, and the retired_seq of a visible row.
const maxSeq = math.MaxInt64

// version is the record of a sequence number that the database can serve.
type version struct {
	Summary layer.Summary
	// RowCount is the number of refs and packs rows that are visible at Summary.Seq.
	RowCount int64
}

// findVersion returns the newest version at or before seq, or the empty version.
func (db *database) findVersion(seq uint64) (found version, err error) {
	err = db.queryRows(`SELECT record FROM versions WHERE seq <= ? ORDER BY seq DESC LIMIT 1`, 1,
		func(row []driver.Value) error { return db.decodeRecord(row[0], &found) }, int64(seq))
	return found, err
}

// getLatestVersion fails with status.Corrupt if the database has not reached requiredSeq.
func (db *database) getLatestVersion(requiredSeq uint64) (version, error) {
	latest, err := db.findVersion(maxSeq)
	if err == nil && latest.Summary.Seq < requiredSeq {
		err = status.Errorf(status.Corrupt, "the stored seq %d is before the required seq %d", latest.Summary.Seq, requiredSeq)
	}
	return latest, err
}

// verifySchema keeps a database of another schema from being extended or sent to a peer.
func (db *database) verifySchema() error {
	return db.queryRows(`PRAGMA user_version`, 1, func(row []driver.Value) error {
		if row[0] != int64(SchemaVersion) {
			return status.Errorf(status.Corrupt, "schema version is %v, expected %d", row[0], SchemaVersion)
		}
		return nil
	})
}
