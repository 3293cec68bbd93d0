package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/client"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/backupapi"
	"gitfleet/internal/storage/objectstore"
	"gitfleet/internal/support/prerequisite"
	"gitfleet/internal/worker/layer"
)

var errStoreFailed = errors.New("the store has failed")

type memoryStore struct {
	mutex      sync.Mutex
	contents   map[string][]byte
	modifiedAt map[string]time.Time
	// Unless it is negative, remainingWrites counts the calls of Put and Delete that still succeed.
	remainingWrites int
}

func newMemoryStore() *memoryStore {
	return &memoryStore{contents: map[string][]byte{}, modifiedAt: map[string]time.Time{}, remainingWrites: -1}
}

func (s *memoryStore) Lock(string, bool) (func(), error) { return nil, errors.ErrUnsupported }

func (s *memoryStore) failAfter(writeCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.remainingWrites = writeCount
}

func (s *memoryStore) Put(_ context.Context, name string, data []byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.remainingWrites == 0 {
		return errStoreFailed
	}
	s.remainingWrites--
	s.contents[name], s.modifiedAt[name] = bytes.Clone(data), time.Now()
	if data == nil {
		delete(s.contents, name)
	}
	return nil
}

func (s *memoryStore) Delete(ctx context.Context, name string) error { return s.Put(ctx, name, nil) }

func (s *memoryStore) Get(ctx context.Context, name string) ([]byte, error) {
	return s.GetRange(ctx, name, 0, 1<<40)
}

func (s *memoryStore) GetRange(_ context.Context, name string, offset, length int64) ([]byte, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	content, found := s.contents[name]
	if !found {
		return nil, fs.ErrNotExist
	}
	return bytes.Clone(content[offset:min(offset+length, int64(len(content)))]), nil
}

func (s *memoryStore) List(_ context.Context, directory string) (objects []objectstore.Object, _ error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, name := range slices.Sorted(maps.Keys(s.contents)) {
		if path.Dir(name) == directory {
			objects = append(objects, objectstore.Object{Name: name, Size: int64(len(s.contents[name])), ModifiedAt: s.modifiedAt[name]})
		}
	}
	return objects, nil
}

func newFileLayer(seq uint64) *layer.Layer {
	return layer.New(&layer.Contents{Summary: layer.Summary{Seq: seq, EffectID: seq}, Packs: []*layer.Pack{newModelPack(0, seq, 2)}})
}

func newFilledCluster(repositoryCount int) *modelCluster {
	cluster := newModelCluster()
	for index := range repositoryCount {
		cluster.addRepository(fmt.Sprintf("team-%d/%d", index%3, index), model.NewRepoID(1), newFileLayer(uint64(1+index)))
	}
	return cluster
}

// createBackup waits for a new millisecond, by which backups are ordered.
func createBackup(t *testing.T, cluster Cluster, store objectstore.Store, isFull bool) *Summary {
	time.Sleep(time.Millisecond)
	summary, err := Create(t.Context(), cluster, store, CreateOptions{IsFull: isFull, Log: discardLog})
	require.NoError(t, err)
	require.Empty(t, summary.Omitted)
	return summary
}

func requireListedBackupsIntact(t *testing.T, store objectstore.Store) []*Summary {
	summaries, err := List(t.Context(), store)
	require.NoError(t, err)
	for _, summary := range summaries {
		result, err := Verify(t.Context(), store, summary.ID)
		require.NoError(t, err)
		require.Equal(t, &Verification{ID: summary.ID, IntactCount: summary.RepositoryCount}, result)
	}
	return summaries
}

