package replica

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	"gitfleet/internal/model"
	"gitfleet/internal/storage/diskspace"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/repodb"
)

// A forced recovery can end the log of a snapshot's receiver at the snapshot's checkpoint, so each database has
// to have the version of that checkpoint. Until the receiver closes the stream of the catalog, the source
// therefore keeps a hard link to each database whose tables it updates. See journal/bugs/database-ahead-of-log.md.

// checkpointExport is a checkpoint that one receiver is copying.
type checkpointExport struct {
	index uint64
	// directory has a hard link for each key of retained.
	directory string
	retained  map[model.RepoID]repodb.FileState
}

func (e *checkpointExport) getPath(id model.RepoID) string {
	return filepath.Join(e.directory, id.String())
}

func (e *checkpointExport) releaseDatabases() {
	clear(e.retained)
	if err := os.RemoveAll(e.directory); err != nil {
		slog.Warn("cannot remove the databases that were retained for a snapshot", "error", err)
	}
}

// beginExport retains the databases of the stored checkpoint until endExport is called. The caller holds checkpointMutex.
func (r *Replica) beginExport() (endExport func()) {
	export := &checkpointExport{
		index: r.GetCheckpoint().Index, retained: map[model.RepoID]repodb.FileState{},
		directory: filepath.Join(getCopyDirectory(r.config.DataDirectory), fmt.Sprint("export-", rand.Uint64())),
	}
	r.exportMutex.Lock()
	defer r.exportMutex.Unlock()
	r.exports = append(r.exports, export)
	return func() {
		r.exportMutex.Lock()
		defer r.exportMutex.Unlock()
		r.exports = slices.DeleteFunc(r.exports, func(other *checkpointExport) bool { return other == export })
		export.releaseDatabases()
	}
}

// retainExportedDatabase precedes an update of the tables of id. The caller locks the database.
func (r *Replica) retainExportedDatabase(id model.RepoID) {
	r.exportMutex.Lock()
	defer r.exportMutex.Unlock()
	for _, export := range r.exports {
		if r.config.Disk.CheckFreeBytes(diskspace.MinForExtents) != nil {
			export.releaseDatabases()
		} else if _, isRetained := export.retained[id]; !isRetained {
			// A new repository has no file, and the update itself reports a damaged one.
			state, err := repodb.ReadFileState(r.config.DataDirectory, id)
			if err == nil && errors.Join(os.MkdirAll(export.directory, 0o700), os.Link(repodb.GetPath(r.config.DataDirectory, id), export.getPath(id))) == nil {
				export.retained[id] = state
			}
		}
	}
}

// releaseExportedDatabase precedes the repair or removal of the database of id. The caller locks the database.
func (r *Replica) releaseExportedDatabase(id model.RepoID) {
	r.exportMutex.Lock()
	defer r.exportMutex.Unlock()
	for _, export := range r.exports {
		delete(export.retained, id)
		_ = os.Remove(export.getPath(id)) // releaseDatabases repeats the removal.
	}
}

// openExportedDatabase opens the oldest file of id that the export at index has. file is nil if there is no such export.
func (r *Replica) openExportedDatabase(id model.RepoID, index uint64) (file *os.File, state repodb.FileState, err error) {
	r.exportMutex.Lock()
	var export *checkpointExport
	if position := slices.IndexFunc(r.exports, func(export *checkpointExport) bool { return export.index == index }); position >= 0 {
		export = r.exports[position]
	}
	r.exportMutex.Unlock()
	if export == nil {
		return nil, state, nil
	}
	defer r.lockDatabase(id).Unlock()
	r.exportMutex.Lock()
	defer r.exportMutex.Unlock()
	path := export.getPath(id)
	state, isRetained := export.retained[id]
	if !isRetained {
		path = repodb.GetPath(r.config.DataDirectory, id)
		if state, err = repodb.ReadFileState(r.config.DataDirectory, id); err != nil {
			return nil, state, err
		}
	}
	file, err = os.Open(path)
	return file, state, err
}

// readDatabaseFile calls read with the file for the receiver of snapshot, which is a version of the checkpoint at index.
// If the tables were ahead of that checkpoint when its export began, it writes a checkpoint for the receiver's next fetch and fails.
func (r *Replica) readDatabaseFile(ctx context.Context, layerID model.LayerID, index, appliedSeq uint64, read func(io.Reader)) error {
	file, state, err := r.openExportedDatabase(layerID.Repo, index)
	content := state.NewReader(file)
	if file == nil && err == nil {
		file, err = os.Open(repodb.GetPath(r.config.DataDirectory, layerID.Repo))
		content = file
	}
	if err != nil {
		return err
	}
	defer file.Close()
	// A leader sends such a file, because it may need the receiver to commit the log up to TableSeq.
	if state.TableSeq > appliedSeq {
		if group, err := r.GetGroup(); err != nil || group.GetStatus().Leader != r.config.Network.Self() {
			return status.Errorf(status.Unavailable, "the tables of repository %s are at seq %d, and this replica has applied seq %d and does not lead",
				layerID.Repo, state.TableSeq, appliedSeq)
		}
	}
	// The next fetch would fail too if this replica cannot retain files or write a checkpoint at TableSeq.
	if layerID.Seq < state.TableSeq && state.TableSeq <= appliedSeq && r.config.Disk.CheckFreeBytes(diskspace.MinForExtents) == nil {
		if group, err := r.GetGroup(); err == nil && group.Checkpoint(ctx) == nil {
			return status.Errorf(status.Unavailable, "the tables of repository %s are at seq %d, expected at most %d", layerID.Repo, state.TableSeq, layerID.Seq)
		}
	}
	read(content)
	return nil
}
