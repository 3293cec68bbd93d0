package catalogdb

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// unlockedFS omits Pebble's lock, whose file it would create or truncate.
type unlockedFS struct{ vfs.FS }

func (unlockedFS) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

// OpenReadOnly opens the catalog database of a stopped node, and changes no file. The caller locks dataDirectory.
// It reads every row first and fails for any damage, because a later read error would end the process.
func OpenReadOnly(dataDirectory string) (db *DB, err error) {
	db = &DB{directory: filepath.Join(dataDirectory, directoryName)}
	db.pebble, err = pebble.Open(db.directory, &pebble.Options{
		FS: unlockedFS{vfs.Default}, ReadOnly: true, CacheSize: blockCacheBytes, Logger: logger{},
		EventListener: &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}}, // The read fails too.
	})
	if err != nil {
		return nil, fmt.Errorf("open the catalog in %s: %w", db.directory, err)
	}
	if err = db.readAllRows(); err == nil {
		err = db.checkContinuity()
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("read the catalog in %s: %w", db.directory, err), db.Close())
	}
	return db, nil
}

func (db *DB) readAllRows() error {
	rows, err := db.pebble.NewIter(nil)
	if err != nil {
		return err
	}
	for valid := rows.First(); valid && err == nil; valid = rows.Next() {
		_, err = rows.ValueAndErr()
	}
	return errors.Join(err, rows.Close())
}
