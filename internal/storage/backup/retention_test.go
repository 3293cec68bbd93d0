package backup

import (
	"bytes"
	"context"
	"io/fs"
	"path"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/client"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/backupapi"
	"gitfleet/internal/storage/objectstore"
	"gitfleet/internal/worker/layer"
)

// inconsistentStore reports the absence of manifests in the read or listing that takes remainingReads to -1.
type inconsistentStore struct {
	*memoryStore
	remainingReads int
}

func (s *inconsistentStore) Get(ctx context.Context, name string) ([]byte, error) {
	if s.remainingReads--; s.remainingReads == -1 {
		return nil, fs.ErrNotExist
	}
	return s.memoryStore.Get(ctx, name)
}

func (s *inconsistentStore) List(ctx context.Context, directory string) ([]objectstore.Object, error) {
	if s.remainingReads--; s.remainingReads == -1 {
		return nil, nil
	}
	return s.memoryStore.List(ctx, directory)
}

func TestDelete_freesNoNeededBundleAfterOneFalseAbsence(t *testing.T) {
	for readCount, hasFailed := 0, true; hasFailed; readCount++ {
		store := &inconsistentStore{newMemoryStore(), readCount}
		kept := createBackup(t, newFilledCluster(1), store.memoryStore, false)
		_, _ = Delete(t.Context(), store, DeleteOptions{KeptCount: 14}) // It may fail.
		hasFailed = store.remainingReads < 0
		require.Equal(t, []*Summary{kept}, requireListedBackupsIntact(t, store.memoryStore), "read %d", readCount)
	}
}

func TestCreate_sortsAfterABackupWhoseClockWasAhead(t *testing.T) {
	const futureID = "29990101T000000.000Z-ffffff"
	source, store := newFilledCluster(1), newMemoryStore()
	store.contents[path.Join(manifestDirectory, futureID)] = store.contents[path.Join(manifestDirectory, createBackup(t, source, store, false).ID)]
	newest := createBackup(t, source, store, false)
	_, err := Delete(t.Context(), store, DeleteOptions{KeptCount: 1})
	require.NoError(t, err)
	require.Equal(t, []*Summary{newest}, requireListedBackupsIntact(t, store))
}

func TestCreate_refusesToOverlapAFullBackup(t *testing.T) {
	source, store := newFilledCluster(1), newMemoryStore()
	var overlapErr error
	source.beforeCall = func(operation string) error {
		if operation == backupapi.ExportOperation {
			_, overlapErr = Create(t.Context(), newFilledCluster(1), store, CreateOptions{Log: discardLog})
		}
		return nil
	}
	createBackup(t, source, store, true)
	require.ErrorContains(t, overlapErr, "`gitfleet backup create --full` is using the store")
}

// interruptFullBackup adds the repository zone/last, and leaves the checkpoint of a full backup that has copied its layer.
func interruptFullBackup(t *testing.T, source *modelCluster, store *memoryStore) {
	const lastName = "zone/last"
	own := layer.New(&layer.Contents{Summary: layer.Summary{Seq: 99, EffectID: 99}, Packs: []*layer.Pack{newModelPack(0, 100, 2), newModelPack(1, 99, 2)}})
	// The export of the absent ancestor fails, and so does the listing that follows it.
	source.addRepository(lastName, model.NewRepoID(1), own, model.LayerID{Repo: model.NewRepoID(1), Seq: 1})
	exportCount := 0
	source.beforeCall = func(operation string) error {
		if operation == backupapi.ExportOperation {
			exportCount++
		}
		if exportCount > 1 {
			return &client.Error{Message: "the cluster has failed"}
		}
		return nil
	}
	_, err := Create(t.Context(), source, store, CreateOptions{IsFull: true, Log: discardLog})
	require.ErrorContains(t, err, "the backup is not finished")
	source.beforeCall, source.records[lastName].State.Lineage = nil, model.Lineage{}
}

func TestCreate_continuesAFullBackupWithoutDataThatWasCollectedMeanwhile(t *testing.T) {
	for _, isCollected := range []bool{false, true} {
		source, store := newModelCluster(), newMemoryStore()
		interruptFullBackup(t, source, store)
		if isCollected {
			source.addRepository("zone/last", source.records["zone/last"].State.ID, newFileLayer(100))
			source.records["zone/last"].State.Collected = model.CollectedVersions{Start: 1, End: 100}
		}
		summary := createBackup(t, source, store, true)
		require.Equal(t, isCollected, summary.AddedBytes == summary.TotalBytes)
		_, err := Delete(t.Context(), store, DeleteOptions{KeptCount: 1})
		require.NoError(t, err)
		requireListedBackupsIntact(t, store)
		hasOldPack := false
		for _, content := range store.contents {
			hasOldPack = hasOldPack || bytes.Contains(content, newModelPack(1, 99, 2).DataExtent.ID[:])
		}
		require.Equal(t, !isCollected, hasOldPack)
	}
}
