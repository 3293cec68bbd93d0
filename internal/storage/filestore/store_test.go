package filestore

import (
	"bytes"
	"context"
	"errors"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"gitfleet/internal/cluster/transport/transporttest"
	"gitfleet/internal/model"
	"gitfleet/internal/storage/chunkfile"
	"gitfleet/internal/storage/filetest"
	"gitfleet/internal/support/prerequisite"
	"gitfleet/internal/support/status"
)

const chunkBytes = chunkfile.ChunkBytes

var (
	testID      = model.UploadID{Shard: 1, Index: 8}.NewExtentID(0)
	testContent = filetest.GenerateContent(5*chunkBytes + 123)
	testExtent  = model.Extent{ID: testID, Size: int64(len(testContent))}
)

// startStores returns the three replicas of every shard.
func startStores(t testing.TB) []*Store {
	cluster := &transporttest.Cluster{Replicas: []model.NodeID{1, 2, 3}}
	var stores []*Store
	for _, node := range cluster.Replicas {
		store, err := Open(t.TempDir(), cluster.StartNetwork(t, node), cluster)
		require.NoError(t, err)
		t.Cleanup(store.Close)
		stores = append(stores, store)
	}
	return stores
}

func createSpool(t testing.TB, store *Store, content []byte) *Spool {
	spool, err := store.CreateSpool()
	require.NoError(t, err)
	t.Cleanup(spool.Remove)
	_, err = spool.Write(content)
	require.NoError(t, err)
	return spool
}

// replicateContent uploads content to the first store while all stores pull it.
func replicateContent(t testing.TB, content []byte, stores ...*Store) {
	spool := createSpool(t, stores[0], nil)
	defer spool.Remove()
	var group errgroup.Group
	for _, store := range stores {
		group.Go(func() error { return store.Pull(t.Context(), testID, spool.Extent()) })
	}
	_, err := spool.Write(content)
	spool.Finish(err)
	require.NoError(t, group.Wait())
}

func hasContent(store *Store, content []byte) bool {
	stored, _ := os.ReadFile(store.getPath(testID))
	return bytes.HasPrefix(stored, content) && store.hasReadableCopy(testID, int64(len(content)))
}

func requireNoTemporaryFiles(t *testing.T, store *Store) {
	entries, _ := os.ReadDir(store.GetTemporaryDirectory())
	require.Empty(t, entries)
}

func TestPull_concurrentCallsCopyEverySize(t *testing.T) {
	stores := startStores(t)
	for _, size := range []int{0, 1, chunkBytes - 1, chunkBytes, chunkBytes + 1, 10 * chunkBytes} {
		content := filetest.GenerateContent(size)
		replicateContent(t, content, append(stores, stores...)...)
		for _, store := range stores {
			require.True(t, hasContent(store, content), "size %d", size)
			requireNoTemporaryFiles(t, store)
			ids, err := store.List(1)
			require.NoError(t, err)
			require.Equal(t, []model.ExtentID{testID}, ids)
			require.NoError(t, store.RemoveShard(1))
			require.False(t, store.Has(testID))
		}
	}
}

func TestPull_failedUploadFailsFollowerAndLeavesNoFile(t *testing.T) {
	stores := startStores(t)
	spool := createSpool(t, stores[0], testContent)
	result := make(chan error)
	go func() { result <- stores[1].Pull(t.Context(), testID, spool.Extent()) }()
	progress, err := stores[1].WaitForBytes(t.Context(), testID, 5*chunkBytes-1)
	require.NoError(t, err)
	require.False(t, progress.Complete)

	spool.Finish(errors.New("client disconnected"))
	_, err = stores[1].WaitForBytes(t.Context(), testID, progress.Size)
	require.ErrorContains(t, err, "client disconnected")
	require.Equal(t, status.Unavailable, status.GetCode(<-result))
	require.False(t, stores[1].Has(testID))
	requireNoTemporaryFiles(t, stores[1])
}

