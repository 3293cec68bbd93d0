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
	// The chunks of a blob are striped over stripeCount cache peers. That spreads the load
	// of a hot blob and bounds the connections that one reader opens.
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
		for _, blob := range request.Blobs {
			c.Holds(blob)
		}
		return &empty{}, nil
	})
	discardMethod.Handle(network.Mux(), func(_ context.Context, blob *model.Blob) (*empty, error) {
		c.Remove(*blob)
		return &empty{}, nil
	})
}

func (c *Cache) serveChunks(request chunkfile.Request, send chunkfile.SendFunc) error {
	file, err := c.Acquire(request.Blob)
	if err != nil {
		return err
	}
	defer file.Release()
	if c.isOwn(request.Blob) {
		defer func() { c.lastOriginRead.Store(new(time.Now())) }()
		return send(file, "origin")
	}
	return send(file, "cache_peer")
}

// listHolders returns the nodes that have the original of blob.
func (c *Cache) listHolders(blob model.Blob) []model.NodeID {
	if isNodeLocal(blob.ID) {
		return []model.NodeID{blob.Node}
	}
	return c.config.Nodes.GetReplicas(blob.ID.Stage().Shard)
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

func (c *Cache) chooseChunkPeer(blob model.Blob, index int) model.NodeID {
	if IsOneOff(blob.ID) || blob.IsRows() && c.isHolder(blob) {
		return c.config.Network.Self()
	}
	return c.ChoosePeer(c.listHolders(blob), append(blob.ID[:], byte(index%stripeCount)))
}

// fillChunk handles a miss: it tries the cache peer, then the holders.
func (c *Cache) fillChunk(ctx context.Context, blob model.Blob, index int, store func(chunkfile.Chunk) error) error {
	consume := func(chunk chunkfile.Chunk) error {
		if err := store(chunk); err != nil { // With a full disk, the request is repeated at the next owner.
			return fmt.Errorf("%w: %w", status.Errorf(status.Unavailable, "store chunk %d of blob %s", index, blob.ID), err)
		}
		filledBytes.Add(float64(len(chunk.Data)))
		c.addStoredBytes(int64(len(chunk.Data)))
		return nil
	}
	self, peer := c.config.Network.Self(), c.chooseChunkPeer(blob, index)
	if peer == self {
		return c.fetchFromHolders(ctx, blob, index, consume)
	}
	fetch := func(ctx context.Context, source model.NodeID) (struct{}, error) {
		if source == peer {
			return struct{}{}, c.fetchFromCache(ctx, peer, blob, index, consume)
		}
		peerFailures.Inc()
		return struct{}{}, c.fetchFromHolders(ctx, blob, index, consume)
	}
	_, err := health.HedgedRead[struct{}]{Network: c.config.Network, Sources: []model.NodeID{peer, self}, Read: fetch}.Run(ctx)
	return err
}

func (c *Cache) fetchFromHolders(ctx context.Context, blob model.Blob, index int, consume func(chunkfile.Chunk) error) error {
	if isNodeLocal(blob.ID) {
		return c.fetchFromCache(ctx, blob.Node, blob, index, consume)
	}
	fetchFromReplicas := c.config.Store.FetchChunk
	if blob.IsRows() {
		fetchFromReplicas = c.fetchRows
	}
	return retryWhileConnecting(func() error { return fetchFromReplicas(ctx, blob, index, consume) })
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

func (c *Cache) fetchFromCache(ctx context.Context, node model.NodeID, blob model.Blob, index int, consume func(chunkfile.Chunk) error) error {
	ctx, cancel := context.WithTimeout(ctx, filestore.ChunkTimeout)
	defer cancel()
	request := chunkfile.Request{Blob: blob, First: index, Count: 1}
	err := retryWhileConnecting(func() error { return request.Fetch(ctx, c.config.Network, node, chunksPath, consume) })
	if err != nil {
		return fmt.Errorf("%w: %w", status.Errorf(status.Unavailable, "fetch chunk %d of blob %s from node %d", index, blob.ID, node), err)
	}
	return nil
}
