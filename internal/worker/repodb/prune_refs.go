package repodb

import (
	"database/sql/driver"
	"errors"
	"io"
)

const (
	// unusedRowCondition selects the rows that were retired by seq ?1 and that no version sees.
	unusedRowCondition = `retired_seq <= ?1 AND NOT EXISTS (SELECT 1 FROM versions WHERE seq >= added_seq AND seq < retired_seq)`
	// pruneBatchRowCount bounds the keys that a DELETE collects in memory.
	pruneBatchRowCount = 2048
)

// pruneRefs deletes the unused rows of refs, one range of keys at a time.
func (db *database) pruneRefs(firstRecentSeq uint64) error {
	const statement = `DELETE FROM refs WHERE ` + unusedRowCondition + ` AND (name, added_seq) >= (?2, ?3)`
	for start := []driver.Value{"", int64(0)}; ; { // Text sorts before every blob.
		end, err := db.findBatchEnd(start)
		if errors.Is(err, io.EOF) {
			_, err = db.executeStatement(statement, int64(firstRecentSeq), start[0], start[1])
			return err
		}
		if err == nil {
			_, err = db.executeStatement(statement+` AND (name, added_seq) < (?4, ?5)`, int64(firstRecentSeq), start[0], start[1], end[0], end[1])
		}
		if err != nil {
			return err
		}
		start = end
	}
}

// findBatchEnd returns the key of refs that is pruneBatchRowCount rows after start, or io.EOF.
func (db *database) findBatchEnd(start []driver.Value) ([]driver.Value, error) {
	rows, err := db.connection.Query(`SELECT name, added_seq FROM refs WHERE (name, added_seq) >= (?, ?) ORDER BY name, added_seq LIMIT 1 OFFSET ?`,
		[]driver.Value{start[0], start[1], int64(pruneBatchRowCount)})
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	end := make([]driver.Value, len(start))
	return end, rows.Next(end)
}
