package replica

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/storage/durable"
	"gitfleet/internal/support/status"
	"gitfleet/internal/support/threads"
	"gitfleet/internal/worker"
	"gitfleet/internal/worker/actorapi"
	"gitfleet/internal/worker/repodb"
)

const (
	databasePath             = "/database"
	minAppliedIndexParameter = "min_applied_index"
)

// errDatabaseAbsent means that each other replica has a damaged copy or does not know the repository. The latter may still get it from its log.
var errDatabaseAbsent = status.Errorf(status.Unavailable, "no replica has an intact copy of the database")

// errDatabaseLost means that every other replica has reported its own copy as damaged.
var errDatabaseLost = status.Errorf(status.Unavailable, "every replica of the database is damaged")

// RunWithRepair calls use, and once more after a repair if it finds the database damaged.
func RunWithRepair[R any](ctx context.Context, r *Replica, id model.RepoID, use func() (*R, error)) (*R, error) {
	result, err := use()
	if status.GetCode(err) != status.Corrupt {
		return result, err
	}
	if err := r.repairDatabase(ctx, id, err); err != nil {
		if !errors.Is(err, errDatabaseLost) {
			r.databaseScanSignal.Notify() // The replica is no copy while it cannot open the file.
		}
		return nil, err
	}
	if result, err = use(); status.GetCode(err) == status.Corrupt {
		return nil, status.Errorf(status.Unavailable, "the database of repository %s is damaged after a repair: %v", id, err)
	}
	return result, err
}

// repairDatabase replaces a database with a peer's copy that reaches the log's first effect.
func (r *Replica) repairDatabase(ctx context.Context, id model.RepoID, damage error) error {
	logged, err := r.getLoggedEffects(id)
	if err != nil {
		return err
	}
	_, err, _ = r.repairs.Do(string(id[:]), func() (any, error) {
		defer r.removeDatabaseIfReleased(id)
		if r.rewindDatabase(ctx, id) {
			return nil, nil
		}
		if err := r.checkRemovable(ctx, id, logged); err != nil {
			return nil, err
		}
		err := r.replaceAndUpdateDatabase(ctx, model.LayerID{Repo: id, Seq: logged.FirstSeq - 1})
		if err == nil || errors.Is(err, errDatabaseLost) || !r.isReleaseCommitted(ctx, id) {
			slog.Error("replacing a damaged repository database", "repository_id", id, "error", damage)
			repairCounter.RecordResult(err)
		}
		return nil, err
	})
	return err
}

// checkRemovable precedes a repair that needs no peer, because logged has every effect. It fails while an intact database
// is ahead of those and the replica has not caught up: a forced recovery may yet make that file the only copy.
func (r *Replica) checkRemovable(ctx context.Context, id model.RepoID, logged catalog.LoggedEffects) error {
	applied := model.LayerID{Repo: id, Seq: uint64(len(logged.Indexes))}
	if logged.FirstSeq > 1 || !repodb.IsAhead(r.config.DataDirectory, applied) || r.verifyDatabase(ctx, applied) != nil {
		return nil
	}
	return r.waitUntilCaughtUp(ctx)
}

// isReleaseCommitted reports whether some replica has applied the release of id. A replica that has not lacks
// the database without damage if the source of its snapshot had, or if it restarted during the checkpoint that removed the file.
func (r *Replica) isReleaseCommitted(ctx context.Context, id model.RepoID) bool {
	appliedIndex, err := QueryCatalog(r, (*catalog.Catalog).GetAppliedIndex)
	if err != nil {
		return false
	}
	return slices.ContainsFunc(r.config.Directory.GetReplicas(r.id), func(node model.NodeID) bool {
		if node == r.config.Network.Self() {
			return false
		}
		ctx, cancel := context.WithTimeout(ctx, transport.ShortTimeout)
		defer cancel()
		// No database reaches this seq, so node sends only an error.
		_, err := r.copyDatabase(ctx, node, model.LayerID{Repo: id, Seq: math.MaxInt64}, appliedIndex, r.config.DataDirectory)
		return status.GetCode(err) == status.NotFound
	}) || r.isReleased(id)
}

func (r *Replica) isReleased(id model.RepoID) bool {
	_, err := r.getLoggedEffects(id)
	return status.GetCode(err) == status.NotFound
}