func TestWaitForBytes_failsForRetiredExtent(t *testing.T) {
	store := startStores(t)[0]
	replicateContent(t, testContent, store)
	store.Retire(testID)
	_, err := store.WaitForBytes(t.Context(), testID, 0)
	require.ErrorContains(t, err, "was retired")
	require.Equal(t, status.Unavailable, status.GetCode(err))
}

func TestPull_removedSpoolFallsBackToReplica(t *testing.T) {
	stores := startStores(t)
	spool := createSpool(t, stores[0], testContent)
	spool.Finish(nil)
	require.NoError(t, stores[1].Pull(t.Context(), testID, spool.Extent()))
	spool.Remove()
	require.NoError(t, stores[2].Pull(t.Context(), testID, spool.Extent()))
	require.True(t, hasContent(stores[2], testContent))
}

func TestPull_resumesFailedTransfer(t *testing.T) {
	prerequisite.SkipIfShort(t)
	stores := startStores(t)
	replicateContent(t, testContent, stores[0])
	path := stores[0].getPath(testID)
	filetest.FlipBit(t, path, 3*chunkBytes)
	require.Error(t, stores[1].Pull(t.Context(), testID, testExtent))
	require.Error(t, stores[2].Pull(t.Context(), testID, testExtent))
	stores[2].sweep(time.Now().Add(transferRetention))
	requireNoTemporaryFiles(t, stores[2])

	// Only a transfer that resumes avoids the chunk that is damaged now.
	filetest.FlipBit(t, path, 3*chunkBytes)
	filetest.FlipBit(t, path, 0)
	require.NoError(t, stores[1].PullLimited(t.Context(), testID, testExtent))
	require.True(t, hasContent(stores[1], testContent))
}

func TestPull_rejectsWrongSize(t *testing.T) {
	stores := startStores(t)
	replicateContent(t, testContent, stores[0])
	for _, size := range []int64{testExtent.Size - 1, testExtent.Size + 1} {
		require.ErrorContains(t, stores[1].Pull(t.Context(), testID, model.Extent{ID: testID, Size: size}), "expected size")
		require.False(t, stores[1].Has(testID))
	}
	// A source refuses those requests by itself, but the receiver must not rely on that.
	file, err := chunkfile.NewGrowing(t.TempDir(), chunkfile.DurableDirtyBytes)
	require.NoError(t, err)
	defer file.Close()
	require.ErrorContains(t, (&transfer{file: file}).appendChunk(chunkfile.NewChunk([]byte("a")), 1, 2), "expected size 2")
}

func TestPullLimited_obeysRepairLimiter(t *testing.T) {
	prerequisite.SkipIfShort(t)
	stores := startStores(t)
	replicateContent(t, testContent, stores[0])
	stores[1].RepairLimiter().SetBurst(chunkBytes)
	stores[1].RepairLimiter().SetLimit(1)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	require.ErrorContains(t, stores[1].PullLimited(ctx, testID, testExtent), "deadline")
	require.NoError(t, stores[1].Pull(ctx, testID, testExtent))
}

func TestPull_damagedReplicasYieldIntactCopyAndRepairThemselves(t *testing.T) {
	stores := startStores(t)
	replicateContent(t, testContent, stores[:2]...)
	filetest.FlipBit(t, stores[0].getPath(testID), chunkBytes+5)
	filetest.FlipBit(t, stores[1].getPath(testID), 4*chunkBytes+5)
	require.NoError(t, stores[2].Pull(t.Context(), testID, testExtent))
	require.True(t, hasContent(stores[2], testContent))
	require.Eventually(t, func() bool {
		return hasContent(stores[0], testContent) && hasContent(stores[1], testContent)
	}, time.Minute, 10*time.Millisecond)
}

