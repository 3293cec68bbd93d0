package filestore

import (
	"context"
	"fmt"
	"slices"
	"time"

	"gitfleet/internal/cluster/health"
	"gitfleet/internal/model"
	"gitfleet/internal/storage/chunkfile"
	"gitfleet/internal/support/status"
)

const (
	chunksPath = "/blobs/v1/chunks"
	// ChunkTimeout bounds the transfer of one chunk from a live node.
	ChunkTimeout = 20 * time.Second
)

func (s *Store) serveChunks(request chunkfile.Request, send chunkfile.SendFunc) error {
	id := request.Extent.ID
	s.mutex.Lock()
	spool := s.spools[id]
	s.mutex.Unlock()
	if spool != nil {
		return send(spool.file, "spool")
	}
	file, err := s.Acquire(id)
	if err != nil {
		return err
	}
	defer file.Release()
	if size := request.Extent.Size; size > 0 && size != file.Size() { // A repair does not state the size.
		return status.Errorf(status.Unavailable, "extent %s has %d bytes on node %v, expected size %d", id, file.Size(), s.network.Self(), size)
	}
	return send(replicaSource{store: s, id: id, file: file}, "replica")
}

// replicaSource refuses a damaged chunk instead of waiting for its repair, because the
// requester may be the replica that the repair is waiting for.
type replicaSource struct {
	store *Store
	id    model.ExtentID
	file  *chunkfile.File
}

func (replicaSource) WaitForChunk(ctx context.Context, _ int) error { return ctx.Err() }

func (r replicaSource) ReadChunk(index int, buffer []byte) (chunkfile.Chunk, error) {
	chunk, err := r.file.ReadChunk(index, buffer)
	if err != nil {
		r.store.startVerification(r.id)
	}
	return chunk, err
}

// ListOtherReplicas returns the other replicas of an extent, rotated so that different values
// of rotation prefer different nodes.
func (s *Store) ListOtherReplicas(id model.ExtentID, rotation int) []model.NodeID {
	nodes := slices.DeleteFunc(slices.Clone(s.nodes.GetReplicas(id.UploadID().Shard)), func(node model.NodeID) bool {
		return node == s.network.Self()
	})
	if len(nodes) == 0 {
		return nil
	}
	start := (id.UploadID().Index + uint64(rotation)) % uint64(len(nodes))
	liveNodes := s.nodes.ListLiveNodes()
	var live, failed []model.NodeID
	for _, node := range slices.Concat(nodes[start:], nodes[:start]) {
		if _, found := slices.BinarySearch(liveNodes, node); found {
			live = append(live, node)
		} else {
			failed = append(failed, node)
		}
	}
	return append(live, failed...)
}

// FetchChunk passes one chunk of a replicated extent to consume. It tries extent.Node, if that
// is set, and the other replicas. If one stalls, consume may run more than once and concurrently.
func (s *Store) FetchChunk(ctx context.Context, extent model.Extent, index int, consume func(chunkfile.Chunk) error) error {
	nodes := s.ListOtherReplicas(extent.ID, index/chunkfile.ReadaheadChunks)
	if extent.Node != 0 {
		nodes = slices.Insert(nodes, 0, extent.Node)
	}
	read := health.HedgedRead[struct{}]{Network: s.network, Sources: nodes, Read: func(ctx context.Context, node model.NodeID) (struct{}, error) {
		ctx, cancel := context.WithTimeout(ctx, ChunkTimeout)
		defer cancel()
		return struct{}{}, chunkfile.Request{Extent: extent, First: index, Count: 1}.Fetch(ctx, s.network, node, chunksPath, consume)
	}}
	if _, err := read.Run(ctx); err != nil {
		return fmt.Errorf("%w: %w", status.Errorf(status.Unavailable, "fetch chunk %d of extent %s from nodes %v", index, extent.ID, nodes), err)
	}
	return nil
}