func TestCreate_continuesFromItsCheckpointAndExportsNoUnchangedRepository(t *testing.T) {
	prerequisite.SkipIfShort(t)
	const repositoryCount = backupapi.MaxListedRecords + 2
	cluster, store, exportCount := newFilledCluster(repositoryCount), newMemoryStore(), 0
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	cluster.beforeCall = func(operation string) error {
		if operation == backupapi.ExportOperation {
			exportCount++
		}
		if exportCount == repositoryCount/2 {
			cancel()
		}
		return nil
	}
	_, err := Create(ctx, cluster, store, CreateOptions{Log: discardLog})
	require.ErrorIs(t, err, context.Canceled)
	require.Empty(t, requireListedBackupsIntact(t, store))
	require.EqualValues(t, repositoryCount, createBackup(t, cluster, store, false).RepositoryCount)
	require.LessOrEqual(t, exportCount, repositoryCount+maxConcurrentExports)

	exportCount = 0
	require.Zero(t, createBackup(t, cluster, store, false).AddedBytes)
	require.Zero(t, exportCount)
	for selection, expectedCount := range map[string]int64{"team-1": repositoryCount / 3, "team-1/1": 1} {
		report, err := Restore(t.Context(), newModelCluster(), store, RestoreOptions{Selection: selection, Log: discardLog})
		require.NoError(t, err)
		require.Equal(t, expectedCount, report.RestoredCount)
	}
}

func TestCreate_takesTheCurrentRecordIfAPackOrAnAncestorIsGone(t *testing.T) {
	for _, isPackGone := range []bool{true, false} {
		cluster, store, id := newModelCluster(), newMemoryStore(), model.NewRepoID(1)
		cluster.addRepository("team/fork", id, newFileLayer(1), model.LayerID{Repo: model.NewRepoID(1), Seq: 1})
		cluster.beforeCall = func(operation string) error {
			if operation == backupapi.ReadOperation && cluster.records["team/fork"].State.Seq == 1 {
				cluster.addRepository("team/fork", id, newFileLayer(2))
				if isPackGone {
					return &client.Error{Retryable: true}
				}
			}
			return nil
		}
		createBackup(t, cluster, store, false)
		target := newModelCluster()
		_, err := Restore(t.Context(), target, store, RestoreOptions{Log: discardLog})
		require.NoError(t, err)
		require.Equal(t, describeLayer(newFileLayer(2)), describeLayer(target.layers[target.records["team/fork"].Origin.Restored]))
	}
}

func TestCreate_omitsTheForksOfABrokenBaselineAndStopsInAnOutage(t *testing.T) {
	const forkCount = 200
	cluster, store, baseline, readCount := newModelCluster(), newMemoryStore(), model.NewRepoID(1), 0
	cluster.addRepository("team/baseline", baseline, newFileLayer(1))
	cluster.addRepository("team/unrelated", model.NewRepoID(1), new(layer.Layer))
	for index := range forkCount {
		cluster.addRepository(fmt.Sprint("team/fork-", index), model.NewRepoID(1), new(layer.Layer), newFileLayer(1).GetSnapshot(baseline))
	}
	causesOutage := false
	cluster.beforeCall = func(operation string) error {
		if operation == backupapi.ReadOperation || causesOutage && readCount > 0 && operation == backupapi.ListOperation {
			readCount++
			return &client.Error{Retryable: true, Message: "no replica answers"}
		}
		return nil
	}
	summary, err := Create(t.Context(), cluster, store, CreateOptions{Log: discardLog})
	require.NoError(t, err)
	require.Len(t, summary.Omitted, 1+forkCount)
	require.EqualValues(t, 1, summary.RepositoryCount)
	require.Equal(t, maxAttempts, readCount)

	causesOutage, readCount = true, 0
	_, err = Create(t.Context(), cluster, store, CreateOptions{Log: discardLog})
	require.ErrorContains(t, err, "the backup is not finished")
}

func TestStore_listsOnlyIntactBackupsAfterAFailureOfAnyWrite(t *testing.T) {
	prerequisite.SkipIfShort(t)
	cluster := newFilledCluster(2)
	for writeCount, err := 0, errStoreFailed; err != nil; writeCount++ {
		store := newMemoryStore()
		require.NoError(t, store.Put(t.Context(), "bundles/notes.txt", []byte("text")))
		createBackup(t, cluster, store, false)
		time.Sleep(time.Millisecond)
		store.failAfter(writeCount)
		_, err = Create(t.Context(), cluster, store, CreateOptions{IsFull: true, Log: discardLog})
		if err == nil {
			_, err = Delete(t.Context(), store, DeleteOptions{KeptCount: 1})
		}
		store.failAfter(-1)
		require.NotEmpty(t, requireListedBackupsIntact(t, store))

		clear(store.modifiedAt) // This expires a remaining lock.
		last := createBackup(t, cluster, store, true)
		_, deleteErr := Delete(t.Context(), store, DeleteOptions{KeptCount: 1})
		require.NoError(t, deleteErr)
		require.Equal(t, []*Summary{last}, requireListedBackupsIntact(t, store))
		require.Len(t, store.contents, 3, "expected a manifest, its bundle and the unrelated file")
	}
}

