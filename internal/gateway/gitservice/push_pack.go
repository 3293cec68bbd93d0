package gitservice

import (
	"bytes"
	"context"
	"io"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
)

// Push applies request, which is for c.Target. Every change of a ref, by any transport, goes through it.
func (c *Call) Push(ctx context.Context, request *shardapi.PushRequest) (*model.PushResult, error) {
	if err := c.CheckUpdates(request.Updates); err != nil {
		return nil, err
	}
	return c.Backend.Push(ctx, request)
}

// PushStream is Push for a pack of size bytes, which writePack produces on this node. With
// requiresSpool, it takes the path of a large pack at any size.
func (c *Call) PushStream(ctx context.Context, request *shardapi.PushRequest, size int64, requiresSpool bool, writePack func(io.Writer) error) (*model.PushResult, error) {
	if size <= model.MaxRowPackBytes && !requiresSpool {
		buffer := bytes.NewBuffer(make([]byte, 0, size))
		if err := writePack(buffer); err != nil {
			return nil, newSpoolError(err)
		}
		request.Pack = buffer.Bytes()
		return c.Push(ctx, request)
	}
	spool, err := c.Extents.CreateSpool()
	if err != nil {
		return nil, newSpoolError(err)
	}
	defer spool.Remove()
	err = writePack(spool)
	spool.Finish(err)
	if err != nil {
		return nil, newSpoolError(err)
	}
	request.Spool = new(spool.Extent())
	return c.Push(ctx, request)
}
