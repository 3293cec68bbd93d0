package shard

import (
	"context"
	"slices"

	"gitfleet/internal/cluster/health"
	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
	"gitfleet/internal/worker/layer"
)

// An inherited layer travels from a replica's log to Service.exports, to Service.layers of the
// repository's cache peer, to Service.layers of a fork's owner, and to a worker. Each hop
// carries only the delta from a version that the receiver has. The two caches are separate
// because loads of the second wait for the first. See journal/layer-distribution.md.

// maxConcurrentReplays bounds the memory of the effects that are being applied to exports.
const maxConcurrentReplays = 4

type layerMethod = transport.Method[actorapi.LayerRequest, actorapi.Payload]

type layerHandler = func(context.Context, *actorapi.LayerRequest) (*actorapi.Payload, error)

func (s *Service) serveLayers() {
	s.layers, s.exports = newLayerCache(s.fetchLayer), newLayerCache(s.exportRetainedLayer)
	actorapi.GetLayer.Handle(s.config.WorkerMux, s.layers.encodeBoundedDelta)
	exportLayerMethod.Handle(s.config.Network.Mux(), countSentBytes("replica", s.exports.loadBaseAndEncodeDelta))
	getCachedLayerMethod.Handle(s.config.Network.Mux(), countSentBytes("cache_peer", s.layers.encodeDelta))
}

func countSentBytes(role string, handle layerHandler) layerHandler {
	sentBytes := layerSentBytes.WithLabelValues(role)
	return func(ctx context.Context, request *actorapi.LayerRequest) (*actorapi.Payload, error) {
		delta, err := handle(ctx, request)
		if err == nil {
			sentBytes.Add(float64(len(delta.Data)))
		}
		return delta, err
	}
}

// fetchLayer tries this node's replica or else the cache peer, and then the other replicas.
// Any replica that has reached snapshot may answer.
func (s *Service) fetchLayer(ctx context.Context, snapshot model.Snapshot, base *layer.Layer) (*layer.Layer, error) {
	self, replicas := s.config.Network.Self(), s.config.Directory.GetReplicas(snapshot.Repo.Shard())
	var sources []model.NodeID
	if slices.Contains(replicas, self) {
		sources = append(sources, self)
	} else if peer := s.config.Cache.ChoosePeer(replicas, snapshot.Repo[:]); peer != self {
		sources = append(sources, peer)
	}
	// The preferred leader, which also takes the pins and the pushes, comes last.
	for _, node := range slices.Backward(replicas) {
		if node != self {
			sources = append(sources, node)
		}
	}
	read := func(ctx context.Context, source model.NodeID) (*layer.Layer, error) {
		if source == self {
			return s.exports.getLayer(ctx, snapshot)
		}
		if slices.Contains(replicas, source) {
			return s.requestLayer(ctx, exportLayerMethod, source, snapshot, base)
		}
		// The rest of the timeout is left for the replicas.
		ctx, cancel := context.WithTimeout(ctx, layerLoadTimeout/2)
		defer cancel()
		return s.requestLayer(ctx, getCachedLayerMethod, source, snapshot, base)
	}
	isLost := func(err error) bool { return status.GetCode(err) == status.SnapshotLost }
	fetched, err := health.HedgedRead[*layer.Layer]{Network: s.config.Network, Sources: sources, Read: read, IsFinal: isLost}.Run(ctx)
	if err != nil && !isLost(err) {
		return nil, status.Errorf(status.Unavailable, "no replica supplied snapshot %d of repository %s: %v", snapshot.Seq, snapshot.Repo, err)
	}
	return fetched, err
}

func (s *Service) requestLayer(ctx context.Context, method layerMethod, node model.NodeID, snapshot model.Snapshot, base *layer.Layer) (*layer.Layer, error) {
	request := &actorapi.LayerRequest{Snapshot: snapshot, Base: base.GetSnapshot(snapshot.Repo)}
	delta, err := method.Call(ctx, s.config.Network.Peer(node), request)
	if err != nil {
		return nil, err
	}
	layerReceivedBytes.Add(float64(len(delta.Data)))
	return base.ApplyEncodedDelta(delta.Data)
}

// exportRetainedLayer is exportLayer, except that the leader reports a permanent failure as SnapshotLost.
func (s *Service) exportRetainedLayer(ctx context.Context, snapshot model.Snapshot, base *layer.Layer) (*layer.Layer, error) {
	l, leaderError := s.findLeader(func(int) model.ShardID { return snapshot.Repo.Shard() })
	exported, exportError := s.exportLayer(ctx, snapshot, base)
	if exportError == nil || leaderError != nil {
		return exported, exportError
	}
	isLost := false
	_ = l.viewConfirmedCatalog(ctx, func(c *catalog.Catalog) error { // Without a confirmation, exportError stands.
		// NotFound for a retained sequence number means that it has another effect id.
		isLost = !c.RetainsVersion(snapshot.Repo, snapshot.Seq) || status.GetCode(exportError) == status.NotFound
		return nil
	})
	if isLost {
		return nil, status.Errorf(status.SnapshotLost, "version %d of repository %s no longer exists", snapshot.Seq, snapshot.Repo)
	}
	return nil, exportError
}

// classifyLostSnapshot returns the error of a request whose repository could not load an inherited
// layer. A released repository has no pin, so its request is repeated and finds it deleted.
func (r *replica) classifyLostSnapshot(ctx context.Context, id model.RepoID, cause error) error {
	l, err := r.getLeader()
	if err != nil {
		return err
	}
	return l.viewConfirmedCatalog(ctx, func(c *catalog.Catalog) error {
		repository := c.GetRepository(id)
		if catalog.IsReleased(repository) {
			return status.Errorf(status.Unavailable, "%v", cause)
		}
		return status.Errorf(status.Conflict, "repository %s inherits data that a forced recovery dropped, and can only be deleted: %v", repository.Name, cause)
	})
}

// exportLayer builds a snapshot from this node's replica. A worker reads the database only if
// the log no longer has the effects after base.
func (s *Service) exportLayer(ctx context.Context, snapshot model.Snapshot, base *layer.Layer) (*layer.Layer, error) {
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
	// After any failure of the replay, the worker either succeeds or reports the cause.
	if replayed, err := s.replayLog(ctx, snapshot, base); err == nil && replayed.GetSnapshot(snapshot.Repo) == snapshot {
		return replayed, nil
	}
	whole, err := callActor(ctx, r, snapshot.Repo, actorapi.ExportLayer, &snapshot)
	if err != nil {
		return nil, err
	}
	return emptyLayer.ApplyEncodedDelta(whole.Data)
}

// replayLog advances replayed toward snapshot for as long as the log has the next effect.
func (s *Service) replayLog(ctx context.Context, snapshot model.Snapshot, replayed *layer.Layer) (*layer.Layer, error) {
	if err := s.replaySlots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.replaySlots.Release(1)
	for replayed.Seq < snapshot.Seq {
		logged, err := s.readEffects(ctx, &actorapi.EffectsRequest{Repo: snapshot.Repo, AfterSeq: replayed.Seq, UntilSeq: snapshot.Seq})
		if err != nil || logged.FirstSeq != replayed.Seq+1 || len(logged.Effects) == 0 {
			return replayed, err
		}
		effects, err := layer.DecodeEffects(logged.Effects)
		if err != nil {
			return nil, err
		}
		if replayed, err = replayed.Apply(effects); err != nil {
			return nil, err
		}
	}
	return replayed, nil
}
