package repodb

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/sys/unix"

	"gitfleet/internal/model"
	"gitfleet/internal/storage/durable"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
	"gitfleet/internal/worker/repodb/pagemap"
)

// See journal/design/appended-pages.md.
const (
	// maxCopiedBytes is the largest database that a checkpoint copies instead of appending its changed pages.
	maxCopiedBytes = 512 << 10
	// A file that exceeds its database by maxFileSizeFactor is copied without its unused pages. So the
	// copies add up to no more than the bytes that checkpoints have replaced.
	maxFileSizeFactor = 2
)

// getTemplate returns the bytes of an empty database, which are much cheaper to write
// than the schema is to execute.
var getTemplate = sync.OnceValues(func() (template []byte, err error) {
	err = withDatabase("template", "mode=memory", model.RepoID{}, false, func(db *database) error {
		pragmas := fmt.Sprintf("PRAGMA page_size = %d; PRAGMA auto_vacuum = FULL; PRAGMA user_version = %d;", pageSize, initialSchemaVersion)
		if _, err := db.connection.Exec(pragmas+schema, nil); err != nil {
			return err
		}
		template, err = db.connection.Serialize("main")
		return err
	})
	return template, err
})

// RowsReader returns the bytes of a row extent that an effect of the request adds.
type RowsReader func(extent model.Extent) ([]byte, error)

// Checkpoint durably applies the journal and the effects of request to the tables of a repository's
// database, which it creates if necessary, and prunes the versions that are neither recent nor
// pinned. After a crash or power loss the file is either the old or the new database. Writes to
// one repository must not overlap.
func Checkpoint(dataDirectory string, request *actorapi.CheckpointRequest, readRows RowsReader) error {
	if request.FirstSeq == 0 {
		return status.Errorf(status.Internal, "checkpoint of repository %s has FirstSeq 0", request.Repo)
	}
	path := GetPath(dataDirectory, request.Repo)
	file, err := openFile(path, unix.O_RDWR)
	switch {
	case errors.Is(err, fs.ErrNotExist) && request.FirstSeq == 1:
		err = createDatabase(path, newTableUpdate(request, readRows, 0))
	case err == nil:
		defer file.Close()
		err = updateDatabase(file, request, readRows)
	}
	if err != nil {
		return fmt.Errorf("checkpoint from seq %d: %w", request.FirstSeq, classifyError(request.Repo, err))
	}
	return nil
}

func createDatabase(path string, update *tableUpdate) error {
	template, err := getTemplate()
	if err != nil {
		return err
	}
	return replaceWithUpdatedCopy(path, bytes.NewReader(template), update)
}

func updateDatabase(file *os.File, request *actorapi.CheckpointRequest, readRows RowsReader) error {
	mayAppend := tryLockFile(file)
	return readOpenFile(descriptor(file.Fd()), file.Name(), request.Repo, request.FirstSeq-1, func(r *reader) error {
		update := newTableUpdate(request, readRows, r.image.GetSize())
		if err := update.readStoredState(r, request); err != nil {
			return err
		}
		if !mayAppend || r.image.GetSize() <= maxCopiedBytes || update.addsChunksTable() || update.needsErasure {
			return replaceWithUpdatedCopy(file.Name(), io.NewSectionReader(&r.image, 0, r.image.GetSize()), update)
		}
		transaction, err := pagemap.Begin(file, r.fileSize, &r.image, r.pages.GetPageSize())
		if err != nil {
			return err
		}
		return appendUpdatedPages(file.Name(), transaction, update)
	})
}

func appendUpdatedPages(path string, transaction *pagemap.Transaction, update *tableUpdate) error {
	if err := withMountedDatabase(transaction, writeParameters, update.repo, update.hasChunks, update.updateTables); err != nil {
		transaction.Abort()
		return err
	}
	if transaction.GetFileSize() <= maxFileSizeFactor*transaction.GetSize() {
		return transaction.Commit(update.encodeJournal())
	}
	defer transaction.Abort()
	return replaceFile(path, io.NewSectionReader(transaction, 0, transaction.GetSize()), nil, update.encodeJournal())
}

func replaceWithUpdatedCopy(path string, pages io.Reader, update *tableUpdate) error {
	return replaceFile(path, pages, func(copyPath string) error {
		return withDatabase(copyPath, writeParameters, update.repo, update.hasChunks || update.addsRows, update.updateTables)
	}, update.encodeJournal())
}

// replaceFile durably replaces path with a copy of pages, which change modifies unless it is nil, and journal.
func replaceFile(path string, pages io.Reader, change func(copyPath string) error, journal []byte) error {
	copyPath := path + temporarySuffix
	err := writeCopy(copyPath, pages, change, journal)
	if err == nil {
		err = unix.Rename(copyPath, path)
	}
	if err != nil {
		_ = unix.Unlink(copyPath) // It may not exist.
		return err
	}
	return durable.SyncDirectory(filepath.Dir(path))
}

func writeCopy(copyPath string, pages io.Reader, change func(copyPath string) error, journal []byte) error {
	file, err := createFile(copyPath)
	if err != nil {
		return err
	}
	defer file.Close()
	if _, err := io.Copy(file, pages); err != nil {
		return err
	}
	if change != nil {
		if err := change(copyPath); err != nil {
			return err
		}
	}
	if _, err := file.Seek(0, io.SeekEnd); err != nil {
		return err
	}
	if _, err := file.Write(journal); err != nil {
		return err
	}
	return file.Sync()
}

// createFile creates a new inode, which a dying worker's interrupted checkpoint cannot
// write to, and durably creates the shard's directory if it is missing.
func createFile(path string) (*os.File, error) {
	const flags = os.O_WRONLY | os.O_CREATE | os.O_EXCL
	file, err := os.OpenFile(path, flags, 0o600)
	switch {
	case errors.Is(err, fs.ErrExist):
		err = os.Remove(path)
	case errors.Is(err, fs.ErrNotExist):
		err = CreateShardDirectory(filepath.Dir(path))
	default:
		return file, err
	}
	if err != nil {
		return nil, err
	}
	return os.OpenFile(path, flags, 0o600)
}

// CreateShardDirectory durably creates directory, a result of GetShardDirectory, and its parent.
func CreateShardDirectory(directory string) error {
	parent := filepath.Dir(directory)
	return errors.Join(os.MkdirAll(directory, 0o700), durable.SyncDirectory(parent), durable.SyncDirectory(filepath.Dir(parent)))
}
