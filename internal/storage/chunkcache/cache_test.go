package chunkcache

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"syscall"
	"testing"
	"testing/iotest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	metrics "github.com/prometheus/client_model/go"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"pgregory.net/rapid"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/cluster/transport/transporttest"
	"gitfleet/internal/model"
	"gitfleet/internal/storage/chunkfile"
	"gitfleet/internal/storage/filestore"
	"gitfleet/internal/storage/filetest"
	"gitfleet/internal/support/prerequisite"
	"gitfleet/internal/support/propertytest"
	"gitfleet/internal/support/status"
)

var (
	testStage   = model.UploadID{Shard: 1, Index: 8}
	testContent = filetest.GenerateContent(8*chunkfile.ChunkBytes + 77)
)

type testNode struct {
	*Cache
	client *Client
}

// startNodes returns nodes of which the first is the only replica. A cache has room for
// four copies of testContent.
func startNodes(t *testing.T, nodeCount int) []testNode {
	cluster := &transporttest.Cluster{Replicas: []model.NodeID{1}}
	fileBytes := chunkfile.GetTableEnd(int64(len(testContent)))
	var nodes []testNode
	for index := range nodeCount {
		network := cluster.StartNetwork(t, model.NodeID(index+1))
		store, err := filestore.Open(t.TempDir(), network, cluster)
		require.NoError(t, err)
		t.Cleanup(store.Close)
		cache, err := Open(Config{Directory: t.TempDir(), MaxBytes: 4 * fileBytes, Store: store, Network: network, Nodes: cluster})
		require.NoError(t, err)
		t.Cleanup(cache.Close)
		mux := transport.NewMux()
		cache.RegisterWorkerMethods(mux)
		nodes = append(nodes, testNode{Cache: cache, client: NewClient(mux, cache.GetWriterDirectories())})
	}
	return nodes
}

func (n testNode) writeExtent(t *testing.T, id model.ExtentID, content []byte) model.Extent {
	writer, err := n.client.Create(t.Context(), id)
	require.NoError(t, err)
	defer writer.Abort()
	_, err = writer.Write(content)
	require.NoError(t, err)
	extent, err := writer.Commit()
	require.NoError(t, err)
	return extent
}

func (n testNode) openExtent(t *testing.T, extent model.Extent) *File {
	file, err := n.client.Open(t.Context(), extent)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, file.Close()) })
	return file
}

func (n testNode) countFiles() int {
	entries, _ := os.ReadDir(n.getFileDirectory())
	return len(entries)
}

func requireContent(t *testing.T, file *File) {
	actual, err := io.ReadAll(io.NewSectionReader(file, 0, file.Size()))
	require.NoError(t, err)
	require.True(t, bytes.Equal(testContent, actual))
}

func readCounter(t *testing.T, counter prometheus.Counter) int64 {
	var metric metrics.Metric
	require.NoError(t, counter.Write(&metric))
	return int64(metric.GetCounter().GetValue())
}

