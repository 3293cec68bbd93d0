package repodb

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/sys/unix"

	"gitfleet/internal/actorapi"
	"gitfleet/internal/durable"
	"gitfleet/internal/model"
	"gitfleet/internal/status"
)

// getTemplate returns the bytes of an empty database, which are much cheaper to write
// than the schema is to execute.
var getTemplate = sync.OnceValues(func() (template []byte, err error) {
	err = withDatabase("template", "mode=memory", model.RepoID{}, func(db *database) error {
		if _, err := db.connection.Exec(fmt.Sprintf("%sPRAGMA user_version = %d", schema, SchemaVersion), nil); err != nil {
			return err
		}
		template, err = db.connection.Serialize("main")
		return err
	})
	return template, err
})

// Checkpoint durably applies effects to a repository's database, which it creates if
// necessary, and prunes the versions that are neither recent nor pinned. After a crash
// or power loss the file is either the old or the new database. Calls for one repository
// must not overlap.
func Checkpoint(dataDirectory string, request *actorapi.CheckpointRequest) error {
	if request.FirstSeq == 0 {
		return status.Errorf(status.Internal, "checkpoint of repository %s has FirstSeq 0", request.Repo)
	}
	path := GetPath(dataDirectory, request.Repo)
	temporaryPath := path + temporarySuffix
	err := writeUpdatedCopy(path, temporaryPath, request)
	if err == nil {
		err = unix.Rename(temporaryPath, path)
	}
	if err != nil {
		_ = unix.Unlink(temporaryPath) // It may not exist.
		return fmt.Errorf("checkpoint from seq %d: %w", request.FirstSeq, err)
	}
	return durable.SyncDirectory(filepath.Dir(path))
}

func writeUpdatedCopy(path, copyPath string, request *actorapi.CheckpointRequest) error {
	file, err := createFile(copyPath)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := copyDatabase(file, path); err != nil {
		return err
	}
	kept := retention{pinnedSeqs: request.PinnedSeqs, lastSeq: request.FirstSeq + uint64(len(request.Effects)) - 1}
	err = withDatabase(copyPath, writeParameters, request.Repo, func(db *database) error {
		if err := db.verifySchema(); err != nil {
			return err
		}
		if _, err := db.executeStatement(`BEGIN`); err != nil {
			return err
		}
		if err := db.applyEffects(request.FirstSeq, request.Effects, kept); err != nil {
			return err
		}
		if err := db.pruneVersions(kept); err != nil {
			return err
		}
		_, err := db.executeStatement(`COMMIT`)
		return err
	})
	if err != nil {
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

// copyDatabase writes the database at path, or an empty one if there is none, to output.
func copyDatabase(output *os.File, path string) error {
	source, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		template, err := getTemplate()
		if err == nil {
			_, err = output.Write(template)
		}
		return err
	}
	if err != nil {
		return err
	}
	defer source.Close()
	_, err = io.Copy(output, source)
	return err
}
