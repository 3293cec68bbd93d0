package replica

import (
	"bufio"
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/storage/diskspace"
	"gitfleet/internal/storage/durable"
	"gitfleet/internal/support/failpoint"
	"gitfleet/internal/support/status"
	"gitfleet/internal/support/threads"
	"gitfleet/internal/worker/repodb"
)

// The receiver of a snapshot gets its small databases in batches, each with one request and one sync. The request
// has repository ids. For each, the response has a little-endian size of 4 bytes and the source's file, or the size 0.
// A size with emptyTablesFlag stands for a file that begins with the pages of a new database, and omits those.
//
// The receiver alone decides whether a file is right: it must be intact and have the effect that the snapshot's
// catalog names. The same check lets it keep a local file. Whatever a batch does not settle is left to copyDatabases.
// See journal/design/streamed-repair.md.

const (
	databaseBatchPath = "/databases"
	databaseBatchSize = 256
	// tablesParameter has the result of getTablesChecksum, and allows emptyTablesFlag. Release f6cda109 ignores and omits it.
	tablesParameter = "tables"
	emptyTablesFlag = 1 << 31
	// A batch buffers storeThresholdBytes of files in memory, and then writes and syncs them under Store.streamWriteSlot.
	// That bounds the writeback that a sync of the log can wait for, however many batches run.
	storeThresholdBytes = 1 << 20
	streamBufferBytes   = 64 << 10

	// The CPU time of each step for a small file.
	databaseReadCost  = 20 * time.Microsecond
	journalVerifyCost = 10 * time.Microsecond
	tablesVerifyCost  = 150 * time.Microsecond
	databaseWriteCost = 70 * time.Microsecond
)

// getTablesChecksum identifies the pages of a new database, which another release may write differently.
var getTablesChecksum = sync.OnceValue(func() string { return fmt.Sprintf("%x", sha256.Sum256(repodb.GetEmptyTables())) })

// receiveBuffers has values of databaseBatch.receivedContent, which would otherwise be most of a receiver's garbage.
var receiveBuffers = sync.Pool{New: func() any { return new([]byte) }}

// countUniqueBytes omits the pages of a new database, which the fixed costs include.
func countUniqueBytes(content []byte) int {
	if repodb.HasEmptyTables(content) {
		return len(content) - len(repodb.GetEmptyTables())
	}
	return len(content)
}

func estimateVerifyCost(content []byte) time.Duration {
	if repodb.HasEmptyTables(content) {
		return journalVerifyCost
	}
	return journalVerifyCost + tablesVerifyCost
}

func (s *Store) serveDatabaseBatch(w http.ResponseWriter, request *http.Request) error {
	const idSize = len(model.RepoID{})
	ids, err := io.ReadAll(io.LimitReader(request.Body, int64(databaseBatchSize*idSize+1)))
	if err != nil || len(ids)%idSize != 0 {
		return errors.Join(err, fmt.Errorf("the request has %d bytes, expected up to %d ids of %d bytes", len(ids), databaseBatchSize, idSize))
	}
	writer := bufio.NewWriterSize(w, streamBufferBytes)
	omitsTables := request.URL.Query().Get(tablesParameter) == getTablesChecksum()
	var content []byte
	for id := range slices.Chunk(ids, idSize) {
		if content, err = readDatabaseContent(s.config.DataDirectory, model.RepoID(id), content); err != nil {
			content = content[:0] // serveDatabase sends the file or reports the cause.
		}
		sent, flags := content, uint32(0)
		if omitsTables && repodb.HasEmptyTables(content) {
			sent, flags = content[len(repodb.GetEmptyTables()):], emptyTablesFlag
		}
		transport.AbortStreamOnError(waitForRepairCPU(request.Context(), databaseReadCost, len(sent)))
		_, _ = writer.Write(binary.LittleEndian.AppendUint32(writer.AvailableBuffer(), uint32(len(sent))|flags)) // The next write repeats an error.
		_, err := writer.Write(sent)
		transport.AbortStreamOnError(err)
	}
	transport.AbortStreamOnError(writer.Flush())
	return nil
}

func readDatabaseContent(dataDirectory string, id model.RepoID, buffer []byte) ([]byte, error) {
	threads.BeginBlockingCall()
	defer threads.EndBlockingCall()
	return repodb.ReadContent(dataDirectory, id, buffer)
}

