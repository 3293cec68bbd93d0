package replica

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/support/wait"
	"gitfleet/internal/worker/layer"
	"gitfleet/internal/worker/repodb"
)

// verificationInterval separates the passes over the unverified files.
const verificationInterval = time.Second

// verificationBackoff spaces the attempts at one file.
var verificationBackoff = wait.Backoff{Initial: verificationInterval, Max: time.Hour}

// verificationAttempt is the state of a file whose verification has begun.
type verificationAttempt struct {
	backoff  wait.Backoff
	nextTime time.Time
}

// VerifyExtentFiles checks each unverified file against its pack record, and replaces one that has
// the content of another extent. It handles one file at a time, until ctx ends.
// The format of each file records the progress. See journal/design/verifying-old-extent-files.md.
func (s *Store) VerifyExtentFiles(ctx context.Context) error {
	if err := s.config.Extents.ScanUnverified(ctx); err != nil {
		return err
	}
	attempts := map[model.ExtentID]*verificationAttempt{}
	for s.config.Extents.WaitForUnverified(ctx) {
		for shard, due := range selectDueExtents(s.config.Extents.ListUnverified(), attempts, time.Now()) {
			if r, err := s.getReplica(shard); err == nil {
				s.verifyShardExtents(ctx, r, due)
			}
		}
		if !wait.Sleep(ctx, verificationInterval) {
			break
		}
	}
	return nil
}

// selectDueExtents groups by shard those of unverified that are new or whose backoff has ended, and updates attempts.
func selectDueExtents(
	unverified map[model.ExtentID]int64, attempts map[model.ExtentID]*verificationAttempt, now time.Time,
) map[model.ShardID]map[model.ExtentID]bool {
	maps.DeleteFunc(attempts, func(id model.ExtentID, _ *verificationAttempt) bool { _, found := unverified[id]; return !found })
	due := map[model.ShardID]map[model.ExtentID]bool{}
	for id := range unverified {
		if attempts[id] == nil {
			attempts[id] = &verificationAttempt{backoff: verificationBackoff}
		}
		if attempt, shard := attempts[id], id.UploadID().Shard; !now.Before(attempt.nextTime) {
			attempt.nextTime = now.Add(attempt.backoff.NextDelay())
			if due[shard] == nil {
				due[shard] = map[model.ExtentID]bool{}
			}
			due[shard][id] = true
		}
	}
	return due
}

// verifyShardExtents skips the files that the catalog does not list, which are garbage or not published yet.
func (s *Store) verifyShardExtents(ctx context.Context, r *Replica, due map[model.ExtentID]bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(r.ctx, cancel)()
	byRepository := map[model.RepoID][]model.Extent{}
	_ = r.VisitExtents(nil, func(published catalog.PublishedExtent) { // After a failure, a later pass visits the rest.
		if due[published.Extent.ID] {
			byRepository[published.Key.Repo] = append(byRepository[published.Key.Repo], published.Extent)
		}
	})
	for id, extents := range byRepository {
		err := s.verifyRepositoryExtents(ctx, r, id, slices.Clone(extents))
		if ctx.Err() != nil {
			return
		}
		// A rewrite can have restored a file that was removed meanwhile.
		extents = slices.DeleteFunc(extents, func(extent model.Extent) bool {
			return r.retireIfGarbage(catalog.ExtentKey{Repo: id, Extent: extent.ID})
		})
		if err != nil && len(extents) > 0 {
			slog.Warn("cannot verify the extent files of a repository yet", "repository_id", id, "error", err)
		}
	}
}

// verifyRepositoryExtents modifies pending. It looks for their records in the current version and the pinned ones.
func (s *Store) verifyRepositoryExtents(ctx context.Context, r *Replica, id model.RepoID, pending []model.Extent) error {
	pending = slices.DeleteFunc(pending, func(extent model.Extent) bool { return s.adoptVerifiedCopy(ctx, extent) })
	if len(pending) == 0 {
		return nil
	}
	seqs, err := r.ListPinnedSeqs(id)
	if err != nil {
		return err
	}
	if err := r.viewUnreleased(id, func(_ *catalog.Catalog, repository *model.Repository) { seqs = append(seqs, repository.State.Seq) }); err != nil {
		return err
	}
	unverified, failures := map[model.ExtentID]bool{}, map[model.ExtentID]error{}
	for _, extent := range pending {
		unverified[extent.ID] = true
	}
	for _, seq := range slices.Backward(slices.Compact(seqs)) {
		if len(unverified) == 0 {
			return nil
		}
		version, loadErr := s.loadVersion(ctx, model.LayerID{Repo: id, Seq: seq})
		if loadErr != nil {
			err = loadErr
			continue
		}
		// The newer packs come first, because their indexes name commits of the older ones.
		for _, record := range slices.Backward(version.Packs) {
			files := record.ListFiles()
			if !slices.ContainsFunc(files, func(extent model.Extent) bool { return unverified[extent.ID] }) {
				continue
			}
			failure := verifyPackFiles(ctx, s.config.Extents, version, record)
			// Only the refs depend on the version, so another failure would recur.
			for _, extent := range files {
				if !errors.Is(failure, errUnreferencedPack) {
					delete(unverified, extent.ID)
				}
			}
			failures[files[0].ID] = failure
		}
	}
	return errors.Join(append(slices.Collect(maps.Values(failures)), err)...)
}

// adoptVerifiedCopy reports whether a replica had verified extent, and this node now has that content.
func (s *Store) adoptVerifiedCopy(ctx context.Context, extent model.Extent) bool {
	candidates, err := s.config.Extents.OpenCandidates(ctx, extent)
	if err != nil {
		return false
	}
	defer candidates.Close()
	return candidates.IsVerified && acceptCandidate(candidates, candidates.Files[0]) == nil
}

// loadVersion is ExportLayer for a snapshot whose effect id is unknown.
func (s *Store) loadVersion(ctx context.Context, layerID model.LayerID) (*layer.Layer, error) {
	stored, loadErr := repodb.Load(nil, s.config.DataDirectory, layerID, 0)
	if loadErr != nil {
		stored = new(layer.Layer) // A repository has no database before its first checkpoint.
	}
	version, err := s.replayLog(ctx, layerID, stored)
	if err == nil && version.Seq != layerID.Seq {
		err = errors.Join(fmt.Errorf("the replica has sequence number %d, expected %d", version.Seq, layerID.Seq), loadErr)
	}
	return version, err
}
