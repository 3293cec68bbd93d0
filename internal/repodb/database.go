// Package repodb stores one repository's layer, with its history, in a SQLite database.
//
// A database file is immutable: Checkpoint writes a copy and renames it into place. So
// readers take no locks, there is no journal to recover, and a file can be copied to a
// peer at any time. No connection outlives a call.
//
// Refs and packs are versioned: a row is visible for added_seq <= seq < retired_seq.
// Every record has a checksum and every version counts its rows, so that damaged,
// missing and misplaced data is reported as status.Corrupt.
package repodb

import (
	"database/sql/driver"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"strconv"

	"github.com/mattn/go-sqlite3"
	"github.com/tinylib/msgp/msgp"
	"golang.org/x/sys/unix"

	"gitfleet/internal/layer"
	"gitfleet/internal/model"
	"gitfleet/internal/status"
)

// SchemaVersion is the user_version of a database.
const SchemaVersion = 1

// A visible row has the largest retired_seq, so retiring it never enlarges it.
const schema = `
PRAGMA auto_vacuum = FULL;
CREATE TABLE versions(seq INTEGER PRIMARY KEY, record);
CREATE TABLE events(seq INTEGER PRIMARY KEY, record);
CREATE TABLE refs(name, added_seq, retired_seq, record, PRIMARY KEY(name, added_seq)) WITHOUT ROWID;
CREATE TABLE packs(ordinal, added_seq, retired_seq, record);
`

const temporarySuffix = ".tmp"

// GetShardDirectory returns the directory of a shard's databases.
func GetShardDirectory(dataDirectory string, shard model.ShardID) string {
	return filepath.Join(dataDirectory, "repos", strconv.FormatUint(uint64(shard), 10))
}

// GetPath returns the file of a repository's database.
func GetPath(dataDirectory string, repo model.RepoID) string {
	return filepath.Join(GetShardDirectory(dataDirectory, repo.Shard()), repo.String()+".db")
}

// Remove deletes a repository's database and what an interrupted Checkpoint left, if they exist.
func Remove(dataDirectory string, repo model.RepoID) error {
	path := GetPath(dataDirectory, repo)
	for _, name := range [...]string{path + temporarySuffix, path} {
		if err := unix.Unlink(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return &os.PathError{Op: "unlink", Path: name, Err: err}
		}
	}
	return nil
}

// Prefetch starts reading a database into the page cache, if it exists. The node calls it
// before a worker reads the file: a page counts against the cgroup that read it first, and
// a worker's cgroup has room for very few.
func Prefetch(dataDirectory string, repo model.RepoID) {
	if descriptor, err := unix.Open(GetPath(dataDirectory, repo), unix.O_RDONLY|unix.O_CLOEXEC, 0); err == nil {
		_ = unix.Fadvise(descriptor, 0, 0, unix.FADV_WILLNEED)
		_ = unix.Close(descriptor)
	}
}

// database is a connection to the database of one repository. It is not safe for concurrent use.
type database struct {
	repo       model.RepoID
	connection *sqlite3.SQLiteConn
	statements map[string]*sqlite3.SQLiteStmt
}

// Connection parameters. Cache sizes are in pages of 4 KB, few of which are used twice.
// A writer owns a private copy, which it discards on failure.
const (
	readParameters  = "mode=ro&immutable=1&_mutex=no&_cache_size=16"
	writeParameters = "nolock=1&_mutex=no&_journal=OFF&_sync=OFF&_locking=EXCLUSIVE&_cache_size=64"
)

// withDatabase runs use on a connection to path and classifies the resulting error.
func withDatabase(path, parameters string, repo model.RepoID, use func(*database) error) error {
	connection, err := (&sqlite3.SQLiteDriver{}).Open("file:" + (&url.URL{Path: path}).EscapedPath() + "?" + parameters)
	if err == nil {
		db := &database{repo: repo, connection: connection.(*sqlite3.SQLiteConn)}
		err = errors.Join(use(db), db.close())
	}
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
	failure, ok := errors.AsType[sqlite3.Error](err)
	if !ok {
		return false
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

// queryRows calls visit for each result row until visit returns an error; io.EOF stops without one.
func (db *database) queryRows(text string, columnCount int, visit func(row []driver.Value) error, arguments ...driver.Value) error {
	rows, err := db.connection.Query(text, arguments)
	if err != nil {
		return err
	}
	defer rows.Close()
	row := make([]driver.Value, columnCount)
	for err == nil {
		if err = rows.Next(row); err == nil {
			err = visit(row)
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// computeChecksum covers the repository id, so a record of another repository is invalid.
func (db *database) computeChecksum(data []byte) uint32 {
	return crc32.Update(crc32.Checksum(db.repo[:], checksumTable), checksumTable, data)
}

func (db *database) encodeRecord(value msgp.MarshalSizer) []byte {
	data := layer.Encode(value)
	return binary.LittleEndian.AppendUint32(data, db.computeChecksum(data))
}

func (db *database) decodeRecord(column driver.Value, value msgp.Unmarshaler) error {
	record, _ := column.([]byte)
	size := len(record) - crc32.Size
	if size < 0 || binary.LittleEndian.Uint32(record[size:]) != db.computeChecksum(record[:size]) {
		return status.Errorf(status.Corrupt, "a %T record of %d bytes fails its checksum", value, len(record))
	}
	return layer.Decode(record[:size], value)
}