// replaceAndUpdateDatabase also restores what concurrent checkpoints have added to the replaced file.
func (r *Replica) replaceAndUpdateDatabase(ctx context.Context, stored model.LayerID) error {
	for {
		if err := r.replaceDatabase(ctx, stored, r.config.DataDirectory); err != nil {
			return err
		}
		logged, err := r.getLoggedEffects(stored.Repo)
		if err != nil {
			return err
		}
		if logged.FirstSeq == stored.Seq+1 {
			err := r.writeEffects(ctx, catalog.DatabaseUpdate{Repo: stored.Repo, Effects: logged})
			if err != nil {
				return status.Errorf(status.Unavailable, "add the logged effects to the repaired database of repository %s: %v", stored.Repo, err)
			}
			return nil
		}
		stored.Seq = logged.FirstSeq - 1
	}
}

// rewindDatabase reports whether the logged effects have replaced those of a history that a forced
// recovery dropped. The peers may have copies of the same file, or be gone.
func (r *Replica) rewindDatabase(ctx context.Context, id model.RepoID) bool {
	var update catalog.DatabaseUpdate
	var state *model.RepoState
	err := r.viewUnreleased(id, func(c *catalog.Catalog, repository *model.Repository) {
		update, state = c.GetDatabaseUpdate(repository), &repository.State
	})
	return err == nil && len(state.Epochs) > 0 && len(update.Effects.Indexes) > 0 &&
		r.writeEffects(ctx, update) == nil && r.verifyDatabase(ctx, state.GetLayerID()) == nil
}

func (r *Replica) replaceDatabase(ctx context.Context, layerID model.LayerID, dataDirectory string) error {
	if layerID.Seq == 0 {
		return r.removeDatabase(layerID.Repo) // The log still has every effect.
	}
	directory := repodb.GetShardDirectory(dataDirectory, r.id)
	if err := repodb.CreateShardDirectory(directory); err != nil {
		return status.Errorf(status.Unavailable, "create the directory for the database of repository %s: %v", layerID.Repo, err)
	}
	var failures error
	replicas := r.config.Directory.GetReplicas(r.id)
	isLost, isAbsent := len(replicas) > 0, len(replicas) > 0
	for _, node := range replicas {
		if node == r.config.Network.Self() {
			continue
		}
		_, err := r.copyDatabase(ctx, node, layerID, 0, dataDirectory)
		if err == nil {
			return durable.SyncDirectory(directory)
		}
		failures, isLost = errors.Join(failures, err), isLost && status.GetCode(err) == status.Corrupt
		isAbsent = isAbsent && (status.GetCode(err) == status.Corrupt || status.GetCode(err) == status.NotFound)
	}
	if isLost {
		return fmt.Errorf("repository %s at seq %d: %w", layerID.Repo, layerID.Seq, errDatabaseLost)
	}
	if isAbsent {
		return fmt.Errorf("repository %s at seq %d: %w", layerID.Repo, layerID.Seq, errDatabaseAbsent)
	}
	return status.Errorf(status.Unavailable, "no replica supplied an intact database of repository %s: %v", layerID.Repo, failures)
}

// getCopyDirectory returns the directory of unfinished database copies, which Open removes.
func getCopyDirectory(dataDirectory string) string {
	return filepath.Join(dataDirectory, "repos", "tmp")
}

// copyDatabase replaces the file in dataDirectory with that of node, which is at snapshot.Seq or
// later, and returns its size. The caller creates and syncs the directory. It returns NotFound
// only if node has applied the log up to minAppliedIndex.
func (r *Replica) copyDatabase(ctx context.Context, node model.NodeID, layerID model.LayerID, minAppliedIndex uint64, dataDirectory string) (int64, error) {
	copyContent := func(file io.Writer, content io.Reader) error {
		_, err := io.Copy(file, content)
		return err
	}
	return r.downloadDatabase(ctx, node, layerID, minAppliedIndex, copyContent, func(temporaryPath string) error {
		return r.changeDatabaseEntry(dataDirectory, layerID.Repo, func() error {
			return r.renameDownload(layerID.Repo, temporaryPath, repodb.GetPath(dataDirectory, layerID.Repo))
		})
	})
}

