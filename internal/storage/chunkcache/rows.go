package chunkcache

import (
	"context"
	"fmt"
	"slices"

	"gitfleet/internal/cluster/health"
	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
	"gitfleet/internal/storage/chunkfile"
	"gitfleet/internal/storage/filestore"
	"gitfleet/internal/support/status"
)

// ReadRows returns a chunk of a row extent. Each replica of the extent's shard serves it.
var ReadRows = transport.NewMethod[RowsRequest, RowsResponse](42).WithTimeout(transport.WorkTimeout)

// fetchRows passes a chunk of a row extent to consume. It asks this node's replica first, if there is one.
func (c *Cache) fetchRows(ctx context.Context, extent model.Extent, index int, consume func(chunkfile.Chunk) error) error {
	start := int64(index) * chunkfile.ChunkBytes
	request := &RowsRequest{Extent: extent, Start: start, End: min(start+chunkfile.ChunkBytes, extent.Size)}
	nodes := c.config.Store.ListOtherReplicas(extent.ID, 0)
	if c.isHolder(extent) {
		nodes = slices.Insert(nodes, 0, c.config.Network.Self())
	}
	read := health.HedgedRead[*RowsResponse]{Network: c.config.Network, Sources: nodes, AvoidsSlowSource: true, Read: func(ctx context.Context, node model.NodeID) (*RowsResponse, error) {
		ctx, cancel := context.WithTimeout(ctx, filestore.ChunkTimeout)
		defer cancel()
		return ReadRows.Call(ctx, c.config.Network.Peer(node), request)
	}}
	response, err := read.Run(ctx)
	if err != nil {
		return fmt.Errorf("%w: %w", status.Errorf(status.Unavailable, "read chunk %d of extent %s from nodes %v", index, extent.ID, nodes), err)
	}
	return consume(chunkfile.NewChunk(response.Data))
}

func (c *Cache) isHolder(extent model.Extent) bool {
	return slices.Contains(c.listHolders(extent), c.config.Network.Self())
}