func TestAcquire_truncatedFileIsReplaced(t *testing.T) {
	stores := startStores(t)
	replicateContent(t, testContent, stores...)
	require.NoError(t, os.Truncate(stores[0].getPath(testID), chunkBytes))
	_, err := stores[0].Acquire(testID)
	require.Equal(t, status.Unavailable, status.GetCode(err))
	require.Eventually(t, func() bool { return hasContent(stores[0], testContent) }, time.Minute, 10*time.Millisecond)
}

func TestAcquire_laterVersionIsNotReplaced(t *testing.T) {
	stores := startStores(t)
	replicateContent(t, testContent, stores...)
	path := stores[0].getPath(testID)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	content[len(content)-1] = 99
	require.NoError(t, os.WriteFile(path, content, 0o600))
	_, acquireErr := stores[0].Acquire(testID)
	for _, err := range []error{acquireErr, stores[0].Pull(t.Context(), testID, testExtent)} {
		require.ErrorContains(t, err, path+" has format version 99")
	}
	require.False(t, stores[0].Has(testID))
	stored, err := os.ReadFile(path)
	require.NoError(t, err)
	require.True(t, bytes.Equal(content, stored))

	require.NoError(t, os.Remove(path))
	require.NoError(t, stores[0].Pull(t.Context(), testID, testExtent))
	require.True(t, hasContent(stores[0], testContent))
}

func TestRetire_waitsForReadersAndIsCancelledByPull(t *testing.T) {
	store := startStores(t)[0]
	replicateContent(t, testContent, store)
	later := time.Now().Add(time.Hour)
	store.Retire(testID)
	require.False(t, store.Has(testID))
	store.sweep(time.Now())
	require.NoError(t, store.Pull(t.Context(), testID, testExtent))
	store.sweep(later)
	require.True(t, store.Has(testID))

	store.Retire(testID)
	file, err := store.Acquire(testID)
	require.NoError(t, err)
	store.sweep(later)
	require.FileExists(t, store.getPath(testID))
	file.Release()
	store.sweep(later)
	require.NoFileExists(t, store.getPath(testID))
}

func TestOpen_keepsExtentsAndRemovesTemporaryFiles(t *testing.T) {
	store := startStores(t)[0]
	replicateContent(t, testContent, store)
	createSpool(t, store, testContent)
	cluster := &transporttest.Cluster{}
	reopened, err := Open(store.directory, cluster.StartNetwork(t, 1), cluster)
	require.NoError(t, err)
	defer reopened.Close()
	require.True(t, hasContent(reopened, testContent))
	requireNoTemporaryFiles(t, reopened)
}

func BenchmarkPull_threeReplicas(b *testing.B) {
	stores := startStores(b)
	content := filetest.GenerateContent(600 << 20)
	b.SetBytes(int64(len(content)))
	for b.Loop() {
		replicateContent(b, content, stores...)
		b.StopTimer()
		for _, store := range stores {
			require.NoError(b, store.RemoveShard(1))
		}
		b.StartTimer()
	}
}

func TestRetire_isCancelledByAPullDuringTheSweep(t *testing.T) {
	store := startStores(t)[0]
	replicateContent(t, testContent, store)
	store.Retire(testID) // A sweep lists the extent now.
	require.NoError(t, store.Pull(t.Context(), testID, testExtent))
	store.removeIfExpired(testID, time.Now().Add(time.Hour))
	require.True(t, store.Has(testID))
}

func TestClose_waitsForRepairsAndStartsNoMore(t *testing.T) {
	store := startStores(t)[0]
	var completedCount atomic.Int32
	repair := func() error {
		<-store.lifetime.Done()
		time.Sleep(20 * time.Millisecond) // A Close that does not wait returns meanwhile.
		completedCount.Add(1)
		return nil
	}
	store.startRepair(testID, repair)
	store.Close()
	require.EqualValues(t, 1, completedCount.Load())

	store.startRepair(testID.UploadID().NewExtentID(1), repair)
	store.background.Wait()
	require.EqualValues(t, 1, completedCount.Load())
}
