package backup

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"path"
	"regexp"
	"slices"
	"strconv"
	"time"

	"gitfleet/internal/storage/objectstore"
)

// markerLifetime is how long an interrupted restore can be continued, which is as long as a cluster keeps its imports.
const markerLifetime = 7 * 24 * time.Hour

// markerPrefix is in a directory that Create has made. If a restore by root made one, the store's owner could not list it.
const markerPrefix = lockDirectory + "/restore-"

// markerPattern matches markerPrefix and BACKUP_ID_KEY_START.
var markerPattern = regexp.MustCompile("^" + markerPrefix + `([^_]+)_([0-9a-f]{32})_(\d{1,18})$`)

// storedMarker is an object that stands for a running or interrupted restore. Delete keeps its backup.
type storedMarker struct {
	objectstore.Object
	backupID string
	// key is a result of computeMarkerKey, and startedAt the Unix milliseconds of the first run.
	key       string
	startedAt int64
}

// computeMarkerKey identifies a command. requestedID is empty unless that names a backup.
func computeMarkerKey(clusterID, requestedID string, options *RestoreOptions) string {
	digest := sha256.Sum256(fmt.Appendf(nil, "%q %q %q %q", clusterID, requestedID, options.Selection, options.NewName))
	return fmt.Sprintf("%x", digest[:16])
}

func listMarkers(ctx context.Context, store objectstore.Store) (markers []storedMarker, _ error) {
	objects, err := store.List(ctx, lockDirectory)
	for _, object := range objects {
		if match := markerPattern.FindStringSubmatch(object.Name); match != nil {
			startedAt, _ := strconv.ParseInt(match[3], 10, 64) // The pattern bounds the number.
			markers = append(markers, storedMarker{Object: object, backupID: match[1], key: match[2], startedAt: startedAt})
		}
	}
	return markers, err
}

// restoreMarker is the storedMarker of this process.
type restoreMarker struct {
	storedMarker
	isContinued bool
	// lock renews the object. It is nil if the store has refused that.
	lock *storeLock
	// unlockManifest, unless it is nil, releases the shared lock that replaces a refused object.
	unlockManifest func()
	// superseded has the names of the other markers that the same command would continue.
	superseded []string
}

// writeRestoreMarker selects the backup to restore: options.ID, or that of an interrupted run of the command, or the newest.
// The caller reads the manifest afterwards, so either it finds none, or Delete sees the marker. See deleteManifests.
func writeRestoreMarker(ctx context.Context, store objectstore.Store, clusterID string, options *RestoreOptions) (*restoreMarker, error) {
	ids, err := listIDs(ctx, store, manifestDirectory)
	if err != nil {
		return nil, err
	}
	marker := &restoreMarker{storedMarker: storedMarker{key: computeMarkerKey(clusterID, options.ID, options), startedAt: time.Now().UnixMilli()}}
	if marker.backupID, err = selectBackupID(ids, options.ID); err != nil {
		return nil, err
	}
	marker.Name = fmt.Sprintf("%s%s_%s_%d", markerPrefix, marker.backupID, marker.key, marker.startedAt)
	others, err := listMarkers(ctx, store)
	if err != nil {
		return nil, err
	}
	keys := []string{marker.key, computeMarkerKey(clusterID, "", options)}
	for _, other := range others {
		if !slices.Contains(keys, other.key) {
			continue
		}
		marker.superseded = append(marker.superseded, other.Name)
		isSelected := other.backupID == options.ID || options.ID == "" && slices.Contains(ids, other.backupID)
		if isSelected && time.Since(other.ModifiedAt) < markerLifetime && other.ModifiedAt.After(marker.ModifiedAt) {
			marker.storedMarker, marker.isContinued = other, true
		}
	}
	if marker.isContinued && options.ID == "" {
		options.Log("continuing the interrupted restore of backup %s; --backup selects another", marker.backupID)
	}
	lock, writeErr := writeRenewedObject(ctx, store, marker.Name)
	if writeErr == nil {
		marker.lock = lock
		return marker, nil
	}
	switch marker.unlockManifest, err = store.Lock(path.Join(manifestDirectory, marker.backupID), false); {
	case errors.Is(err, objectstore.ErrLocked):
		return nil, fmt.Errorf("`gitfleet backup delete` is removing backup %s; nothing was restored", marker.backupID)
	case err == nil:
		options.Log("warning: the store is not writable, so after an interruption, repeat this restore with --backup %s before `gitfleet backup delete` runs: %v", marker.backupID, writeErr)
	default:
		options.Log("warning: the store is not writable, so stop `gitfleet backup delete` until this restore is finished, and repeat it only with --backup %s: %v", marker.backupID, writeErr)
	}
	return marker, nil
}

// close stops the renewal and, unless a repetition of the restore has work left, removes the marker.
func (m *restoreMarker) close(isUnfinished bool) {
	if m.unlockManifest != nil {
		m.unlockManifest()
	}
	if m.lock == nil {
		return
	}
	if m.lock.stopRenewal(); isUnfinished {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), lockRenewalInterval)
	defer cancel()
	for _, name := range append(m.superseded, m.Name) {
		_ = m.lock.store.Delete(ctx, name) // Otherwise it expires.
	}
}
