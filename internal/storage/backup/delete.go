package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"regexp"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"gitfleet/internal/storage/objectstore"
)

const maxConcurrentDeletions = 16

// bundlePattern also matches the file of an interrupted upload to a directory.
var bundlePattern = regexp.MustCompile(`^bundles/[0-9a-f]{24}(\.tmp)?$`)

// DeleteOptions selects the backups to delete. The zero value selects none.
type DeleteOptions struct {
	ID string
	// KeptCount, unless it is 0, selects the backups before the newest KeptCount complete ones that match their checksums.
	// It selects no salvage, which may be the only copy of a push, and no backup whose restore is unfinished.
	KeptCount int
}

// Deletion is the result of Delete.
type Deletion struct {
	Deleted    []string `json:"deleted"`
	FreedBytes int64    `json:"freed_bytes"`
	Warning    string   `json:"warning,omitempty"`
}

// Delete removes the selected backups and all checkpoints, and then every bundle that no backup needs.
func Delete(ctx context.Context, store objectstore.Store, options DeleteOptions) (*Deletion, error) {
	// Taking the lock would create a store whose location is mistyped.
	if err := CheckStoreExists(ctx, store); err != nil {
		return nil, err
	}
	lock, err := acquireLock(ctx, store, deleteLock)
	if err != nil {
		return nil, err
	}
	defer lock.release()
	unused, err := listBundleSizes(ctx, store)
	if err != nil {
		return nil, err
	}
	summaries, err := List(ctx, store)
	if err != nil {
		return nil, err
	}
	var ids []string
	for _, summary := range summaries {
		ids = append(ids, summary.ID)
	}
	if err := checkListedBackups(ctx, store, ids); err != nil {
		return nil, err
	}
	result, err := selectBackups(ctx, store, summaries, options)
	if err != nil {
		return nil, err
	}
	// Without these objects and the checkpoints, no later backup can come to need an unused bundle.
	if err := deleteManifests(ctx, lock, result, options); err != nil {
		return nil, err
	}
	var names, keptIDs []string
	for _, id := range ids {
		if slices.Contains(result.Deleted, id) {
			continue
		}
		keptIDs = append(keptIDs, id)
		kept, err := readManifest(ctx, store, path.Join(manifestDirectory, id))
		if errors.Is(err, errDamaged) {
			clear(unused)
			result.addWarning("no space is freed until backup %s is deleted, because its bundles are unknown: %v", id, err)
			continue
		} else if err != nil {
			return nil, err
		}
		for _, usage := range kept.Bundles {
			delete(unused, usage.Bundle.getObjectName())
		}
	}
	checkpoints, err := listIDs(ctx, store, checkpointDirectory)
	if err != nil {
		return nil, err
	}
	for _, id := range checkpoints {
		names = append(names, path.Join(checkpointDirectory, id))
	}
	if err := deleteObjects(ctx, lock, names); err != nil {
		return nil, err
	}
	if err := checkListedBackups(ctx, store, keptIDs); err != nil {
		return nil, err
	}
	names = nil
	for name, size := range unused {
		if bundlePattern.MatchString(name) {
			names = append(names, name)
			result.FreedBytes += size
		}
	}
	return result, deleteObjects(ctx, lock, names)
}

// deleteManifests deletes result.Deleted, after removing from it the backups that a restore needs. A restore writes its marker
// and then reads the manifest, so the listing after the deletion has the marker of every restore that has read one.
// A restore without write access locks the manifest instead, and then reads it.
func deleteManifests(ctx context.Context, lock *storeLock, result *Deletion, options DeleteOptions) error {
	if _, err := excludeRestoredBackups(ctx, lock, result, options); err != nil {
		return err
	}
	var names []string
	contents := map[string][]byte{}
	for _, id := range slices.Clone(result.Deleted) {
		name := path.Join(manifestDirectory, id)
		switch unlock, err := lock.store.Lock(name, true); {
		case err == nil:
			defer unlock()
		case errors.Is(err, objectstore.ErrLocked) && id == options.ID:
			return fmt.Errorf("`gitfleet backup restore` is reading backup %s", id)
		case errors.Is(err, objectstore.ErrLocked):
			result.keepRestoredBackup(id)
			continue
		}
		content, err := lock.store.Get(ctx, name)
		if err != nil {
			return err
		}
		names, contents[id] = append(names, name), content
	}
	if err := deleteObjects(ctx, lock, names); err != nil {
		return err
	}
	obsoleteMarkers, err := excludeRestoredBackups(ctx, lock, result, options)
	for id, content := range contents {
		if !slices.Contains(result.Deleted, id) {
			err = errors.Join(err, lock.store.Put(ctx, path.Join(manifestDirectory, id), content))
		}
	}
	if err != nil {
		return err
	}
	return deleteObjects(ctx, lock, obsoleteMarkers)
}

