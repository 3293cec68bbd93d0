package chunkcache

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"gitfleet/internal/model"
	"gitfleet/internal/storage/chunkfile"
	"gitfleet/internal/support/status"
)

const (
	// maxOpenAttempts bounds the retries when the node replaces a file before the worker opens it.
	maxOpenAttempts = 4
	// descriptorLifetime makes an idle File release the disk space of a removed extent, and an
	// active one report its use to the node before a retired extent expires.
	descriptorLifetime = 15 * time.Second
)

var errFileReplaced = status.Errorf(status.Unavailable, "extent file was removed or replaced before it could be read")

// sharedFile is a worker's descriptor of a file that the node manages.
type sharedFile struct {
	file  *os.File
	inode uint64
}

// switchTo opens the first of paths that has inode, unless that file is already open.
// The number of an open inode is not reused.
func (s *sharedFile) switchTo(inode uint64, paths ...string) error {
	if s.file != nil && s.inode == inode {
		return nil
	}
	for _, path := range paths {
		file, err := os.Open(path)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err != nil {
			return err
		}
		if info, err := file.Stat(); err == nil && chunkfile.GetInode(info) == inode {
			s.close()
			s.file, s.inode = file, inode
			return nil
		}
		file.Close()
	}
	return errFileReplaced
}

func (s *sharedFile) close() {
	if s.file != nil {
		s.file.Close()
		s.file = nil
	}
}

// readContent implements io.ReaderAt for content of the given size. It calls read only
// with a non-empty range inside the content.
func readContent(output []byte, offset, size int64, read func([]byte, int64) (int, error)) (int, error) {
	switch {
	case offset < 0:
		return 0, status.Errorf(status.Internal, "read offset %d is negative", offset)
	case len(output) == 0:
		return 0, nil
	case offset >= size:
		return 0, io.EOF
	}
	count, err := read(output[:min(int64(len(output)), size-offset)], offset)
	if err == nil && count < len(output) {
		err = io.EOF
	}
	return count, err
}

// File reads an extent, asking the node for the chunks that it does not know to be loaded.
// It is safe for concurrent use.
type File struct {
	client *Client
	extent model.Extent
	// nextMiss is the chunk at which a sequential reader would miss next.
	nextMiss atomic.Int64
	mapping  atomic.Pointer[mapping]

	mutex   sync.RWMutex
	content sharedFile
	loaded  chunkfile.ChunkSet
	closed  bool
	expiry  *time.Timer // nil while no descriptor is open
}

// Open returns a reader of extent, which may outlive ctx. It loads no chunk.
func (c *Client) Open(ctx context.Context, extent model.Extent) (*File, error) {
	f := &File{client: c, extent: extent}
	if extent.IsRows() {
		return f, nil // Its effect may not have committed yet, and most row extents are never read.
	}
	if err := f.loadChunks(ctx, loadRequest{}, func() error { return nil }); err != nil {
		return nil, err
	}
	return f, nil
}

// Size returns the length of the extent.
func (f *File) Size() int64 { return f.extent.Size }

// loadChunks runs use, with the mutex held, on a file that has the requested chunks.
// If use finds them damaged, it runs again after a repair.
func (f *File) loadChunks(ctx context.Context, request loadRequest, use func() error) error {
	nextMiss := int(f.nextMiss.Load())
	request.Extent, request.Readahead = f.extent, max(request.First, 1) <= nextMiss && nextMiss < request.End
	for attempt := 1; ; attempt++ {
		response, err := loadMethod.Call(ctx, f.client.node, &request)
		if err == nil {
			err = f.applyResponse(response, request.End, use)
		}
		request.Repair = errors.Is(err, chunkfile.ErrDamaged)
		if !request.Repair && !errors.Is(err, errFileReplaced) || attempt == maxOpenAttempts {
			return err
		}
	}
}

func (f *File) applyResponse(response *loadResponse, end int, use func() error) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.closed {
		return os.ErrClosed
	}
	if err := f.content.switchTo(response.Inode, response.Path); err != nil {
		return err
	}
	if f.expiry == nil {
		f.expiry = time.AfterFunc(descriptorLifetime, f.closeDescriptor)
	}
	f.loaded = response.Loaded
	f.nextMiss.Store(int64(f.loaded.FindMissing(end, chunkfile.CountChunks(f.extent.Size))))
	return use()
}

func (f *File) closeDescriptor() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.expiry != nil {
		f.expiry.Stop()
		f.expiry = nil
	}
	f.content.close()
}

// ReadAt implements io.ReaderAt.
func (f *File) ReadAt(output []byte, offset int64) (int, error) {
	return readContent(output, offset, f.extent.Size, f.readRange)
}

func (f *File) readRange(output []byte, offset int64) (int, error) {
	read := func() error { return chunkfile.ReadVerified(f.content.file, f.extent.Size, output, offset) }
	first, end := chunkfile.FindChunks(offset, int64(len(output)))
	f.mutex.RLock()
	// A failed read is also a miss: the node repairs or replaces the file.
	hit := f.content.file != nil && f.loaded.FindMissing(first, end) == end && read() == nil
	f.mutex.RUnlock()
	if !hit {
		if err := f.loadChunks(context.Background(), loadRequest{First: first, End: end}, read); err != nil {
			return 0, err
		}
	}
	return len(output), nil
}

// Close releases the descriptor and the mapping. It is idempotent.
func (f *File) Close() (err error) {
	defer f.closeDescriptor()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if mapped := f.mapping.Swap(nil); mapped != nil {
		_ = f.client.unverified.verifyAll() // VerifyMappedReads reports a failure.
		err = mapped.close()
	}
	f.closed = true
	return err
}
