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
	"gitfleet/internal/support/diskio"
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

// templatePages is the pagemap.Content of getTemplate.
type templatePages struct{ *bytes.Reader }

func (p templatePages) GetSize() int64 { return p.Size() }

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
	return replaceWithUpdatedCopy(path, templatePages{bytes.NewReader(template)}, update)
}

func updateDatabase(file *os.File, request *actorapi.CheckpointRequest, readRows RowsReader) error {
	mayAppend := tryLockFile(file)
	return readOpenFile(descriptor(file.Fd()), file.Name(), request.Repo, request.FirstSeq-1, func(r *reader) error {
		update := newTableUpdate(request, readRows, r.image.GetSize())
		if err := update.readStoredState(r, request); err != nil {
			return err
		}
		if !mayAppend || r.image.GetSize() <= maxCopiedBytes || update.addsChunksTable() || update.needsErasure {
			return replaceWithUpdatedCopy(file.Name(), &r.image, update)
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
	return replaceFile(path, func(target *pagemap.File) error { return copyPages(transaction, target) }, update.encodeJournal())
}

func replaceWithUpdatedCopy(path string, pages pagemap.Content, update *tableUpdate) error {
	return replaceFile(path, func(target *pagemap.File) (err error) {
		if update.addsChunksTable() {
			err = copyWithChunksPageSize(pages, target, update.repo)
		} else {
			err = copyPages(pages, target)
		}
		if err != nil {
			return err
		}
		return withMountedDatabase(target, writeParameters, update.repo, update.hasChunks || update.addsRows, update.updateTables)
	}, update.encodeJournal())
}

func copyPages(source pagemap.Content, target *pagemap.File) error {
	_, err := io.Copy(io.NewOffsetWriter(target, 0), io.NewSectionReader(source, 0, source.GetSize()))
	return err
}

// replaceFile durably replaces path with the output of writePages, followed by journal.
func replaceFile(path string, writePages func(*pagemap.File) error, journal []byte) error {
	copyPath := path + temporarySuffix
	err := writeCopy(copyPath, writePages, journal)
	if err == nil {
		err = diskio.Write(filepath.Dir(path), func() error { return unix.Rename(copyPath, path) })
	}
	if err != nil {
		_ = unix.Unlink(copyPath) // It may not exist.
		return err
	}
	return durable.SyncDirectory(filepath.Dir(path))
}

func writeCopy(copyPath string, writePages func(*pagemap.File) error, journal []byte) error {
	var file *os.File
	err := diskio.Write(filepath.Dir(copyPath), func() (err error) {
		file, err = createFile(copyPath)
		return err
	})
	if err != nil {
		return err
	}
	defer file.Close()
	target := pagemap.NewFile(file, 0)
	if err := writePages(target); err != nil {
		return err
	}
	if _, err := target.WriteAt(journal, target.GetSize()); err != nil {
		return err
	}
	return durable.Sync(file)
}

// createFile creates a new inode, which a dying worker's interrupted checkpoint cannot
// write to, and durably creates the shard's directory if it is missing.
func createFile(path string) (*os.File, error) {
	const flags = os.O_RDWR | os.O_CREATE | os.O_EXCL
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
