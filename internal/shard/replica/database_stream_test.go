package replica

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	metrics "github.com/prometheus/client_model/go"
	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/multiraft"
	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/cluster/transport/transporttest"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/storage/diskspace"
	"gitfleet/internal/storage/durable/durabletest"
	"gitfleet/internal/support/status"
	"gitfleet/internal/support/threads"
	"gitfleet/internal/worker/actorapi"
	"gitfleet/internal/worker/layer"
	"gitfleet/internal/worker/repodb"
)

const streamedSeq = 3

// streamFixture is an empty replica whose peer 1 has databases at streamedSeq.
type streamFixture struct {
	*Replica
	t               *testing.T
	sourceDirectory string
	databases       []model.LayerID
}

func newStreamFixture(t *testing.T, databaseCount int) *streamFixture {
	cluster := new(transporttest.Cluster)
	f := &streamFixture{t: t, sourceDirectory: t.TempDir()}
	source := &Store{config: Config{DataDirectory: f.sourceDirectory}}
	cluster.StartNetwork(t, 1).HandleHTTP("POST "+databaseBatchPath, transport.StreamHandler(source.serveDatabaseBatch))
	f.Replica = newTestReplica(t, Config{DataDirectory: t.TempDir(), Network: cluster.StartNetwork(t, 2), Disk: diskspace.NewFixedMonitor(diskspace.MinForExtents)}, catalog.MemoryStore{})
	require.NoError(t, repodb.CreateShardDirectory(repodb.GetShardDirectory(f.config.DataDirectory, f.id)))
	for range databaseCount {
		id := model.NewRepoID(f.id)
		writeDatabase(t, f.sourceDirectory, id, streamedSeq)
		f.databases = append(f.databases, model.LayerID{Repo: id, Seq: streamedSeq, EffectID: streamedSeq})
	}
	require.Eventually(t, func() bool { // A dial can time out on a busy machine.
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, databaseBatchPath, nil)
		response, err := f.config.Network.DoHTTP(1, request)
		return err == nil && response.Body.Close() == nil
	}, time.Minute, time.Millisecond)
	return f
}

func (f *streamFixture) runStream() (remaining []model.LayerID, err error) {
	stored, err := listPaths(repodb.GetShardDirectory(f.config.DataDirectory, f.id))
	require.NoError(f.t, err)
	return f.streamDatabases(f.t.Context(), 1, f.databases, stored)
}

func (f *streamFixture) getPath(index int) string {
	return repodb.GetPath(f.config.DataDirectory, f.databases[index].Repo)
}

// damageRecord flips a bit of the newest version, which is the last record of its page.
func damageRecord(t *testing.T, path string) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	content[3*repodb.PageSize-8] ^= 1
	require.NoError(t, os.WriteFile(path, content, 0o600))
}

func TestStreamDatabases_keepsOnlyABaseThatIsIntactAndCurrent(t *testing.T) {
	f := newStreamFixture(t, 7)
	directory := f.config.DataDirectory
	writeDatabase(t, directory, f.databases[0].Repo, streamedSeq)
	require.NoError(t, repodb.Remove(f.sourceDirectory, f.databases[0].Repo), "only the base has this one")
	writeDatabase(t, directory, f.databases[1].Repo, streamedSeq-1)
	writeDatabase(t, directory, f.databases[2].Repo, streamedSeq)
	damageRecord(t, f.getPath(2))
	require.NoError(t, os.WriteFile(f.getPath(3), nil, 0o600))
	require.NoError(t, os.WriteFile(f.getPath(4), []byte(writeDatabase(t, t.TempDir(), model.NewRepoID(f.id), streamedSeq)), 0o600))
	otherHistory := &actorapi.CheckpointRequest{Repo: f.databases[5].Repo, FirstSeq: 1}
	for seq := range uint64(streamedSeq) {
		otherHistory.Effects = append(otherHistory.Effects, layer.Encode(&layer.Effect{ID: 10 * (seq + 1), ParentID: 10 * seq}))
	}
	require.NoError(t, repodb.Checkpoint(directory, otherHistory, nil))

	remaining, err := f.runStream()
	require.NoError(t, err)
	require.Empty(t, remaining)
	for index, layerID := range f.databases {
		require.NoError(t, repodb.Verify(directory, layerID), "database %d", index)
	}
}

func TestStreamDatabases_storesNoFileThatIsDamagedOrOfAnotherVersion(t *testing.T) {
	f := newStreamFixture(t, 6)
	getSourcePath := func(index int) string { return repodb.GetPath(f.sourceDirectory, f.databases[index].Repo) }
	damageRecord(t, getSourcePath(0))
	require.NoError(t, os.Remove(getSourcePath(1)))
	require.NoError(t, os.Truncate(getSourcePath(2), repodb.MaxContentBytes+1))
	writeDatabase(t, f.sourceDirectory, f.databases[3].Repo, streamedSeq+1) // The export may have retained the earlier tables.
	f.databases[4].EffectID++

	remaining, err := f.runStream()
	require.NoError(t, err)
	require.Equal(t, f.databases[:5], remaining)
	for index := range remaining {
		require.NoFileExists(t, f.getPath(index))
	}
	require.NoError(t, repodb.Verify(f.config.DataDirectory, f.databases[5]))
}

