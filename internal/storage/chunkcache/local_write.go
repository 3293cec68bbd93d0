package chunkcache

import (
	"context"
	"io"

	"gitfleet/internal/model"
	"gitfleet/internal/storage/chunkfile"
)

// StartLocalWrite creates a node-local extent from what write produces, in the background and at the
// pace of the disk, and then calls finish. The context of write ends when the cache closes.
func (c *Cache) StartLocalWrite(write func(context.Context, io.Writer) error, finish func(model.Extent, error)) {
	c.background.Go(func() { finish(c.writeLocal(write)) })
}

func (c *Cache) writeLocal(write func(context.Context, io.Writer) error) (model.Extent, error) {
	file, err := chunkfile.NewWriter(c.getTemporaryDirectory(), chunkfile.DurableDirtyBytes)
	if err != nil {
		return model.Extent{}, err
	}
	defer file.Close()
	file.SetReserver(c.reserveSharedBytes)
	if err := write(c.lifetime, file); err != nil {
		return model.Extent{}, err
	}
	if err := file.Finish(); err != nil {
		return model.Extent{}, err
	}
	extent := model.Extent{ID: newLocalID(true), Size: file.Size(), Node: c.config.Network.Self()}
	return extent, c.installLocal(extent, file.Path())
}

// GetMaxBytes returns Config.MaxBytes.
func (c *Cache) GetMaxBytes() int64 { return c.config.MaxBytes }
