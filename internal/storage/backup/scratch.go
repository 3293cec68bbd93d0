package backup

import (
	"bytes"
	"cmp"
	"errors"
	"os"
	"strings"

	"github.com/cockroachdb/pebble/v2"
)

// scratchDatabase is a sorted map in a temporary directory.
type scratchDatabase struct {
	database  *pebble.DB
	directory string
}

// quietLogger drops the informational messages of Pebble.
type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

func openScratchDatabase() (*scratchDatabase, error) {
	directory, err := os.MkdirTemp("", "gitfleet-backup-")
	if err != nil {
		return nil, err
	}
	logger := quietLogger{pebble.DefaultLogger}
	database, err := pebble.Open(directory, &pebble.Options{
		DisableWAL: true, MemTableSize: 32 << 20, CacheSize: 128 << 20, Logger: logger,
		// On a full disk, Pebble would repeat a flush for ever.
		EventListener: &pebble.EventListener{BackgroundError: func(err error) { logger.Fatalf("write the temporary database %s: %v", directory, err) }},
	})
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(directory))
	}
	return &scratchDatabase{database: database, directory: directory}, nil
}

func (d *scratchDatabase) remove() {
	d.database.Close()
	os.RemoveAll(d.directory)
}

// scratchTable holds the keys of a database that start with prefix. It is safe for concurrent use.
type scratchTable struct {
	database *pebble.DB
	prefix   string
}

func (d *scratchDatabase) getTable(prefix string) scratchTable {
	return scratchTable{d.database, prefix}
}

// selectPrefix returns the part of t whose keys start with prefix, and has those keys without it.
func (t scratchTable) selectPrefix(prefix string) scratchTable {
	return scratchTable{t.database, t.prefix + prefix}
}

func (t scratchTable) putValue(key string, value []byte) error {
	return t.database.Set([]byte(t.prefix+key), value, pebble.NoSync)
}

// getValue returns nil only for an absent key.
func (t scratchTable) getValue(key string) ([]byte, error) {
	value, closer, err := t.database.Get([]byte(t.prefix + key))
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer closer.Close()
	return append([]byte{}, value...), nil
}

// newIterator relies on no key continuing with 17 bytes of 0xff, which is more than a repository id.
func (t scratchTable) newIterator() (*pebble.Iterator, error) {
	return t.database.NewIter(&pebble.IterOptions{LowerBound: []byte(t.prefix), UpperBound: []byte(t.prefix + strings.Repeat("\xff", 17))})
}

// visitEntries calls visit, in order, with the entries that exist when it starts.
func (t scratchTable) visitEntries(visit func(tableEntry) error) error {
	iterator, err := t.newIterator()
	if err != nil {
		return err
	}
	for iterator.First(); iterator.Valid() && err == nil; iterator.Next() {
		err = visit(tableEntry{Key: string(iterator.Key()[len(t.prefix):]), Value: bytes.Clone(iterator.Value())})
	}
	return cmp.Or(err, iterator.Close())
}

// listNeighbors returns the values of the last key before key and of the first one from key, where those exist.
func (t scratchTable) listNeighbors(key string) (values [][]byte, err error) {
	iterator, err := t.newIterator()
	if err != nil {
		return nil, err
	}
	for _, seek := range []func([]byte) bool{iterator.SeekLT, iterator.SeekGE} {
		if seek([]byte(t.prefix + key)) {
			values = append(values, bytes.Clone(iterator.Value()))
		}
	}
	return values, iterator.Close()
}