func TestStreamDatabases_leavesTheFilesOfAReplicaWithState(t *testing.T) {
	f := newStreamFixture(t, 1)
	local := createLocalRepository(t, f.Replica, f.databases[0].Repo)
	content := writeDatabase(t, f.config.DataDirectory, local.Repo, local.Seq)
	remaining, err := f.runStream()
	require.NoError(t, err)
	require.Empty(t, remaining)
	require.NoError(t, repodb.Verify(f.getIncomingDirectory(), f.databases[0]))

	// The replica began to apply its log during a batch.
	batch := &databaseBatch{Replica: f.Replica, dataDirectory: f.config.DataDirectory, stored: map[string]bool{f.getPath(0): true}}
	require.Equal(t, status.Unavailable, status.GetCode(batch.writeFile(local.Repo, nil)))
	stored, err := os.ReadFile(f.getPath(0))
	require.NoError(t, err)
	require.Equal(t, content, string(stored))
}

func TestRenameDownload_replacesAnUnknownVersionOnlyInABase(t *testing.T) {
	f := newStreamFixture(t, 1)
	id, path := f.databases[0].Repo, f.getPath(0)
	replaceUnknownVersion := func() error {
		directory := t.TempDir()
		content := []byte(writeDatabase(t, directory, id, streamedSeq))
		copy(content[60:], "\x00\x00\xba\x4c") // The user version of SQLite's header.
		require.NoError(t, os.WriteFile(path, content, 0o600))
		return f.renameDownload(id, repodb.GetPath(directory, id), path)
	}
	require.NoError(t, replaceUnknownVersion())
	require.NoError(t, repodb.Verify(f.config.DataDirectory, f.databases[0]))
	createLocalRepository(t, f.Replica, id)
	require.ErrorContains(t, replaceUnknownVersion(), "format version")
}

func TestStreamDatabases_syncsOrRemovesEveryFile(t *testing.T) {
	for _, databaseCount := range []int{1, 8} { // The larger batch syncs the file system.
		f := newStreamFixture(t, databaseCount)
		runStream := func() error {
			_, err := f.runStream()
			return err
		}
		restore := durabletest.FailSyncs(t)
		require.ErrorContains(t, runStream(), "input/output error")
		restore()
		paths, err := filepath.Glob(filepath.Join(filepath.Dir(f.getPath(0)), "*"))
		require.NoError(t, err)
		require.Empty(t, paths)
		durabletest.RequireDurable(t, f.config.DataDirectory, runStream)

		// An earlier process has written the files and was killed before its sync.
		durabletest.RequireDurable(t, f.config.DataDirectory, func() error {
			for index := range f.databases {
				content, err := os.ReadFile(f.getPath(index))
				require.NoError(t, err)
				require.NoError(t, os.WriteFile(f.getPath(index), content, 0o600))
			}
			return runStream()
		})
	}
}

func TestStreamDatabases_boundsTheUnsyncedFilesOfAllBatchesTogether(t *testing.T) {
	f := newStreamFixture(t, databaseBatchSize+databaseBatchSize/2)
	info, err := os.Stat(repodb.GetPath(f.sourceDirectory, f.databases[0].Repo))
	require.NoError(t, err)
	readSyncedCount := func() int {
		var metric metrics.Metric
		require.NoError(t, snapshotDatabaseCounter.WithLabelValues("streamed").Write(&metric))
		return int(metric.GetCounter().GetValue())
	}
	initialCount, maxUnsyncedCount := readSyncedCount(), 0
	result := make(chan error, 1)
	go func() {
		_, err := f.streamDatabases(t.Context(), 1, f.databases, nil)
		result <- err
	}()
	for len(result) == 0 {
		paths, _ := listPaths(filepath.Dir(f.getPath(0))) // This precedes the count, so a delay can only lower the difference.
		maxUnsyncedCount = max(maxUnsyncedCount, len(paths)-(readSyncedCount()-initialCount))
	}
	require.NoError(t, <-result)
	require.LessOrEqual(t, maxUnsyncedCount, storeThresholdBytes/int(info.Size())+1)
	for _, layerID := range f.databases {
		require.NoError(t, repodb.CheckStoredSeq(f.config.DataDirectory, layerID))
	}
}

