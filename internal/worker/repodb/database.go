// Package repodb stores one repository's layer, with its history, in a SQLite database.
//
// No stored page of a database file changes. AppendEffects adds effects to a short journal
// after the last page. Checkpoint has SQLite apply them to the tables: of a small file in a copy,
// which it renames into place, and of a large one in appended pages (package pagemap). So readers
// take no locks, nothing needs recovery, and a file can be copied to a peer, from its start, at any
// time. Readers decode the pages directly; no connection outlives a call.
//
// Refs and packs are versioned: a row is visible for added_seq <= seq < retired_seq.
// Every record has a checksum and every version counts its rows, so that damaged,
// missing and misplaced data is reported as status.Corrupt.
package repodb

import (
	"database/sql/driver"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"strconv"

	"github.com/mattn/go-sqlite3"
	"golang.org/x/sys/unix"

	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
	"gitfleet/internal/support/threads"
	"gitfleet/internal/worker/repodb/pagemap"
	"gitfleet/internal/worker/repodb/sqlitefile"
)

const (
	// SchemaVersion is the highest user_version that this release reads.
	SchemaVersion = pagemap.MappedVersion
	// initialSchemaVersion is that of a database without the chunks table.
	initialSchemaVersion = 1
)

// pageSize is small because a typical pack row fills about half of a 4 KiB page.
const pageSize = 2048

// PageSize is the size of a page in every database file.
const PageSize = pageSize

// A visible row has the largest retired_seq, so retiring it never enlarges it.
const schema = `CREATE TABLE versions(seq INTEGER PRIMARY KEY, record);
CREATE TABLE events(seq INTEGER PRIMARY KEY, record);
CREATE TABLE refs(name, added_seq, retired_seq, record, PRIMARY KEY(name, added_seq)) WITHOUT ROWID;
CREATE TABLE packs(ordinal, added_seq, retired_seq, record);`

// The root pages of the tables follow the schema page and the first pointer map, and never move.
const (
	versionsRootPage = 3 + iota
	eventsRootPage
	refsRootPage
	packsRootPage
)

// The columns of refs and packs.
const (
	keyColumn = iota
	addedSeqColumn
	retiredSeqColumn
	recordColumn
)

// seqRecordColumn is the record column of versions and events.
const seqRecordColumn = 1

const temporarySuffix = ".tmp"

// GetShardDirectory returns the directory of a shard's databases.
func GetShardDirectory(dataDirectory string, shard model.ShardID) string {
	return filepath.Join(dataDirectory, "repos", strconv.FormatUint(uint64(shard), 10))
}

// GetIncomingRoot returns the directory of the databases that a replica of shard copies for a snapshot.
func GetIncomingRoot(dataDirectory string, shard model.ShardID) string {
	return filepath.Join(dataDirectory, "repos", "incoming-"+strconv.FormatUint(uint64(shard), 10))
}

// GetSealedDirectory returns the directory that has those databases between their last copy and their installation.
func GetSealedDirectory(dataDirectory string, shard model.ShardID, snapshotIndex uint64) string {
	return filepath.Join(GetIncomingRoot(dataDirectory, shard), strconv.FormatUint(snapshotIndex, 10))
}

// GetPath returns the file of a repository's database.
func GetPath(dataDirectory string, repo model.RepoID) string {
	return filepath.Join(GetShardDirectory(dataDirectory, repo.Shard()), repo.String()+".db")
}

// Remove deletes a repository's database and what an interrupted Checkpoint left, if they exist.
func Remove(dataDirectory string, repo model.RepoID) error {
	threads.BeginBlockingCall()
	defer threads.EndBlockingCall()
	path := GetPath(dataDirectory, repo)
	for _, name := range [...]string{path + temporarySuffix, path} {
		if err := unix.Unlink(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return &os.PathError{Op: "unlink", Path: name, Err: err}
		}
	}
	return nil
}

// database is a connection to the database of one repository. It is not safe for concurrent use.
type database struct {
	checksumSeed
	connection *sqlite3.SQLiteConn
	statements map[string]*sqlite3.SQLiteStmt
	hasChunks  bool
}

// Connection parameters. Cache sizes are in KiB, few of which are used twice.
// A writer owns the pages that it changes, and discards them on failure. It overwrites deleted rows.
const (
	readParameters  = "mode=ro&immutable=1&_mutex=no&_cache_size=-64"
	writeParameters = "nolock=1&_mutex=no&_journal=OFF&_sync=OFF&_locking=EXCLUSIVE&_cache_size=-256&_secure_delete=FAST"
	// copyParameters lacks immutable, with which VACUUM INTO silently keeps the page size.
	copyParameters = "mode=ro&nolock=1&_mutex=no&_cache_size=-256"
)

