package layercache

import (
	"context"
	"slices"

	"gitfleet/internal/cluster/health"
	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
	"gitfleet/internal/worker/layer"
)

// layerSources loads the layers that this node's workers and cache clients ask for.
type layerSources struct {
	config Config
	// exports holds the layers that were built from this node's replicas.
	exports *layerCache
}

type layerMethod = transport.Method[actorapi.LayerRequest, actorapi.Payload]

type layerHandler = func(context.Context, *actorapi.LayerRequest) (*actorapi.Payload, error)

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
func (s *layerSources) fetchLayer(ctx context.Context, layerID model.LayerID, base *layer.Layer) (*layer.Layer, error) {
	self, replicas := s.config.Network.Self(), s.config.Directory.GetReplicas(layerID.Repo.Shard())
	var sources []model.NodeID
	if slices.Contains(replicas, self) {
		sources = append(sources, self)
	} else if peer := s.config.Chunks.ChoosePeer(replicas, layerID.Repo[:]); peer != self {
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
			return s.exports.getLayer(ctx, layerID)
		}
		if slices.Contains(replicas, source) {
			return s.requestLayer(ctx, exportLayerMethod, source, layerID, base)
		}
		// The rest of the timeout is left for the replicas.
		ctx, cancel := context.WithTimeout(ctx, layerLoadTimeout/2)
		defer cancel()
		return s.requestLayer(ctx, getCachedLayerMethod, source, layerID, base)
	}
	isLost := func(err error) bool { return status.GetCode(err) == status.SnapshotLost }
	fetched, err := health.HedgedRead[*layer.Layer]{Network: s.config.Network, Sources: sources, Read: read, IsFinal: isLost, AvoidsSlowSource: true}.Run(ctx)
	if err != nil && !isLost(err) {
		return nil, status.Errorf(status.Unavailable, "no replica supplied snapshot %d of repository %s: %v", layerID.Seq, layerID.Repo, err)
	}
	return fetched, err
}

func (s *layerSources) requestLayer(ctx context.Context, method layerMethod, node model.NodeID, layerID model.LayerID, base *layer.Layer) (*layer.Layer, error) {
	request := &actorapi.LayerRequest{LayerID: layerID, Base: base.GetSnapshot(layerID.Repo)}
	delta, err := method.Call(ctx, s.config.Network.Peer(node), request)
	if err != nil {
		return nil, err
	}
	layerReceivedBytes.Add(float64(len(delta.Data)))
	return base.ApplyEncodedDelta(delta.Data)
}
