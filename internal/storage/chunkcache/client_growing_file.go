package chunkcache

import (
	"context"
	"errors"
	"io"
	"os"
	"sync"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
)

// GrowingFile reads an extent while filestore.Store.Pull writes it. One goroutine may call
// Read while others call ReadAt.
type GrowingFile struct {
	ctx        context.Context
	node       transport.Endpoint
	id         model.ExtentID
	readOffset int64

	// Only Read changes size and complete.
	mutex    sync.RWMutex
	content  sharedFile
	size     int64
	complete bool
	closed   bool
}

// Follow waits until a Pull of id has started on the node. Read also uses ctx.
func (c *Client) Follow(ctx context.Context, id model.ExtentID) (*GrowingFile, error) {
	f := &GrowingFile{ctx: ctx, node: c.node, id: id}
	if err := f.waitForBytes(-1); err != nil {
		return nil, err
	}
	return f, nil
}

// WaitForInstallation returns once Open can read extent, of which a GrowingFile reaches the end earlier.
func (c *Client) WaitForInstallation(ctx context.Context, extent *model.Extent) error {
	_, err := waitForInstallationMethod.Call(ctx, c.node, extent)
	return err
}

func (f *GrowingFile) waitForBytes(offset int64) error {
	response, err := followMethod.Call(f.ctx, f.node, &followRequest{ID: f.id, Offset: offset})
	if err != nil {
		return err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.closed {
		return os.ErrClosed
	}
	if err := f.content.switchTo(response.Inode, response.Paths...); err != nil {
		return err
	}
	f.size, f.complete = response.Size, response.Complete
	return nil
}

// Read blocks until more bytes have arrived, the extent has ended or the Pull has failed.
func (f *GrowingFile) Read(output []byte) (int, error) {
	if f.readOffset >= f.size && !f.complete {
		if err := f.waitForBytes(f.readOffset); err != nil {
			return 0, err
		}
	}
	count, err := f.ReadAt(output, f.readOffset)
	f.readOffset += int64(count)
	if count > 0 && errors.Is(err, io.EOF) {
		err = nil
	}
	return count, err
}

// ReadAt reads from the bytes that have arrived, which include all that Read has returned.
func (f *GrowingFile) ReadAt(output []byte, offset int64) (int, error) {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	return readContent(output, offset, f.size, f.content.file.ReadAt)
}

// Close releases the descriptor.
func (f *GrowingFile) Close() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.closed = true
	return f.content.file.Close()
}
