package backup

import (
	"context"
	"errors"
	"io/fs"
	"path"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/backupapi"
	"gitfleet/internal/storage/objectstore"
	"gitfleet/internal/support/knownbug"
)

// interruptRestore cancels a restore of the newest backup after its second repository.
func interruptRestore(t *testing.T, target *modelCluster, store *memoryStore) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	target.beforeCall = func(string) error {
		if len(target.records) == 2 {
			cancel()
		}
		return ctx.Err()
	}
	_, err := Restore(ctx, target, store, RestoreOptions{Log: discardLog})
	require.ErrorIs(t, err, context.Canceled)
	target.beforeCall = nil
}

func TestRestore_continuesItsBackupAfterANewerOne(t *testing.T) {
	target, store := newModelCluster(), newMemoryStore()
	original := createBackup(t, newFilledCluster(5), store, false)
	interruptRestore(t, target, store)
	newer := createBackup(t, newFilledCluster(1), store, true)
	deletion, err := Delete(t.Context(), store, DeleteOptions{KeptCount: 1})
	require.NoError(t, err)
	require.Empty(t, deletion.Deleted)

	report, err := Restore(t.Context(), newModelCluster(), store, RestoreOptions{Log: discardLog})
	require.NoError(t, err)
	require.Equal(t, newer.ID, report.ID, "another cluster has no restore to continue")
	report, err = Restore(t.Context(), target, store, RestoreOptions{Log: discardLog})
	require.NoError(t, err)
	require.Equal(t, original.ID, report.ID)
	require.Len(t, target.records, 5)

	deletion, err = Delete(t.Context(), store, DeleteOptions{KeptCount: 1})
	require.NoError(t, err)
	require.Equal(t, []string{original.ID}, deletion.Deleted)
}

func TestDelete_removesTheBackupOfAnAbandonedRestore(t *testing.T) {
	for _, isNamed := range []bool{false, true} {
		store := newMemoryStore()
		original := createBackup(t, newFilledCluster(5), store, false)
		interruptRestore(t, newModelCluster(), store)
		createBackup(t, newFilledCluster(1), store, true)
		options, age := DeleteOptions{KeptCount: 1}, markerLifetime
		if isNamed {
			options, age = DeleteOptions{ID: original.ID}, lockExpiry
			_, err := Delete(t.Context(), store, options)
			require.ErrorContains(t, err, "is reading backup")
		}
		for name, modifiedAt := range store.modifiedAt {
			store.modifiedAt[name] = modifiedAt.Add(-age - time.Second)
		}
		deletion, err := Delete(t.Context(), store, options)
		require.NoError(t, err)
		require.Equal(t, []string{original.ID}, deletion.Deleted)
		require.Len(t, store.contents, 2, "expected a manifest and its bundle")
	}
}

// observedStore calls beforeDelete before each deletion of a manifest.
type observedStore struct {
	*memoryStore
	beforeDelete func()
}

func (s observedStore) Delete(ctx context.Context, name string) error {
	if path.Dir(name) == manifestDirectory {
		s.beforeDelete()
	}
	return s.memoryStore.Delete(ctx, name)
}

func TestDelete_keepsTheBackupOfARestoreThatStartsMeanwhile(t *testing.T) {
	target, store := newModelCluster(), newMemoryStore()
	original := createBackup(t, newFilledCluster(1), store, false)
	createBackup(t, newFilledCluster(1), store, true)
	isImporting, isDeleted, result := make(chan struct{}), make(chan struct{}), make(chan error)
	target.beforeCall = func(operation string) error {
		if operation == backupapi.BeginOperation {
			close(isImporting)
			<-isDeleted
		}
		return nil
	}
	deletion, err := Delete(t.Context(), observedStore{store, func() {
		go func() {
			_, err := Restore(t.Context(), target, store, RestoreOptions{ID: original.ID, Log: discardLog})
			result <- err
		}()
		<-isImporting
	}}, DeleteOptions{KeptCount: 1})
	close(isDeleted)
	require.NoError(t, err)
	require.NoError(t, <-result)
	require.Empty(t, deletion.Deleted)
	require.Len(t, target.records, 1)
	require.Len(t, requireListedBackupsIntact(t, store), 2)
}

func TestRestore_readsAStoreThatIsNotWritable(t *testing.T) {
	store := newMemoryStore()
	createBackup(t, newFilledCluster(2), store, false)
	store.failAfter(0)
	report, err := Restore(t.Context(), newModelCluster(), store, RestoreOptions{Log: discardLog})
	require.NoError(t, err)
	require.EqualValues(t, 2, report.RestoredCount)
}