// streamDatabases durably keeps or copies what it can of databases, and returns the others. stored has the paths
// that the shard's directory and the incoming directory had before the call.
func (r *Replica) streamDatabases(ctx context.Context, source model.NodeID, databases []model.LayerID, stored map[string]bool) (remaining []model.LayerID, err error) {
	kept, err := durable.OpenBatch(repodb.GetShardDirectory(r.config.DataDirectory, r.id))
	if err != nil {
		return nil, err
	}
	defer kept.Close()
	group, groupContext := errgroup.WithContext(ctx)
	slots := r.store.getSourceSlots(source).databases
	var mutex sync.Mutex
	for layerIDs := range slices.Chunk(databases, databaseBatchSize) {
		if err := slots.Acquire(groupContext, 1); err != nil {
			return nil, errors.Join(group.Wait(), err)
		}
		group.Go(func() error {
			defer slots.Release(1)
			batch := &databaseBatch{Replica: r, stored: stored}
			missing, err := batch.keepStoredFiles(groupContext, layerIDs)
			if err == nil && len(missing) > 0 {
				err = batch.copyFiles(groupContext, source, missing)
			}
			mutex.Lock()
			defer mutex.Unlock()
			remaining = append(remaining, batch.remaining...)
			for _, path := range batch.keptPaths {
				kept.Add(path) // An earlier process may have died before it synced the file.
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return remaining, kept.Sync()
}

// databaseBatch is the state of up to databaseBatchSize databases of a snapshot.
type databaseBatch struct {
	*Replica
	stored    map[string]bool
	remaining []model.LayerID
	keptPaths []string
	content   []byte

	// dataDirectory receives the copies.
	dataDirectory string
	files         *durable.Batch
	// received lists the verified copies that are not stored yet. receivedContent is their concatenation.
	received        []receivedFile
	receivedContent []byte
}

type receivedFile struct {
	id   model.RepoID
	size int
}

// keepStoredFiles adds the local files that are right to b.keptPaths, and returns the databases whose file is absent, outdated or damaged.
func (b *databaseBatch) keepStoredFiles(ctx context.Context, layerIDs []model.LayerID) (missing []model.LayerID, err error) {
	for _, layerID := range layerIDs {
		path := repodb.GetPath(b.config.DataDirectory, layerID.Repo)
		if incomingPath := repodb.GetPath(b.getIncomingDirectory(), layerID.Repo); b.stored[incomingPath] || b.stored[incomingPath+baseSuffix] {
			b.remaining = append(b.remaining, layerID)
			continue
		}
		if !b.stored[path] {
			missing = append(missing, layerID)
			continue
		}
		b.content, err = readDatabaseContent(b.config.DataDirectory, layerID.Repo, b.content)
		if err := waitForRepairCPU(ctx, databaseReadCost+estimateVerifyCost(b.content), countUniqueBytes(b.content)); err != nil {
			return nil, err
		}
		if err == nil {
			err = b.verifyContent(layerID)
		}
		switch status.GetCode(err) {
		case "":
			b.keptPaths = append(b.keptPaths, path)
			snapshotDatabaseCounter.WithLabelValues("kept").Inc()
		case status.Corrupt:
			missing = append(missing, layerID)
		default:
			b.remaining = append(b.remaining, layerID)
		}
	}
	return missing, nil
}

func (b *databaseBatch) verifyContent(layerID model.LayerID) error {
	return threads.RunBlockingCall(func() error { return repodb.VerifyContent(b.content, layerID) })
}

// copyFiles leaves no unsynced file, unless the process ends.
func (b *databaseBatch) copyFiles(ctx context.Context, source model.NodeID, layerIDs []model.LayerID) (err error) {
	var ids []byte
	for _, layerID := range layerIDs {
		ids = append(ids, layerID.Repo[:]...)
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, databaseBatchPath+"?"+tablesParameter+"="+getTablesChecksum(), bytes.NewReader(ids))
	if err != nil {
		return err
	}
	response, err := b.config.Network.DoHTTP(source, request)
	if status.GetCode(err) == status.Internal { // Release 06eae7c answers with HTTP status 404.
		b.remaining = append(b.remaining, layerIDs...)
		return nil
	}
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if err := b.openDirectory(); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, b.files.Close()) }()
	buffer := receiveBuffers.Get().(*[]byte)
	b.receivedContent = (*buffer)[:0]
	defer func() {
		*buffer = b.receivedContent
		receiveBuffers.Put(buffer)
	}()
	reader := bufio.NewReaderSize(response.Body, streamBufferBytes)
	for _, layerID := range layerIDs {
		if err := b.readContent(reader); err != nil {
			return status.Errorf(status.Unavailable, "read the database of repository %s from node %v: %v", layerID.Repo, source, err)
		}
		if err := waitForRepairCPU(ctx, estimateVerifyCost(b.content)+databaseWriteCost, countUniqueBytes(b.content)); err != nil {
			return err
		}
		if b.verifyContent(layerID) != nil || b.config.Disk.CheckFreeBytes(diskspace.MinForExtents) != nil {
			b.remaining = append(b.remaining, layerID)
			continue
		}
		b.received, b.receivedContent = append(b.received, receivedFile{layerID.Repo, len(b.content)}), append(b.receivedContent, b.content...)
		if len(b.receivedContent) >= storeThresholdBytes {
			if err := b.storeReceivedFiles(ctx); err != nil {
				return err
			}
		}
	}
	_, err = io.Copy(io.Discard, reader) // The connection is reused only after the end of the response.
	return errors.Join(err, b.storeReceivedFiles(ctx))
}

func (b *databaseBatch) openDirectory() (err error) {
	b.dataDirectory = b.config.DataDirectory // A replica without state has nothing to preserve.
	if b.hasState() {
		b.dataDirectory = b.getIncomingDirectory()
		if err := b.createIncomingDirectory(); err != nil {
			return err
		}
	}
	b.files, err = durable.OpenBatch(repodb.GetShardDirectory(b.dataDirectory, b.id))
	return err
}

func (r *Replica) hasState() bool {
	appliedIndex, _ := QueryCatalog(r, (*catalog.Catalog).GetAppliedIndex)
	return appliedIndex > 0
}

func (b *databaseBatch) readContent(reader io.Reader) error {
	var header [4]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return err
	}
	field := binary.LittleEndian.Uint32(header[:])
	if b.content = b.content[:0]; field&emptyTablesFlag != 0 {
		b.content = append(b.content, repodb.GetEmptyTables()...)
	}
	start := len(b.content)
	size := start + int(field&^emptyTablesFlag)
	if size > repodb.MaxContentBytes {
		return fmt.Errorf("the size is %d, expected at most %d", size, repodb.MaxContentBytes)
	}
	b.content = slices.Grow(b.content, size-start)[:size]
	_, err := io.ReadFull(reader, b.content[start:])
	return err
}

// storeReceivedFiles writes and syncs the received files.
func (b *databaseBatch) storeReceivedFiles(ctx context.Context) error {
	if len(b.received) == 0 {
		return nil
	}
	if err := b.store.streamWriteSlot.Acquire(ctx, 1); err != nil {
		return err
	}
	defer b.store.streamWriteSlot.Release(1)
	received, content := b.received, b.receivedContent
	b.received, b.receivedContent = received[:0], content[:0]
	for index, file := range received {
		if err := b.writeFile(file.id, content[:file.size]); err != nil {
			return errors.Join(err, b.syncFiles(received[:index]))
		}
		content = content[file.size:]
	}
	failpoint.WaitIfHeld(failpoint.DatabaseBatchSync)
	return b.syncFiles(received)
}

func (b *databaseBatch) writeFile(id model.RepoID, content []byte) error {
	path := repodb.GetPath(b.dataDirectory, id)
	err := b.changeDatabaseEntry(b.dataDirectory, id, func() error {
		if b.dataDirectory == b.config.DataDirectory && b.hasState() { // A checkpoint may have written the file.
			return status.Errorf(status.Unavailable, "the replica of shard %d has begun to apply its log", b.id)
		}
		if b.stored[path] {
			if err := repodb.Remove(b.dataDirectory, id); err != nil {
				return err
			}
		}
		return threads.RunBlockingCall(func() error { return repodb.WriteContent(b.dataDirectory, id, content) })
	})
	if err == nil {
		b.files.Add(path)
	}
	return err
}

// syncFiles removes the written files after a failure, because the next fetch would find them intact in the page cache.
func (b *databaseBatch) syncFiles(written []receivedFile) error {
	err := b.files.Sync()
	if err == nil {
		snapshotDatabaseCounter.WithLabelValues("streamed").Add(float64(len(written)))
		return nil
	}
	for _, file := range written {
		err = errors.Join(err, repodb.Remove(b.dataDirectory, file.id))
	}
	b.databaseScanSignal.Notify() // A checkpoint may have written one of them since.
	return err
}