func TestDestroy_leavesOnlyTheFilesAsABase(t *testing.T) {
	r := openStoredReplica(t, new(transporttest.Cluster), 1, ignoringObserver{})
	writeCheckpoint := func() {
		r.Apply(1, nil)
		require.NoError(t, r.BeginCheckpoint(multiraft.Position{Index: 1, Term: 1})(t.Context()))
	}
	writeCheckpoint()
	purged := model.NewRepoID(r.id)
	writeDatabase(t, r.config.DataDirectory, purged, 1)
	r.config.KeepsBase = func(model.ShardID, model.RecoveryEpoch) bool { return true }
	require.NoError(t, r.Destroy())
	require.FileExists(t, repodb.GetPath(r.config.DataDirectory, purged))

	r, err := r.store.OpenReplica(nil, r.id, ignoringObserver{})
	require.NoError(t, err)
	require.Zero(t, r.GetCheckpoint())
	writeCheckpoint()
	require.NoFileExists(t, repodb.GetPath(r.config.DataDirectory, purged), "after the replica has caught up from the log")
}

func TestStore_IsUnverified_endsWithTheFirstFaultOfAScan(t *testing.T) {
	f := newExtentFixture(t)
	f.config.DataDirectory, f.config.Directory = f.directory, new(transporttest.Cluster)
	f.applyCommand(catalog.Command{Create: &model.Repository{Name: "a/stored", State: model.RepoState{ID: model.NewRepoID(f.id), Seq: 1}}})
	f.databaseScan = databaseScanState{isIncomplete: true, isUnverified: true}
	require.True(t, f.store.IsUnverified(f.id))
	require.False(t, f.store.IsComplete(f.id))
	require.Error(t, f.scanDatabasePage(&databaseCursor{isSelected: func(*model.Repository) bool { return true }}))
	require.False(t, f.store.IsUnverified(f.id))
	require.False(t, f.store.IsComplete(f.id))
}

func TestCopyDatabases_syncsAKeptFileOnALowDisk(t *testing.T) {
	r, _ := copyLaterDatabase(t, diskspace.MinForExtents-1, 1)
	layerID := model.LayerID{Repo: model.NewRepoID(r.id), Seq: 1}
	content := writeDatabase(t, t.TempDir(), layerID.Repo, layerID.Seq)
	durabletest.RequireDurable(t, repodb.GetShardDirectory(r.config.DataDirectory, r.id), func() error {
		require.NoError(t, os.WriteFile(repodb.GetPath(r.config.DataDirectory, layerID.Repo), []byte(content), 0o600))
		return r.copyDatabases(t.Context(), 1, []model.LayerID{layerID}, snapshotIndex)
	})
}

func TestServeDatabaseBatch_omitsEmptyTablesOnlyIfTheReceiverHasTheSame(t *testing.T) {
	f := newStreamFixture(t, 1)
	id := model.NewRepoID(f.id)
	creation := &actorapi.CheckpointRequest{Repo: id, FirstSeq: 1, Effects: [][]byte{layer.Encode(&layer.Effect{ID: 1})}}
	isWritten, err := repodb.CreateWithJournal(f.sourceDirectory, creation)
	require.NoError(t, err)
	require.True(t, isWritten)
	content, err := os.ReadFile(repodb.GetPath(f.sourceDirectory, id))
	require.NoError(t, err)

	source := &Store{config: Config{DataDirectory: f.sourceDirectory}}
	for checksum, expectedSize := range map[string]int{"": len(content), "00": len(content), getTablesChecksum(): len(content) - len(repodb.GetEmptyTables())} {
		response := httptest.NewRecorder()
		request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, databaseBatchPath+"?"+tablesParameter+"="+checksum, bytes.NewReader(id[:]))
		require.NoError(t, source.serveDatabaseBatch(response, request))
		require.Equal(t, 4+expectedSize, response.Body.Len())
		batch := new(databaseBatch)
		require.NoError(t, batch.readContent(response.Body))
		require.Equal(t, content, batch.content)
	}

	f.databases = append(f.databases, model.LayerID{Repo: id, Seq: 1, EffectID: 1})
	remaining, err := f.runStream()
	require.NoError(t, err)
	require.Empty(t, remaining)
	stored, err := os.ReadFile(f.getPath(1))
	require.NoError(t, err)
	require.Equal(t, content, stored)
}

func TestStreamedWork_hasASpareProcessorOnlyBetweenTransfers(t *testing.T) {
	work := streamedWork{ctx: t.Context()}
	for range 2 {
		_, err := work.transferBytes(func([]byte) (int, error) {
			require.False(t, work.isRunning)
			return 1, nil
		}, nil)
		require.NoError(t, err)
		require.Positive(t, threads.CountBlockingCalls())
	}
	work.stop()
	require.Eventually(t, func() bool { return threads.CountBlockingCalls() == 0 }, time.Minute, time.Millisecond)
}