func TestRestore_needsTheClusterVersionAtTheEndOfTheBackup(t *testing.T) {
	for _, hasRisen := range []bool{false, true} {
		source, target, store := newFilledCluster(1), newModelCluster(), newMemoryStore()
		source.version, target.version = model.MinClusterVersion, model.MinClusterVersion
		source.beforeCall = func(operation string) error {
			if hasRisen && operation == backupapi.ExportOperation {
				source.version = model.SupportedClusterVersion
			}
			return nil
		}
		id := createBackup(t, source, store, false).ID
		require.EqualValues(t, model.SupportedClusterVersion, store.contents[path.Join(manifestDirectory, id)][len(manifestSignature)])
		_, err := Restore(t.Context(), target, store, RestoreOptions{Log: discardLog})
		require.Equal(t, hasRisen, err != nil, "%v", err)
		require.Equal(t, hasRisen, len(target.records) == 0)
		require.Len(t, store.contents, 2, "expected a manifest and its bundle")
	}
}

// A directory has mode 0700, so the owner of the store could not list one that a restore by root has created.
func TestRestore_createsNoDirectoryInTheStore(t *testing.T) {
	directory := t.TempDir()
	store, err := objectstore.Open(directory, objectstore.S3Config{})
	require.NoError(t, err)
	createBackup(t, newFilledCluster(1), store, false)
	expectedPaths, err := filepath.Glob(filepath.Join(directory, "*"))
	require.NoError(t, err)
	_, err = Restore(t.Context(), newModelCluster(), store, RestoreOptions{Log: discardLog})
	require.NoError(t, err)
	paths, err := filepath.Glob(filepath.Join(directory, "*"))
	require.NoError(t, err)
	require.Equal(t, expectedPaths, paths)
}

type readOnlyStore struct{ objectstore.Store }

func (readOnlyStore) Put(context.Context, string, []byte) error { return fs.ErrPermission }

func TestDelete_keepsTheBackupOfARestoreWithoutWriteAccessToADirectory(t *testing.T) {
	store, err := objectstore.Open(t.TempDir(), objectstore.S3Config{})
	require.NoError(t, err)
	target, options := newModelCluster(), CreateOptions{IsFull: true, Log: discardLog}
	_, err = Create(t.Context(), newFilledCluster(1), store, options)
	require.NoError(t, err)
	ids, err := listIDs(t.Context(), store, manifestDirectory)
	require.NoError(t, err)
	var deletion *Deletion
	var createErr, deleteErr, namedDeleteErr error
	target.beforeCall = func(operation string) error {
		if operation == backupapi.BeginOperation {
			_, createErr = Create(t.Context(), newFilledCluster(1), store, options)
			deletion, deleteErr = Delete(t.Context(), store, DeleteOptions{KeptCount: 1})
			_, namedDeleteErr = Delete(t.Context(), store, DeleteOptions{ID: ids[0]})
		}
		return nil
	}
	report, err := Restore(t.Context(), target, readOnlyStore{store}, RestoreOptions{Log: discardLog})
	require.NoError(t, errors.Join(err, createErr, deleteErr))
	require.EqualValues(t, 1, report.RestoredCount)
	require.Empty(t, deletion.Deleted)
	require.ErrorContains(t, namedDeleteErr, "is reading backup")

	unlock, err := store.Lock(path.Join(manifestDirectory, ids[0]), true)
	require.NoError(t, err)
	_, err = Restore(t.Context(), newModelCluster(), readOnlyStore{store}, RestoreOptions{ID: ids[0], Log: discardLog})
	require.ErrorContains(t, err, "is removing backup")
	unlock()
	deletion, err = Delete(t.Context(), store, DeleteOptions{KeptCount: 1})
	require.NoError(t, err)
	require.Equal(t, ids, deletion.Deleted)
}

func TestDelete_knownIssueRemovesTheBackupOfARestoreWithoutWriteAccessToABucket(t *testing.T) {
	target, store := newModelCluster(), newMemoryStore()
	createBackup(t, newFilledCluster(1), store, false)
	var deletion *Deletion
	var deleteErr error
	target.beforeCall = func(operation string) error {
		if operation == backupapi.BeginOperation {
			if _, deleteErr = Create(t.Context(), newFilledCluster(1), store, CreateOptions{IsFull: true, Log: discardLog}); deleteErr == nil {
				deletion, deleteErr = Delete(t.Context(), store, DeleteOptions{KeptCount: 1})
			}
		}
		return nil
	}
	report, err := Restore(t.Context(), target, readOnlyStore{store}, RestoreOptions{Log: discardLog})
	require.NoError(t, errors.Join(err, deleteErr))
	require.Equal(t, 1, int(report.RestoredCount+report.FailedCount))
	knownbug.ExpectFailure(t, "delete removes the backup that a restore without write access is reading from a bucket", func(t require.TestingT) {
		require.Empty(t, deletion.Deleted)
	})
}