// connectNodes leaves an idle stream connection from each node to each other one. It makes one handshake at a
// time, because a burst of them on a busy machine makes established connections time out.
func connectNodes(t *testing.T, nodes []testNode) {
	for _, to := range nodes {
		to.config.Network.HandleHTTP("GET /empty", http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
		for _, from := range nodes {
			require.Eventually(t, func() bool {
				response, err := from.config.Network.DoHTTP(to.config.Network.Self(), httptest.NewRequest(http.MethodGet, "/empty", nil))
				return err == nil && response.Body.Close() == nil
			}, time.Minute, time.Millisecond)
		}
	}
}

func TestCache_holderSendsEachByteOnceToAllNodes(t *testing.T) {
	prerequisite.SkipIfShort(t)
	nodes := startNodes(t, 11)
	connectNodes(t, nodes)
	for role, id := range map[string]model.ExtentID{"replica": testStage.NewExtentID(0), "origin": newLocalID(true)} {
		extent := nodes[0].writeExtent(t, id, testContent)
		sentBytes := chunkfile.SentBytes.WithLabelValues(role)
		sentBefore, failuresBefore := readCounter(t, sentBytes), readCounter(t, peerFailures)
		var group errgroup.Group
		mappings := make([][]byte, len(nodes))
		for index, node := range nodes {
			file := node.openExtent(t, extent)
			group.Go(func() (err error) {
				mappings[index], err = file.Map()
				return err
			})
		}
		require.NoError(t, group.Wait())
		for _, mapping := range mappings {
			require.True(t, bytes.Equal(testContent, mapping))
		}
		// On an overloaded machine a peer may time out. Its reader then asks the holder for one chunk.
		sent, failureCount := readCounter(t, sentBytes)-sentBefore, readCounter(t, peerFailures)-failuresBefore
		require.InDelta(t, extent.Size, sent, float64(failureCount*chunkfile.ChunkBytes))
		require.Less(t, sent, int64(len(nodes)/2)*extent.Size)
	}
	require.Equal(t, 1, nodes[0].countFiles(), "the replica's extent is used in place")
}

func TestCache_failedPeersFallBackToHolder(t *testing.T) {
	nodes := startNodes(t, 6)
	for _, node := range nodes[2:] {
		node.config.Network.Close()
	}
	for _, id := range []model.ExtentID{testStage.NewExtentID(0), newLocalID(true)} {
		requireContent(t, nodes[1].openExtent(t, nodes[0].writeExtent(t, id, testContent)))
	}
}

func TestFile_ReadAt_survivesLossOfCacheFile(t *testing.T) {
	nodes := startNodes(t, 2)
	file := nodes[1].openExtent(t, nodes[0].writeExtent(t, testStage.NewExtentID(0), testContent))
	faults := []func(){
		func() {},
		file.closeDescriptor,
		func() { nodes[1].evictFiles(time.Now().Add(time.Hour)) },
		func() { require.NoError(t, os.RemoveAll(nodes[1].config.Directory)) },
		func() {
			for _, entry := range nodes[1].listEntries() {
				if entry.file.IsLinked() {
					require.NoError(t, os.Truncate(entry.file.Path(), 0))
				}
			}
		},
	}
	propertytest.Check(t, func(t *rapid.T) {
		chunkIndex := rapid.IntRange(0, 7).Draw(t, "chunk")
		start := (chunkIndex+1)*chunkfile.ChunkBytes - rapid.IntRange(0, chunkfile.ChunkBytes).Draw(t, "distance")
		actual := make([]byte, rapid.IntRange(1, len(testContent)-start).Draw(t, "length"))
		faults[rapid.IntRange(0, len(faults)-1).Draw(t, "fault")]()
		_, err := file.ReadAt(actual, int64(start))
		require.NoError(t, err)
		require.True(t, bytes.HasPrefix(testContent[start:], actual))
	})
}

func TestFile_damagedOnlyCopyIsNeverReturned(t *testing.T) {
	nodes := startNodes(t, 2)
	for _, id := range []model.ExtentID{testStage.NewExtentID(0), newLocalID(true)} {
		extent := nodes[0].writeExtent(t, id, testContent)
		original := nodes[0].openExtent(t, extent)
		filetest.FlipBit(t, original.content.file.Name(), 100)
		// The second node opens the extent after the damage, because that may start a copy.
		for _, file := range []*File{original, nodes[1].openExtent(t, extent)} {
			_, err := file.ReadAt(make([]byte, 1), 100)
			require.Equal(t, status.Unavailable, status.GetCode(err))
		}
		require.Equal(t, !isNodeLocal(id), nodes[0].Holds(extent))
	}
}

func TestFile_damageAfterFirstUseIsDetectedAndRepaired(t *testing.T) {
	nodes := startNodes(t, 2)
	extent := nodes[0].writeExtent(t, testStage.NewExtentID(0), testContent)
	file := nodes[1].openExtent(t, extent)
	requireContent(t, file)
	path := nodes[1].listEntries()[0].file.Path()
	filetest.FlipBit(t, path, chunkfile.ChunkBytes)
	requireContent(t, file)

	// The next write changes an old modification time, whatever the resolution of the clock.
	require.NoError(t, os.Chtimes(path, time.Time{}, time.Unix(1, 0)))
	data, err := file.Map()
	require.NoError(t, err)
	verifyLastByte := func() error {
		file.GetMappedReads().RecordRead(data[len(data)-1:])
		file.client.unverified.err = nil
		return file.client.VerifyMappedReads()
	}
	require.NoError(t, verifyLastByte())
	filetest.FlipBit(t, path, extent.Size-1)
	require.ErrorIs(t, verifyLastByte(), chunkfile.ErrDamaged)
	require.ErrorIs(t, file.client.VerifyMappedReads(), chunkfile.ErrDamaged, "a concurrent call may have read the same page")

	repaired, err := nodes[1].openExtent(t, extent).Map()
	require.NoError(t, err)
	require.True(t, bytes.Equal(testContent, repaired))
	require.ErrorContains(t, verifyLastByte(), "modified while it was mapped")
	require.NoError(t, os.Truncate(path, 0))
	require.ErrorIs(t, verifyLastByte(), chunkfile.ErrDamaged)
}

func TestCreate_repeatedIDReplacesExtent(t *testing.T) {
	node := startNodes(t, 1)[0]
	for _, content := range []string{"first", "other", ""} {
		file := node.openExtent(t, node.writeExtent(t, testStage.NewExtentID(0), []byte(content)))
		require.NoError(t, iotest.TestReader(io.NewSectionReader(file, 0, file.Size()), []byte(content)))
		require.True(t, node.config.Store.Has(testStage.NewExtentID(0)))
	}
}

func TestFollow_readsDuringUpload(t *testing.T) {
	nodes := startNodes(t, 2)
	id := testStage.NewExtentID(0)
	spool, err := nodes[1].config.Store.CreateSpool()
	require.NoError(t, err)
	defer spool.Remove()
	result := make(chan error, 1)
	go func() { result <- nodes[0].config.Store.Pull(t.Context(), id, spool.Extent()) }()
	file, err := nodes[0].client.Follow(t.Context(), id)
	require.NoError(t, err)
	defer file.Close()

	_, err = spool.Write(testContent)
	require.NoError(t, err)
	var actual bytes.Buffer
	_, err = io.CopyN(&actual, file, 8*chunkfile.ChunkBytes)
	require.NoError(t, err)
	spool.Finish(nil)
	_, err = actual.ReadFrom(file)
	require.NoError(t, err)
	require.True(t, bytes.Equal(testContent, actual.Bytes()))
	require.NoError(t, <-result)

	repeated, err := nodes[0].client.Follow(t.Context(), id)
	require.NoError(t, err)
	defer repeated.Close()
	content, err := io.ReadAll(repeated)
	require.NoError(t, err)
	require.True(t, bytes.Equal(testContent, content))
}

func TestCache_evictsLeastRecentlyUsedThenIdleFiles(t *testing.T) {
	nodes := startNodes(t, 2)
	var extents []model.Extent
	for ordinal := range uint64(6) {
		extents = append(extents, nodes[0].writeExtent(t, testStage.NewExtentID(ordinal), testContent))
		requireContent(t, nodes[1].openExtent(t, extents[ordinal]))
	}
	require.Eventually(t, func() bool { return nodes[1].countFiles() == 4 }, time.Minute, time.Millisecond)
	require.False(t, nodes[1].Holds(extents[1]))
	acquired, err := nodes[1].Acquire(extents[2])
	require.NoError(t, err)
	nodes[1].evictFiles(time.Now().Add(idleRetention))
	require.Equal(t, 1, nodes[1].countFiles())
	acquired.Release()
	nodes[1].evictFiles(time.Now().Add(idleRetention))
	require.Zero(t, nodes[1].countFiles())
}

func TestCache_countsBlockTablesAgainstMaxBytes(t *testing.T) {
	nodes := startNodes(t, 2)
	extent := nodes[0].writeExtent(t, testStage.NewExtentID(0), make([]byte, nodes[1].config.MaxBytes))
	acquired, err := nodes[1].Acquire(extent)
	require.NoError(t, err)
	require.NoError(t, acquired.Load(t.Context(), 0, chunkfile.CountChunks(extent.Size)))
	acquired.Release()
	require.Eventually(t, func() bool { // A finished load may still hold its reference.
		nodes[1].evictFiles(time.Now())
		return nodes[1].countFiles() == 0
	}, time.Minute, time.Millisecond)
}

func TestCache_acquiredExtentRenewsItsOriginal(t *testing.T) {
	nodes := startNodes(t, 2)
	acquired, err := nodes[1].Acquire(nodes[0].writeExtent(t, newLocalID(true), testContent))
	require.NoError(t, err)
	defer acquired.Release()
	start := time.Now()
	nodes[1].touchSources()
	require.Eventually(t, func() bool { return nodes[0].listEntries()[0].LastUse.After(start) }, time.Minute, time.Millisecond)
}

func TestPrefetch_copiesOnlyAfterBurst(t *testing.T) {
	nodes := startNodes(t, 2)
	rare := nodes[0].writeExtent(t, testStage.NewExtentID(0), testContent)
	frequent := nodes[0].writeExtent(t, testStage.NewExtentID(1), testContent)
	for range burstCallCount - 1 {
		nodes[1].Prefetch([]model.Extent{rare, frequent})
	}
	nodes[1].Prefetch([]model.Extent{frequent})
	require.Eventually(t, func() bool { return nodes[1].estimatedBytes.Load() >= frequent.Size }, time.Minute, time.Millisecond)
	require.False(t, nodes[1].Holds(rare))
	nodes[0].config.Network.Close()
	requireContent(t, nodes[1].openExtent(t, frequent))
}

// Only the code Unavailable makes a gateway repeat the request.
func TestCache_fullDiskIsUnavailable(t *testing.T) {
	node := startNodes(t, 1)[0]
	ReadRows.Handle(node.config.Network.Mux(), func(context.Context, *RowsRequest) (*RowsResponse, error) {
		return &RowsResponse{Data: []byte("row")}, nil
	})
	extent := model.Extent{ID: testStage.NewExtentID(0), Size: 3, Repo: model.RepoID{1}}
	err := node.fillChunk(t.Context(), extent, 0, func(chunkfile.Chunk) error { return syscall.ENOSPC })
	require.ErrorIs(t, err, syscall.ENOSPC)
	require.Equal(t, status.Unavailable, status.GetCode(err))
}

func TestCache_earlyExpirySparesLongLivedExtents(t *testing.T) {
	nodes := startNodes(t, 2)
	id := newLocalID(true)
	id[len(id)-1] |= longLivedBit
	nodes[0].writeExtent(t, id, testContent[:100])
	nodes[0].writeExtent(t, newLocalID(true), testContent[:100])
	countFilesAfter := func(duration time.Duration) int {
		nodes[0].evictFiles(time.Now().Add(duration))
		return nodes[0].countFiles()
	}
	require.Equal(t, 2, countFilesAfter(minOwnRetention))
	nodes[1].RequestEarlyExpiry()
	require.Eventually(t, func() bool { return countFilesAfter(minOwnRetention) == 1 }, time.Minute, time.Millisecond)
	require.Equal(t, 1, countFilesAfter(time.Hour))
	require.Zero(t, countFilesAfter(LongLivedRetention))
}
