// Package catalogdb stores the catalog checkpoints of a node's shards in one Pebble database.
package catalogdb

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	directoryName = "catalog"
	// importDirectorySuffix names the directory of unfinished imports, which Open removes.
	importDirectorySuffix = ".imports"
	// damageMarkerName is the file that makes the next start set a damaged database aside.
	damageMarkerName = "DAMAGED"
	blockCacheBytes  = 64 << 20
	memTableBytes    = 4 << 20
)

// DB is a node's catalog database.
type DB struct {
	directory  string
	fileSystem *retryingFS
	pebble     *pebble.DB
	shardList  shardList
}

// Open opens the catalog database in dataDirectory. A damaged one is set aside and replaced
// by an empty one, so that each replica recovers from its peers.
func Open(dataDirectory string) (*DB, error) { return openWithFileSystem(dataDirectory, vfs.Default) }

func openWithFileSystem(dataDirectory string, fileSystem vfs.FS) (*DB, error) {
	db := &DB{directory: filepath.Join(dataDirectory, directoryName), fileSystem: &retryingFS{FS: blockingFS{fileSystem}}}
	defer db.fileSystem.isEnabled.Store(true)
	if err := os.RemoveAll(db.directory + importDirectorySuffix); err != nil {
		return nil, err
	}
	damage := errors.New("an earlier process read a corrupt block")
	if _, err := os.Stat(filepath.Join(db.directory, damageMarkerName)); err != nil {
		if damage = db.openPebble(); damage == nil || !isDamage(damage) {
			return db, damage
		}
	}
	quarantine := db.directory + ".damaged"
	slog.Error("the catalog is damaged; recovering it from the other replicas", "moved_to", quarantine, "error", damage)
	if err := errors.Join(os.RemoveAll(quarantine), os.Rename(db.directory, quarantine)); err != nil {
		return nil, fmt.Errorf("set the damaged catalog aside: %w", err)
	}
	return db, db.openPebble()
}

// isDamage reports whether err blames the files. Pebble gives a truncated table no error type.
func isDamage(err error) bool {
	return pebble.IsCorruptionError(err) || errors.Is(err, os.ErrNotExist) || strings.Contains(err.Error(), "object size mismatch")
}

func (db *DB) openPebble() (err error) {
	options := &pebble.Options{
		// The default wraps it in a check for slow disks, whose goroutine outlives a failed Open.
		FS:                 db.fileSystem,
		FormatMajorVersion: pebble.FormatWALSyncChunks,
		CacheSize:          blockCacheBytes,
		MemTableSize:       memTableBytes,
		Logger:             logger{},
		EventListener: &pebble.EventListener{DataCorruption: func(info pebble.DataCorruptionInfo) {
			markError := os.WriteFile(filepath.Join(db.directory, damageMarkerName), nil, 0o600)
			logger{}.Fatalf("the catalog is damaged; restart the node to recover it from the other replicas: %v", errors.Join(info.Details, markError))
		}},
	}
	observeBackgroundJobs(options.EventListener)
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	// The default scheduler wakes an idle process every 100 ms to notice changes of the compaction
	// concurrency, which is constant here.
	options.Experimental.CompactionScheduler = pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()
	if db.pebble, err = pebble.Open(db.directory, options); err != nil {
		return fmt.Errorf("open the catalog in %s: %w", db.directory, err)
	}
	db.shardList.invalidate() // It may describe a damaged database that was set aside.
	if err := db.checkContinuity(); err != nil {
		return errors.Join(err, db.Close())
	}
	return nil
}

// Close closes the database. No Shard may be in use.
func (db *DB) Close() error { return db.pebble.Close() }

type logger struct{}

func (logger) Infof(format string, arguments ...any) { slog.Debug(fmt.Sprintf(format, arguments...)) }

func (logger) Errorf(format string, arguments ...any) { slog.Error(fmt.Sprintf(format, arguments...)) }

// fatalOutputTimeout bounds the wait of Fatalf for a blocked standard error.
const fatalOutputTimeout = 5 * time.Second

// Fatalf repeats the message on standard error, because a log line may still be queued at the exit.
func (logger) Fatalf(format string, arguments ...any) {
	message := fmt.Sprintf(format, arguments...)
	slog.Error(message)
	time.AfterFunc(fatalOutputTimeout, func() { os.Exit(1) })
	fmt.Fprintln(os.Stderr, "gitfleet:", message)
	os.Exit(1)
}