// downloadDatabase has write fill a temporary file from the database of node, syncs that file and passes it to commit.
func (r *Replica) downloadDatabase(ctx context.Context, node model.NodeID, layerID model.LayerID, minAppliedIndex uint64,
	write func(file io.Writer, content io.Reader) error, commit func(temporaryPath string) error) (size int64, err error) {
	body, err := layerID.MarshalMsg(nil)
	if err != nil {
		return 0, err
	}
	url := fmt.Sprintf("%s?%s=%d", databasePath, minAppliedIndexParameter, minAppliedIndex)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return 0, err
	}
	response, err := r.config.Network.DoHTTP(node, request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	copyDirectory := getCopyDirectory(r.config.DataDirectory)
	if err := os.MkdirAll(copyDirectory, 0o700); err != nil {
		return 0, err
	}
	file, err := os.CreateTemp(copyDirectory, "")
	if err != nil {
		return 0, err
	}
	defer os.Remove(file.Name())
	content := &io.LimitedReader{R: response.Body, N: math.MaxInt64}
	if err := errors.Join(write(file, content), threads.RunBlockingCall(file.Sync), file.Close()); err != nil {
		return 0, err
	}
	return math.MaxInt64 - content.N, commit(file.Name())
}

// renameDownload fails if a later release has written the local database of id, unless that is a base.
func (r *Replica) renameDownload(id model.RepoID, temporaryPath, path string) error {
	if err := repodb.CheckSchemaVersion(r.config.DataDirectory, id); err != nil && r.hasState() {
		return err
	}
	return os.Rename(temporaryPath, path)
}

// serveDatabase sends a verified database file that contains the requested snapshot.
// It answers NotFound only if the repository is released or not yet known here, and Corrupt
// only if the file lacks something that this replica has applied.
func (s *Store) serveDatabase(w http.ResponseWriter, request *http.Request) error {
	var layerID model.LayerID
	if err := transport.DecodeBody(request, &layerID); err != nil {
		return err
	}
	layerID.EffectID = 0 // The file may have pruned that version.
	r, err := s.getReplica(layerID.Repo.Shard())
	if err != nil {
		return err
	}
	// A source that has lost its disk during a snapshot must not report every repository as released.
	minAppliedIndex, _ := strconv.ParseUint(request.URL.Query().Get(minAppliedIndexParameter), 10, 64) // Release 679e562 omits it.
	if appliedIndex, _ := QueryCatalog(r, (*catalog.Catalog).GetAppliedIndex); appliedIndex < minAppliedIndex {
		return status.Errorf(status.Unavailable, "the replica has applied entry %d of shard %d, expected %d", appliedIndex, r.id, minAppliedIndex)
	}
	var update catalog.DatabaseUpdate
	err = r.viewUnreleased(layerID.Repo, func(c *catalog.Catalog, repository *model.Repository) { update = c.GetDatabaseUpdate(repository) })
	if err != nil {
		return err
	}
	appliedSeq := update.Effects.FirstSeq - 1 + uint64(len(update.Effects.Indexes))
	if appliedSeq < layerID.Seq {
		return status.Errorf(status.Unavailable, "the replica has applied seq %d of repository %s, expected %d", appliedSeq, layerID.Repo, layerID.Seq)
	}
	// This replica does not repair here: two damaged replicas would wait for each other.
	if update.Effects.FirstSeq <= layerID.Seq {
		defer r.removeDatabaseIfReleased(layerID.Repo)
		if err := r.writeEffects(request.Context(), update); err != nil {
			return err
		}
	}
	if err := r.verifyDatabase(request.Context(), layerID); err != nil {
		return err
	}
	if minAppliedIndex == 0 { // A repair has to try the next replica. A snapshot takes the file for its pinned versions.
		if err := r.checkRecoveredHistory(request.Context(), layerID.Repo); err != nil {
			return err
		}
	}
	return r.readDatabaseFile(request.Context(), layerID, minAppliedIndex, appliedSeq, func(content io.Reader) {
		_, err := io.Copy(w, content)
		transport.AbortStreamOnError(err)
	})
}

func (r *Replica) verifyDatabase(ctx context.Context, layerID model.LayerID) error {
	_, err := worker.Call(ctx, r.config.Workers, layerID.Repo, actorapi.VerifyDatabase, &layerID)
	return err
}

func (r *Replica) lockDatabase(id model.RepoID) *sync.Mutex {
	mutex := &r.databaseLocks[int(id[len(id)-1])%len(r.databaseLocks)]
	mutex.Lock()
	return mutex
}

func (r *Replica) removeDatabase(id model.RepoID) error {
	return r.changeDatabaseEntry(r.config.DataDirectory, id, func() error { return repodb.Remove(r.config.DataDirectory, id) })
}

// removeDatabaseIfReleased follows a write outside a checkpoint, which may have created the file
// after the checkpoint that removed it.
func (r *Replica) removeDatabaseIfReleased(id model.RepoID) {
	if !r.isReleased(id) {
		return
	}
	if err := r.removeDatabase(id); err != nil {
		slog.Warn("cannot remove the database of a released repository", "repository_id", id, "error", err)
	}
}
