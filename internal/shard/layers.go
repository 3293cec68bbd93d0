package shard

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/maypok86/otter/v2"

	"gitfleet/internal/actorapi"
	"gitfleet/internal/catalog"
	"gitfleet/internal/model"
	"gitfleet/internal/status"
)

const (
	layerCacheBytes  = 64 << 20
	exportCacheBytes = 64 << 20
	layerLoadTimeout = 30 * time.Second
)

// layerCache holds encoded layers. A snapshot is immutable, so nothing is invalidated.
type layerCache struct {
	layers *otter.Cache[model.Snapshot, *actorapi.Payload]
}

type layerLoader = otter.LoaderFunc[model.Snapshot, *actorapi.Payload]

func newLayerCache(maxBytes uint64) layerCache {
	return layerCache{otter.Must(&otter.Options[model.Snapshot, *actorapi.Payload]{
		MaximumWeight: maxBytes,
		Weigher:       func(_ model.Snapshot, layer *actorapi.Payload) uint32 { return uint32(256 + len(layer.Data)) },
	})}
}

// getOrLoad calls load on a miss. Concurrent callers share that call, so it outlives the first one.
func (c layerCache) getOrLoad(ctx context.Context, snapshot model.Snapshot, load layerLoader) (*actorapi.Payload, error) {
	return c.layers.Get(ctx, snapshot, layerLoader(func(ctx context.Context, snapshot model.Snapshot) (*actorapi.Payload, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), layerLoadTimeout)
		defer cancel()
		return load(ctx, snapshot)
	}))
}

// getLayer returns an ancestor's layer to a worker. Any replica that has reached snapshot may answer.
func (s *Service) getLayer(ctx context.Context, snapshot *model.Snapshot) (*actorapi.Payload, error) {
	return s.layers.getOrLoad(ctx, *snapshot, s.loadLayer)
}

func (s *Service) loadLayer(ctx context.Context, snapshot model.Snapshot) (layer *actorapi.Payload, err error) {
	network := s.config.Network
	replicas := s.config.Directory.GetReplicas(snapshot.Repo.Shard())
	first := slices.Index(replicas, network.Self())
	if first < 0 {
		first = int(snapshot.Seq % math.MaxInt32) // Nodes choose the same replica, which exports the snapshot once.
	}
	for i := range replicas {
		if layer, err = exportLayerMethod.Call(ctx, network.Peer(replicas[(first+i)%len(replicas)]), &snapshot); err == nil {
			return layer, nil
		}
	}
	return nil, status.Errorf(status.Unavailable, "no replica supplied snapshot %d of repository %s: %v", snapshot.Seq, snapshot.Repo, err)
}

func (s *Service) exportLayer(ctx context.Context, snapshot *model.Snapshot) (*actorapi.Payload, error) {
	r, err := s.getReplica(snapshot.Repo.Shard())
	if err != nil {
		return nil, err
	}
	var seq uint64
	if err := r.viewUnreleased(snapshot.Repo, func(_ *catalog.Catalog, repository *model.Repository) { seq = repository.State.Seq }); err != nil {
		return nil, err
	}
	if seq < snapshot.Seq {
		return nil, status.Errorf(status.Unavailable, "the replica has applied sequence number %d", seq)
	}
	// Every node that owns a fork requests the same snapshot. The cache is separate from s.layers,
	// whose loads wait for this call.
	return s.exports.getOrLoad(ctx, *snapshot, func(ctx context.Context, snapshot model.Snapshot) (*actorapi.Payload, error) {
		return callActor(ctx, r, snapshot.Repo, actorapi.ExportLayer, &snapshot)
	})
}
