package chunkcache

import (
	"context"
	"os"
	"path/filepath"
	"time"

	"gitfleet/internal/model"
	"gitfleet/internal/storage/chunkfile"
	"gitfleet/internal/storage/filestore"
	"gitfleet/internal/support/status"
)

// The flags in the last byte of a node-local id.
const (
	// oneOffBit marks an extent that is read only once.
	oneOffBit = 1 << iota
	// longLivedBit marks a result of Client.CreateLongLived. In the ids of release 679e562 it is random.
	longLivedBit
)

// LongLivedRetention is how long its origin keeps an unused long-lived extent, unless the cache is full.
const LongLivedRetention = 24 * time.Hour

// IsLongLived reports whether an extent of this node was created by Client.CreateLongLived.
func IsLongLived(extent model.Extent) bool { return extent.ID[len(extent.ID)-1]&longLivedBit != 0 }

func newLocalID(shared bool) model.ExtentID {
	id := filestore.NewLocalID()
	id[len(id)-1] = id[len(id)-1]&^longLivedBit | oneOffBit
	if shared {
		id[len(id)-1] &^= oneOffBit
	}
	return id
}

func isNodeLocal(id model.ExtentID) bool { return id.UploadID().Shard == model.SystemShard }

// IsOneOff reports whether an extent was created for a single response.
func IsOneOff(id model.ExtentID) bool { return isNodeLocal(id) && id[len(id)-1]&oneOffBit != 0 }

// isOwn reports whether this node has the only original of extent.
func (c *Cache) isOwn(extent model.Extent) bool {
	return isNodeLocal(extent.ID) && extent.Node == c.config.Network.Self()
}

// installLocal registers a finished temporary file as an extent of this node.
func (c *Cache) installLocal(extent model.Extent, temporaryPath string) error {
	path := filepath.Join(c.getFileDirectory(), extent.ID.String())
	if err := os.MkdirAll(c.getFileDirectory(), 0o700); err != nil {
		return err
	}
	if err := os.Rename(temporaryPath, path); err != nil {
		return err
	}
	// A damaged extent has no source for a repair. Once it is removed, it is derived again.
	file, err := chunkfile.Open(path, func(_ context.Context, index int, _ func(chunkfile.Chunk) error) error {
		c.Remove(extent)
		return status.Errorf(status.Unavailable, "chunk %d of node-local extent %s is damaged", index, extent.ID)
	})
	if err != nil {
		os.Remove(path)
		return err
	}
	c.addFile(extent, file).Release()
	return nil
}

// Remove deletes this node's cached file of extent. Its readers are not affected.
func (c *Cache) Remove(extent model.Extent) {
	c.mutex.Lock()
	file := c.files[extent]
	c.mutex.Unlock()
	if file != nil {
		c.removeFile(extent, file)
	}
}

// Discard removes a one-off extent from this node and from its origin, in the background.
func (c *Cache) Discard(extent model.Extent) {
	go func() {
		c.Remove(extent)
		// If the call fails, the extent expires.
		_, _ = discardMethod.Call(c.lifetime, c.config.Network.Peer(extent.Node), &extent)
	}()
}
