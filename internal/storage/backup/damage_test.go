package backup

import (
	"cmp"
	"context"
	"fmt"
	"path"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/client"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/backupapi"
	"gitfleet/internal/storage/objectstore"
	"gitfleet/internal/support/prerequisite"
	"gitfleet/internal/worker/layer"
)

// damagePack inverts one bit of the newest pack of a layer in the backup id.
func damagePack(t *testing.T, store *memoryStore, id string, version model.LayerID) {
	m, err := readManifest(t.Context(), store, path.Join(manifestDirectory, id))
	require.NoError(t, err)
	var record *layerRecord
	require.NoError(t, m.Layers.visitEntries(t.Context(), store, makeLayerKey(version), func(entry tableEntry) (err error) {
		record, err = newRecordCache(store).readRecord(t.Context(), entry.Value)
		return err
	}))
	damaged := record.Packs[len(record.Packs)-1].Data[0]
	store.contents[damaged.Bundle.getObjectName()][damaged.Offset] ^= 1
}

func listFailedNames(list FailureList) (names []string) {
	for _, failure := range list.Failures {
		names = append(names, failure.Name)
	}
	return names
}

func TestRestore_failsExactlyTheRepositoriesThatVerifyNames(t *testing.T) {
	prerequisite.SkipIfShort(t)
	source, root, parent := newModelCluster(), model.NewRepoID(1), model.NewRepoID(1)
	versions := []model.LayerID{newFileLayer(9).GetSnapshot(root), newFileLayer(3).GetSnapshot(parent)}
	source.addRepository("team/root", root, newFileLayer(9))
	source.addRepository("team/parent", parent, newFileLayer(3), versions[0])
	for seq := uint64(1); seq <= 2; seq++ {
		version := newFileLayer(seq).GetSnapshot(parent)
		source.layers[version], versions = newFileLayer(seq), append(versions, version)
		source.addRepository(fmt.Sprint("team/fork-", seq), model.NewRepoID(1), new(layer.Layer), version)
	}
	for mask := 1; mask < 1<<len(versions); mask++ {
		store := newMemoryStore()
		id := createBackup(t, source, store, false).ID
		for index, version := range versions {
			if mask>>index&1 == 1 {
				damagePack(t, store, id, version)
			}
		}
		verification, err := Verify(t.Context(), store, id)
		require.NoError(t, err)
		require.NotZero(t, verification.FailedCount)
		report, err := Restore(t.Context(), newModelCluster(), store, RestoreOptions{Log: discardLog})
		require.NoError(t, err)
		require.Equal(t, listFailedNames(verification.FailureList), listFailedNames(report.FailureList), "mask %b", mask)
		require.Equal(t, verification.IntactCount, report.RestoredCount, "mask %b", mask)
	}
}

func TestCreate_reusesNoDamagedBlock(t *testing.T) {
	source, store := newFilledCluster(2), newMemoryStore()
	damagePack(t, store, createBackup(t, source, store, false).ID, source.records["team-0/0"].State.GetLayerID())
	verification, err := Verify(t.Context(), store, createBackup(t, source, store, false).ID)
	require.NoError(t, err)
	require.Empty(t, verification.Failures)
}

func TestDelete_countsOnlyBackupsThatMatchTheirChecksums(t *testing.T) {
	source, store := newFilledCluster(1), newMemoryStore()
	oldest := createBackup(t, source, store, true)
	createBackup(t, source, store, true)
	newest := createBackup(t, source, store, true)
	damagePack(t, store, newest.ID, source.records["team-0/0"].State.GetLayerID())
	deletion, err := Delete(t.Context(), store, DeleteOptions{KeptCount: 1})
	require.NoError(t, err)
	require.Equal(t, []string{oldest.ID}, deletion.Deleted)
	require.Contains(t, deletion.Warning, newest.ID)
}

// unreadableStore fails the reads of one byte with EIO.
type unreadableStore struct {
	*memoryStore
	damaged block
}

func (s unreadableStore) GetRange(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	if name == s.damaged.Bundle.getObjectName() && offset <= s.damaged.Offset && s.damaged.Offset < offset+length {
		return nil, syscall.EIO
	}
	return s.memoryStore.GetRange(ctx, name, offset, length)
}

func TestRestore_continuesAfterAnUnreadableTablePage(t *testing.T) {
	prerequisite.SkipIfShort(t)
	const repositoryCount = 1500
	source, intact := newModelCluster(), newMemoryStore()
	for index := range repositoryCount {
		source.addRepository(fmt.Sprint("team/", index), model.NewRepoID(1), newFileLayer(1))
	}
	id := createBackup(t, source, intact, false).ID
	m, err := readManifest(t.Context(), intact, path.Join(manifestDirectory, id))
	require.NoError(t, err)
	for _, pages := range []table{m.Repositories, m.Layers} {
		// The smallest page leaves most entries intact, wherever random ids put the boundaries.
		store := unreadableStore{intact, slices.MinFunc(pages, func(a, b pageLocation) int { return cmp.Compare(a.Block.Size, b.Block.Size) }).Block}
		verification, err := Verify(t.Context(), store, id)
		require.NoError(t, err)
		require.NotZero(t, verification.FailedCount)
		report, err := Restore(t.Context(), newModelCluster(), store, RestoreOptions{ID: id, Log: discardLog})
		require.NoError(t, err)
		require.Equal(t, verification.FailedCount, report.FailedCount)
		require.Equal(t, verification.IntactCount, report.RestoredCount)
		require.True(t, len(pages) == 1 || report.RestoredCount > 0)
		created, err := Create(t.Context(), source, store, CreateOptions{Log: discardLog})
		require.NoError(t, err)
		verification, err = Verify(t.Context(), store, created.ID)
		require.NoError(t, err)
		require.EqualValues(t, repositoryCount, verification.IntactCount)
	}
}

func TestRestore_continuesAfterAnUnavailableOrUnnamedAncestor(t *testing.T) {
	source, store, ancestor := newModelCluster(), newMemoryStore(), newFileLayer(1).GetSnapshot(model.NewRepoID(1))
	source.layers[ancestor] = newFileLayer(1)
	source.addRepository("team/fork", model.NewRepoID(1), new(layer.Layer), ancestor)
	source.addRepository("team/unwritten", model.NewRepoID(1), new(layer.Layer))
	id := createBackup(t, source, store, false).ID
	requireOnlyForkFails := func(cluster Cluster, store objectstore.Store) {
		report, err := Restore(t.Context(), cluster, store, RestoreOptions{Log: discardLog})
		require.NoError(t, err)
		require.Equal(t, []string{"team/fork"}, listFailedNames(report.FailureList))
		require.EqualValues(t, 1, report.RestoredCount+report.PresentCount)
	}
	m, err := readManifest(t.Context(), store, path.Join(manifestDirectory, id))
	require.NoError(t, err)
	requireOnlyForkFails(newModelCluster(), unreadableStore{store, m.Layers[0].Block})
	source.beforeCall = func(operation string) error {
		if operation == backupapi.ExportOperation {
			return &client.Error{Code: "internal", Message: "the database is damaged"}
		}
		return nil
	}
	requireOnlyForkFails(source, store)

	// The fork copies its ancestor after the listing, which frees that.
	source.beforeCall = func(operation string) error {
		if operation == backupapi.ExportOperation {
			source.records["team/fork"].State.Lineage = model.Lineage{}
			delete(source.layers, ancestor)
		}
		return nil
	}
	report, err := Restore(t.Context(), source, store, RestoreOptions{Log: discardLog})
	require.NoError(t, err)
	require.EqualValues(t, 2, report.PresentCount)
}