// excludeRestoredBackups removes from result.Deleted the backups of running restores and, unless options names one, of interrupted
// ones. It fails if that is the named one. It returns the markers that have expired, or whose backup is deleted.
func excludeRestoredBackups(ctx context.Context, lock *storeLock, result *Deletion, options DeleteOptions) (obsoleteMarkers []string, _ error) {
	markers, err := listMarkers(ctx, lock.store)
	for _, marker := range markers {
		age, isRequested := lock.acquiredAt.Sub(marker.ModifiedAt), marker.backupID == options.ID
		if age > markerLifetime || isRequested && age > lockExpiry {
			obsoleteMarkers = append(obsoleteMarkers, marker.Name)
		} else if slices.Contains(result.Deleted, marker.backupID) {
			result.keepRestoredBackup(marker.backupID)
			if isRequested {
				err = fmt.Errorf("`gitfleet backup restore` is reading backup %s; if it has stopped, run the command again in %s", options.ID, (lockExpiry - age).Round(time.Second))
			}
		}
	}
	return obsoleteMarkers, err
}

func (d *Deletion) keepRestoredBackup(id string) {
	d.Deleted = slices.DeleteFunc(d.Deleted, func(deletedID string) bool { return deletedID == id })
	d.addWarning("backup %s is kept, because its restore is unfinished", id)
}

func (d *Deletion) addWarning(format string, arguments ...any) {
	if d.Warning != "" {
		d.Warning += "; "
	}
	d.Warning += fmt.Sprintf(format, arguments...)
}

// selectBackups returns the backups that options selects, newest first. It reads the data of those that replace them.
func selectBackups(ctx context.Context, store objectstore.Store, summaries []*Summary, options DeleteOptions) (*Deletion, error) {
	result, intactCount, verifier := &Deletion{Deleted: []string{}}, 0, newVerifier(store)
	for index, summary := range slices.Backward(summaries) {
		isReplaced := options.KeptCount > 0 && intactCount == options.KeptCount
		if isReplaced && summary.SalvagedNode != "" {
			result.addWarning("salvage %s is kept until `gitfleet backup delete --backup %[1]s`", summary.ID)
			continue
		}
		if summary.ID == options.ID || isReplaced {
			result.Deleted = append(result.Deleted, summary.ID)
			continue
		}
		canReplaceOlder := options.KeptCount > 0 && intactCount+index >= options.KeptCount
		if summary.Status != StatusComplete || summary.SalvagedNode != "" || !canReplaceOlder {
			continue
		}
		switch verification, err := verifier.verifyBackup(ctx, summary.ID, false); {
		case err != nil && !errors.Is(err, errDamaged):
			return nil, err
		case err != nil || verification.FailedCount > 0:
			result.addWarning("backup %s is damaged and does not count as complete: see `gitfleet backup verify --backup %[1]s`", summary.ID)
		default:
			intactCount++
		}
	}
	if options.ID != "" && !slices.Contains(result.Deleted, options.ID) {
		return nil, newUnknownBackupError(options.ID)
	}
	return result, nil
}

// checkListedBackups fails unless a new listing has exactly expectedIDs, so that no single response makes a bundle unused.
func checkListedBackups(ctx context.Context, store objectstore.Store, expectedIDs []string) error {
	ids, err := listIDs(ctx, store, manifestDirectory)
	if err == nil && !slices.Equal(ids, expectedIDs) {
		return fmt.Errorf("the store lists the backups %v, expected %v; no data was freed, run the command again", ids, expectedIDs)
	}
	return err
}

// CheckStoreExists fails unless store has a backup, which may be unfinished.
func CheckStoreExists(ctx context.Context, store objectstore.Store) error {
	for _, directory := range []string{manifestDirectory, checkpointDirectory, lockDirectory, bundleDirectory} {
		objects, err := store.List(ctx, directory)
		if len(objects) > 0 || err != nil {
			return err
		}
	}
	return errors.New("the store does not exist, or has no backup")
}

func deleteObjects(ctx context.Context, lock *storeLock, names []string) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentDeletions)
	for _, name := range names {
		group.Go(func() error {
			if err := cmp.Or(ctx.Err(), lock.checkHeld()); err != nil {
				return err
			}
			return lock.store.Delete(ctx, name)
		})
	}
	return group.Wait()
}
