package chunkcache

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"gitfleet/internal/cluster/health"
	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
	"gitfleet/internal/storage/chunkfile"
	"gitfleet/internal/storage/filestore"
	"gitfleet/internal/support/status"
)

const (
	chunksPath = "/cache/v1/chunks"
	// The chunks of an extent are striped over stripeCount cache peers. That spreads the load
	// of a hot extent and bounds the connections that one reader opens.
	stripeCount = 16
	// With at most maxDirectReaders nodes that are not holders, they all read from the holders:
	// a peer would add a copy to most transfers and save little.
	maxDirectReaders    = 2
	connectPollInterval = 50 * time.Millisecond
)

func (c *Cache) registerPeerMethods() {
	network := c.config.Network
	network.HandleHTTP("GET "+chunksPath, chunkfile.NewHandler(c.serveChunks))
	touchMethod.Handle(network.Mux(), func(_ context.Context, request *touchRequest) (*empty, error) {
		for _, extent := range request.Extents {
			c.Holds(extent)
		}
		return &empty{}, nil
	})
	expireEarlyMethod.Handle(network.Mux(), c.handleEarlyExpiry)
	discardMethod.Handle(network.Mux(), func(_ context.Context, extent *model.Extent) (*empty, error) {
		c.Remove(*extent)
		return &empty{}, nil
	})
}

func (c *Cache) serveChunks(request chunkfile.Request, send chunkfile.SendFunc) error {
	file, err := c.Acquire(request.Extent)
	if err != nil {
		return err
	}
	defer file.Release()
	if c.isOwn(request.Extent) {
		defer func() { c.lastOriginRead.Store(new(time.Now())) }()
		return send(file, "origin")
	}
	return send(file, "cache_peer")
}

// listHolders returns the nodes that have the original of extent.
func (c *Cache) listHolders(extent model.Extent) []model.NodeID {
	if isNodeLocal(extent.ID) {
		return []model.NodeID{extent.Node}
	}
	return c.config.Nodes.GetReplicas(extent.ID.UploadID().Shard)
}

// ChoosePeer returns the node through which the data with key is fetched, or this node if it
// reads from holders. Holders are not candidates, since a peer sends its data to every
// node. This node always is one, so a request is only forwarded to a node with a higher
// score, and nodes with different views of the cluster cannot form a cycle.
func (c *Cache) ChoosePeer(holders []model.NodeID, key []byte) model.NodeID {
	self := c.config.Network.Self()
	readers := []model.NodeID{self}
	for _, node := range c.config.Nodes.ListLiveNodes() {
		if node != self && !slices.Contains(holders, node) {
			readers = append(readers, node)
		}
	}
	if len(readers) <= maxDirectReaders {
		return self
	}
	return model.ChooseNode(readers, key)
}

func (c *Cache) chooseChunkPeer(extent model.Extent, index int) model.NodeID {
	if IsOneOff(extent.ID) || extent.IsRows() && c.isHolder(extent) {
		return c.config.Network.Self()
	}
	return c.ChoosePeer(c.listHolders(extent), append(extent.ID[:], byte(index%stripeCount)))
}

// fillChunk handles a miss: it tries the cache peer, then the holders.
func (c *Cache) fillChunk(ctx context.Context, extent model.Extent, index int, store func(chunkfile.Chunk) error) error {
	consume := func(chunk chunkfile.Chunk) error {
		if err := c.reserveRequiredBytes(int64(len(chunk.Data))); err != nil {
			return err
		}
		if err := store(chunk); err != nil { // With a full disk, the request is repeated at the next owner.
			return fmt.Errorf("%w: %w", status.Errorf(status.Unavailable, "store chunk %d of extent %s", index, extent.ID), err)
		}
		filledBytes.Add(float64(len(chunk.Data)))
		c.queueWriteback(extent, index)
		return nil
	}
	self, peer := c.config.Network.Self(), c.chooseChunkPeer(extent, index)
	if peer == self {
		return c.fetchFromHolders(ctx, extent, index, consume)
	}
	fetch := func(ctx context.Context, source model.NodeID) (struct{}, error) {
		if source == peer {
			return struct{}{}, c.fetchFromCache(ctx, peer, extent, index, consume)
		}
		peerFailures.Inc()
		return struct{}{}, c.fetchFromHolders(ctx, extent, index, consume)
	}
	_, err := health.HedgedRead[struct{}]{Network: c.config.Network, Sources: []model.NodeID{peer, self}, Read: fetch}.Run(ctx)
	return err
}

func (c *Cache) fetchFromHolders(ctx context.Context, extent model.Extent, index int, consume func(chunkfile.Chunk) error) error {
	if isNodeLocal(extent.ID) {
		return c.fetchFromCache(ctx, extent.Node, extent, index, consume)
	}
	fetchFromReplicas := c.config.Store.FetchChunk
	if extent.IsRows() {
		fetchFromReplicas = c.fetchRows
	}
	return retryWhileConnecting(func() error { return fetchFromReplicas(ctx, extent, index, consume) })
}

// retryWhileConnecting keeps the slow handshakes at the start of a burst from failing
// reads or diverting them to the holders.
func retryWhileConnecting(fetch func() error) error {
	for {
		if err := fetch(); !errors.Is(err, transport.ErrConnecting) {
			return err
		}
		time.Sleep(connectPollInterval)
	}
}

func (c *Cache) fetchFromCache(ctx context.Context, node model.NodeID, extent model.Extent, index int, consume func(chunkfile.Chunk) error) error {
	ctx, cancel := context.WithTimeout(ctx, filestore.ChunkTimeout)
	defer cancel()
	request := chunkfile.Request{Extent: extent, First: index, Count: 1}
	err := retryWhileConnecting(func() error { return request.Fetch(ctx, c.config.Network, node, chunksPath, consume) })
	if err != nil {
		return fmt.Errorf("%w: %w", status.Errorf(status.Unavailable, "fetch chunk %d of extent %s from node %v", index, extent.ID, node), err)
	}
	return nil
}
