package chunkcache

import (
	"context"
	"os"
	"path/filepath"

	"gitfleet/internal/model"
	"gitfleet/internal/storage/chunkfile"
	"gitfleet/internal/storage/filestore"
	"gitfleet/internal/support/status"
)

// oneOffBit, in the last byte of a node-local id, marks a blob that is read only once.
const oneOffBit = 1

func newLocalID(shared bool) model.BlobID {
	id := filestore.NewLocalID()
	id[len(id)-1] |= oneOffBit
	if shared {
		id[len(id)-1] &^= oneOffBit
	}
	return id
}

func isNodeLocal(id model.BlobID) bool { return id.Stage().Shard == model.SystemShard }

// IsOneOff reports whether a blob was created for a single response.
func IsOneOff(id model.BlobID) bool { return isNodeLocal(id) && id[len(id)-1]&oneOffBit != 0 }

// isOwn reports whether this node has the only original of blob.
func (c *Cache) isOwn(blob model.Blob) bool {
	return isNodeLocal(blob.ID) && blob.Node == c.config.Network.Self()
}

// installLocal registers a finished temporary file as a blob of this node.
func (c *Cache) installLocal(blob model.Blob, temporaryPath string) error {
	path := filepath.Join(c.getFileDirectory(), blob.ID.String())
	if err := os.MkdirAll(c.getFileDirectory(), 0o700); err != nil {
		return err
	}
	if err := os.Rename(temporaryPath, path); err != nil {
		return err
	}
	// A damaged blob has no source for a repair. Once it is removed, it is derived again.
	file, err := chunkfile.Open(path, func(_ context.Context, index int, _ func(chunkfile.Chunk) error) error {
		c.Remove(blob)
		return status.Errorf(status.Unavailable, "chunk %d of node-local blob %s is damaged", index, blob.ID)
	})
	if err != nil {
		os.Remove(path)
		return err
	}
	c.addFile(blob, file).Release()
	c.addStoredBytes(blob.Size)
	return nil
}

// Remove deletes this node's cached file of blob. Its readers are not affected.
func (c *Cache) Remove(blob model.Blob) {
	c.mutex.Lock()
	file := c.files[blob]
	c.mutex.Unlock()
	if file != nil {
		c.removeFile(blob, file)
	}
}

// Discard removes a one-off blob from this node and from its origin, in the background.
func (c *Cache) Discard(blob model.Blob) {
	go func() {
		c.Remove(blob)
		// If the call fails, the blob expires.
		_, _ = discardMethod.Call(c.lifetime, c.config.Network.Peer(blob.Node), &blob)
	}()
}