func TestManifest_ofUnknownContentProtectsEveryBundle(t *testing.T) {
	cluster, store := newFilledCluster(1), newMemoryStore()
	first, name := createBackup(t, cluster, store, false), path.Join(manifestDirectory, createBackup(t, cluster, store, true).ID)
	content := store.contents[name]
	for index := range content {
		content[index] ^= 1
		_, err := readManifest(t.Context(), store, name)
		require.ErrorIs(t, err, errDamaged)
		content[index] ^= 1
	}
	content[len(manifestSignature)] = maxFormatVersion + 1
	deletion, err := Delete(t.Context(), store, DeleteOptions{ID: first.ID})
	require.NoError(t, err)
	require.Zero(t, deletion.FreedBytes)
	require.Contains(t, deletion.Warning, name)

	checksum := sha256.Sum256(content[:len(content)-sha256.Size])
	copy(content[len(content)-sha256.Size:], checksum[:])
	_, err = Delete(t.Context(), store, DeleteOptions{KeptCount: 1})
	require.ErrorContains(t, err, fmt.Sprint("has format version ", maxFormatVersion+1))
	require.Len(t, store.contents, 3)
}

func TestLock_excludesTheOtherKindUntilItsHolderHasStopped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newMemoryStore()
		held, err := acquireLock(t.Context(), store, createLock)
		require.NoError(t, err)
		defer held.release()
		time.Sleep(2 * lockExpiry)
		_, err = acquireLock(t.Context(), store, deleteLock)
		require.ErrorContains(t, err, "is using the store")
		require.NoError(t, held.checkHeld())

		store.failAfter(0)
		time.Sleep(lockExpiry + time.Second)
		store.failAfter(-1)
		next, err := acquireLock(t.Context(), store, deleteLock)
		require.NoError(t, err)
		defer next.release()
		time.Sleep(lockExpiry)
		require.ErrorIs(t, held.checkHeld(), errLockLost)
	})
}

func TestCreate_omitsNothingAfterAnOutageThatEndsAtAnyCall(t *testing.T) {
	createBackup(t, newFilledCluster(1), newMemoryStore(), false) // The shared codecs must not create their channels in a bubble.
	for outageCalls := 1; outageCalls <= 2*maxAttempts; outageCalls++ {
		synctest.Test(t, func(t *testing.T) {
			cluster, remainingCalls := newFilledCluster(1), outageCalls
			cluster.beforeCall = func(operation string) error {
				hasStarted := remainingCalls < outageCalls || operation == backupapi.ExportOperation
				if !hasStarted || remainingCalls == 0 {
					return nil
				}
				remainingCalls--
				return &client.Error{Retryable: true, Message: "the shard has no leader"}
			}
			summary, err := Create(t.Context(), cluster, newMemoryStore(), CreateOptions{Log: discardLog})
			if err != nil {
				require.ErrorContains(t, err, "the backup is not finished")
			} else {
				require.Empty(t, summary.Omitted, "the outage lasted %d calls", outageCalls)
			}
		})
	}
}

// fullStore refuses every object that needs a block. It applies a request to create a lock before it reports putErr.
type fullStore struct {
	*memoryStore
	putErr error
}

func (s fullStore) Put(ctx context.Context, name string, data []byte) error {
	if len(data) > 0 {
		return errStoreFailed
	}
	return errors.Join(s.memoryStore.Put(ctx, name, data), s.putErr)
}

func TestDelete_needsNoSpaceAndLeavesNoLockAfterACancellation(t *testing.T) {
	store := newMemoryStore()
	id := createBackup(t, newFilledCluster(1), store, false).ID
	_, err := Delete(t.Context(), fullStore{store, context.Canceled}, DeleteOptions{ID: id})
	require.ErrorIs(t, err, context.Canceled)
	_, err = Delete(t.Context(), fullStore{memoryStore: store}, DeleteOptions{ID: id})
	require.NoError(t, err)
	require.Empty(t, store.contents)
}
