package shard

import (
	"context"
	"math/rand/v2"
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
	layerLoadTimeout = 30 * time.Second
)

func newLayerCache() *otter.Cache[model.Snapshot, *actorapi.Payload] {
	return otter.Must(&otter.Options[model.Snapshot, *actorapi.Payload]{
		MaximumWeight: layerCacheBytes,
		Weigher:       func(_ model.Snapshot, layer *actorapi.Payload) uint32 { return uint32(256 + len(layer.Data)) },
	})
}

// getLayer returns an ancestor's layer to a worker. A snapshot is immutable, so any replica
// that has reached it may answer, and the answer is cached without invalidation.
func (s *Service) getLayer(ctx context.Context, snapshot *model.Snapshot) (*actorapi.Payload, error) {
	return s.layers.Get(ctx, *snapshot, otter.LoaderFunc[model.Snapshot, *actorapi.Payload](s.loadLayer))
}

func (s *Service) loadLayer(ctx context.Context, snapshot model.Snapshot) (layer *actorapi.Payload, err error) {
	// Other callers share this load, so it outlives the first one.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), layerLoadTimeout)
	defer cancel()
	network := s.config.Network
	replicas := s.config.Directory.GetReplicas(snapshot.Repo.Shard())
	first := slices.Index(replicas, network.Self())
	if first < 0 {
		first = rand.N(len(replicas) + 1)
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
	return callActor(ctx, r, snapshot.Repo, actorapi.ExportLayer, snapshot)
}
