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
	temporaryPath := path + temporarySuffix
	err := writeUpdatedCopy(dataDirectory, temporaryPath, request, readRows)
	if err == nil {
		err = unix.Rename(temporaryPath, path)
	}
	if err != nil {
		_ = unix.Unlink(temporaryPath) // It may not exist.
		return fmt.Errorf("checkpoint from seq %d: %w", request.FirstSeq, err)
	}
	return durable.SyncDirectory(filepath.Dir(path))
}

func writeUpdatedCopy(dataDirectory, copyPath string, request *actorapi.CheckpointRequest, readRows RowsReader) error {
	file, err := createFile(copyPath)
	if err != nil {
		return err
	}
	defer file.Close()
	copied, err := copyPages(file, dataDirectory, request)
	if err != nil {
		return err
	}
	storedCount := copied.version.Summary.Seq + uint64(len(copied.journal)) - (request.FirstSeq - 1)
	effects := append(copied.journal, request.Effects[min(storedCount, uint64(len(request.Effects))):]...)
	kept := retention{pinnedSeqs: request.PinnedSeqs, lastSeq: request.FirstSeq + uint64(len(request.Effects)) - 1}
	hasChunks := copied.hasChunks || len(request.RowIndexes) > 0
	err = withDatabase(copyPath, writeParameters, request.Repo, hasChunks, func(db *database) error {
		return db.updateTables(&copied, effects, kept, readRows)
	})
	if err != nil {
		return classifyError(request.Repo, err)
	}
	if _, err := file.Seek(0, io.SeekEnd); err != nil {
		return err
	}
	if _, err := file.Write(encodeEmptyJournal(request.Repo, copied.version.Summary.Seq+uint64(len(effects)))); err != nil {
		return err
	}
	return file.Sync()
}

func (db *database) updateTables(copied *copiedPages, effects [][]byte, kept retention, readRows RowsReader) error {
	if db.hasChunks && !copied.hasChunks {
		if err := db.addChunksTable(); err != nil {
			return err
		}
	}
	if _, err := db.executeStatement(`BEGIN`); err != nil {
		return err
	}
	if copied.isRewound {
		if err := db.rewindTables(copied.version.Summary.Seq); err != nil {
			return err
		}
	}
	if err := db.applyEffects(copied, effects, kept, readRows); err != nil {
		return err
	}
	if err := db.pruneVersions(kept); err != nil {
		return err
	}
	_, err := db.executeStatement(`COMMIT`)
	return err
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

// copiedPages is the newest version in the pages of a database, and the effects of its journal.
// With isRewound they end before the request, and the pages may hold later versions of a dropped history.
type copiedPages struct {
	version              version
	journal              [][]byte
	isRewound, hasChunks bool
	// visible is nil unless many versions are pinned.
	visible *visiblePacks
}

// copyPages writes the pages of the database that request extends to output. A request from
// seq 1 may start an empty database.
func copyPages(output *os.File, dataDirectory string, request *actorapi.CheckpointRequest) (copied copiedPages, err error) {
	if len(request.PinnedSeqs) >= minPinsForPackSeqs {
		copied.visible = new(visiblePacks)
	}
	if request.FirstSeq == 1 && errors.Is(unix.Access(GetPath(dataDirectory, request.Repo), unix.F_OK), fs.ErrNotExist) {
		template, err := getTemplate()
		if err == nil {
			_, err = output.Write(template)
		}
		return copied, err
	}
	err = withReader(dataDirectory, request.Repo, request.FirstSeq-1, func(r *reader) (err error) {
		stored := r.journal
		copied.version, copied.hasChunks = r.tableVersion, r.hasChunks
		if copied.isRewound, err = r.hasDroppedEffects(request); copied.isRewound && err == nil {
			copied.version, stored, err = r.findRewindTarget(request.FirstSeq - 1)
		}
		if copied.visible != nil && err == nil {
			copied.visible, err = r.listVisiblePacks(copied.version)
		}
		if err != nil {
			return err
		}
		for _, effect := range stored {
			copied.journal = append(copied.journal, bytes.Clone(effect))
		}
		_, err = io.Copy(output, io.NewSectionReader(r.source, 0, r.pages.GetSize()))
		return err
	})
	return copied, err
}