// withDatabase runs use on a connection to path.
func withDatabase(path, parameters string, repo model.RepoID, hasChunks bool, use func(*database) error) error {
	connection, err := (&sqlite3.SQLiteDriver{}).Open("file:" + (&url.URL{Path: path}).EscapedPath() + "?" + parameters)
	if err != nil {
		return err
	}
	db := &database{checksumSeed: computeChecksumSeed(repo), connection: connection.(*sqlite3.SQLiteConn), hasChunks: hasChunks}
	return errors.Join(use(db), db.close())
}

// withMountedDatabase runs use on a connection to content.
func withMountedDatabase(content pagemap.Content, parameters string, repo model.RepoID, hasChunks bool, use func(*database) error) error {
	return pagemap.Mount(content, func(name, vfsParameter string) error {
		return withDatabase(name, parameters+"&"+vfsParameter, repo, hasChunks, func(db *database) error {
			if _, err := db.executeStatement(`PRAGMA temp_store = MEMORY`); err != nil {
				return err
			}
			return use(db)
		})
	})
}

// classifyError names repo in err, which may be nil, and gives damage the code status.Corrupt.
func classifyError(repo model.RepoID, err error) error {
	switch {
	case err == nil:
		return nil
	case isDamage(err):
		return status.Errorf(status.Corrupt, "database of repository %s is missing or damaged: %v", repo, err)
	default:
		return fmt.Errorf("database of repository %s: %w", repo, err)
	}
}

// isDamage distinguishes a bad file from a shortage of space, memory or descriptors.
func isDamage(err error) bool {
	if errors.Is(err, unix.EBADMSG) || errors.Is(err, unix.EUCLEAN) { // The file system's own checks have failed.
		return true
	}
	if failure, ok := errors.AsType[*fs.PathError](err); ok && (failure.Op == "read" || failure.Op == "open" && errors.Is(err, unix.EIO)) {
		return errors.Is(err, unix.EIO)
	}
	failure, ok := errors.AsType[sqlite3.Error](err)
	if !ok {
		return errors.Is(err, sqlitefile.ErrInvalid) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, errUnreadable)
	}
	switch failure.Code {
	case sqlite3.ErrFull, sqlite3.ErrNomem:
		return false
	case sqlite3.ErrCantOpen:
		return failure.SystemErrno == unix.ENOENT
	case sqlite3.ErrIoErr:
		return failure.ExtendedCode == sqlite3.ErrIoErrRead || failure.ExtendedCode == sqlite3.ErrIoErrShortRead
	default: // The statements are constant, so even a syntax or constraint error comes from the file.
		return true
	}
}

func (db *database) close() error {
	for _, statement := range db.statements {
		_ = statement.Close() // It only repeats the error of the last execution.
	}
	return db.connection.Close()
}

// executeStatement runs one statement and returns the number of changed rows.
func (db *database) executeStatement(text string, arguments ...driver.Value) (int64, error) {
	statement := db.statements[text]
	if statement == nil {
		prepared, err := db.connection.Prepare(text)
		if err != nil {
			return 0, err
		}
		if db.statements == nil {
			db.statements = make(map[string]*sqlite3.SQLiteStmt)
		}
		statement = prepared.(*sqlite3.SQLiteStmt)
		db.statements[text] = statement
	}
	result, err := statement.Exec(arguments)
	if err != nil {
		return 0, err
	}
	return result.RowsAffected()
}

// queryText returns the only column of the first result row.
func (db *database) queryText(query string, arguments ...driver.Value) (string, error) {
	rows, err := db.connection.Query(query, arguments)
	if err != nil {
		return "", err
	}
	defer rows.Close()
	row := make([]driver.Value, 1)
	err = rows.Next(row)
	return fmt.Sprintf("%s", row[0]), err
}

// queryNumber is queryText for an integer that is not negative.
func (db *database) queryNumber(query string, arguments ...driver.Value) (uint64, error) {
	text, err := db.queryText("SELECT CAST(("+query+") AS TEXT)", arguments...)
	if err != nil {
		return 0, err
	}
	return strconv.ParseUint(text, 10, 64)
}
