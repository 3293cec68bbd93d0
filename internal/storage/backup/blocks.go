package backup

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/klauspost/compress/zstd"

	"gitfleet/internal/shard/backupapi"
	"gitfleet/internal/storage/objectstore"
)

const (
	// A bundle is uploaded once it has bundleBytes.
	bundleBytes          = 16 << 20
	maxConcurrentUploads = 4
)

// errDamaged marks stored data that is absent or differs from what was written.
var errDamaged = errors.New("the backup is damaged")

// The constructors fail only for invalid options.
var (
	getCompressor = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false), zstd.WithEncoderConcurrency(4))
		return encoder
	})
	getDecompressor = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil)
		return decoder
	})
)

// rangeReader is the part of objectstore.Store that reads bundles.
type rangeReader interface {
	GetRange(ctx context.Context, name string, offset, length int64) ([]byte, error)
}

// visitBlocks passes the verified content of each block to visit, in order. It reads adjacent blocks with one request.
func visitBlocks(ctx context.Context, source rangeReader, blocks []block, visit func(content []byte) error) error {
	for len(blocks) > 0 {
		first, count, length := blocks[0], 1, blocks[0].StoredSize
		for count < len(blocks) && blocks[count].Bundle == first.Bundle && blocks[count].Offset == first.Offset+length && length < backupapi.MaxReadBytes {
			length += blocks[count].StoredSize
			count++
		}
		name := first.Bundle.getObjectName()
		data, err := source.GetRange(ctx, name, first.Offset, length)
		switch {
		case errors.Is(err, fs.ErrNotExist):
			return fmt.Errorf("%w: %s is missing", errDamaged, name)
		case errors.Is(err, syscall.EIO):
			return fmt.Errorf("%w: the disk cannot read %s", errDamaged, name)
		case err != nil:
			return err
		case int64(len(data)) < length:
			return fmt.Errorf("%w: %s ends before byte %d", errDamaged, name, first.Offset+length)
		}
		for _, b := range blocks[:count] {
			content := data[b.Offset-first.Offset:][:b.StoredSize]
			if b.StoredSize < b.Size {
				content, err = decompressBlock(content, b.Size)
			}
			if err != nil || sha256.Sum256(content) != b.Hash {
				return fmt.Errorf("%w: the %d bytes at offset %d of %s do not match their checksum", errDamaged, b.StoredSize, b.Offset, name)
			}
			if err := visit(content); err != nil {
				return err
			}
		}
		blocks = blocks[count:]
	}
	return nil
}

// decompressBlock does not let a damaged header choose the size of an allocation.
func decompressBlock(data []byte, size int64) ([]byte, error) {
	var header zstd.Header
	if err := header.Decode(data); err != nil || header.FrameContentSize > uint64(size) {
		return nil, errDamaged
	}
	return getDecompressor().DecodeAll(data, make([]byte, 0, size))
}

func readBlock(ctx context.Context, source rangeReader, b block) (data []byte, err error) {
	err = visitBlocks(ctx, source, []block{b}, func(content []byte) error {
		data = content
		return nil
	})
	return data, err
}

// bundleWriter collects blocks into bundles and uploads those in the background. It is safe for concurrent use.
type bundleWriter struct {
	// ctx outlives the backup's own context, so that an interrupted backup can write a checkpoint.
	ctx   context.Context
	store objectstore.Store
	// uploadSlots has an element for each running upload, and uploading the content of each by object name.
	uploadSlots chan struct{}
	uploading   sync.Map
	uploads     sync.WaitGroup
	failure     atomic.Pointer[error]
	addedBytes  atomic.Int64

	mutex  sync.Mutex
	id     bundleID
	buffer []byte
	// sizes has a key for each bundle that this writer has begun.
	sizes sync.Map
}

func newBundleWriter(ctx context.Context, store objectstore.Store) *bundleWriter {
	return &bundleWriter{ctx: ctx, store: store, uploadSlots: make(chan struct{}, maxConcurrentUploads)}
}

// writeBlocks stores contents next to each other. The blocks are durable after flush.
func (w *bundleWriter) writeBlocks(contents ...[]byte) ([]block, error) {
	blocks, stored := make([]block, len(contents)), make([][]byte, len(contents))
	for index, content := range contents {
		stored[index] = compressIfSmaller(content)
		blocks[index] = block{StoredSize: int64(len(stored[index])), Size: int64(len(content)), Hash: sha256.Sum256(content)}
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for index := range blocks {
		if w.buffer == nil {
			_, _ = rand.Read(w.id[:]) // crypto/rand.Read never fails.
			w.buffer = make([]byte, 0, bundleBytes+backupapi.MaxReadBytes)
		}
		blocks[index].Bundle, blocks[index].Offset = w.id, int64(len(w.buffer))
		w.buffer = append(w.buffer, stored[index]...)
		w.sizes.Store(w.id, int64(len(w.buffer)))
		w.addedBytes.Add(blocks[index].StoredSize)
		if len(w.buffer) >= bundleBytes {
			w.startUpload()
		}
	}
	return blocks, w.getFailure()
}

// compressIfSmaller tries a sample first, because most bytes belong to packs, which are compressed already.
func compressIfSmaller(content []byte) []byte {
	const sampleBytes = 32 << 10
	sample := content[max(len(content)-sampleBytes, 0):]
	compressed := getCompressor().EncodeAll(sample, nil)
	if len(compressed) >= len(sample)*15/16 {
		return content
	}
	if len(sample) < len(content) {
		compressed = getCompressor().EncodeAll(content, nil)
	}
	if len(compressed) >= len(content) {
		return content
	}
	return compressed
}

// startUpload waits for a slot with the mutex held, which bounds the memory of all writers.
func (w *bundleWriter) startUpload() {
	name, data := w.id.getObjectName(), w.buffer
	w.uploadSlots <- struct{}{}
	w.uploading.Store(name, data)
	w.buffer = nil
	w.uploads.Go(func() {
		if err := w.store.Put(w.ctx, name, data); err != nil {
			w.failure.CompareAndSwap(nil, &err)
		}
		w.uploading.Delete(name)
		<-w.uploadSlots
	})
}

func (w *bundleWriter) getFailure() error {
	if failure := w.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

func (w *bundleWriter) flush() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.buffer != nil {
		w.startUpload()
	}
	w.uploads.Wait()
	return w.getFailure()
}

// GetRange implements rangeReader, also for blocks that are not in the store yet.
func (w *bundleWriter) GetRange(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	w.mutex.Lock()
	data, isPending := w.uploading.Load(name)
	if w.buffer != nil && name == w.id.getObjectName() {
		data, isPending = w.buffer, true
	}
	w.mutex.Unlock()
	if isPending {
		return bytes.Clone(data.([]byte)[offset:][:length]), nil
	}
	return w.store.GetRange(ctx, name, offset, length)
}
