// Package layercache caches what is computed from immutable versions of repositories, and shares it
// among the nodes. Nothing is invalidated, and everything can be computed again.
//
// An inherited layer travels from a replica's log to the export cache of that node, to the layer
// cache of the repository's cache peer, to the layer cache of a fork's owner, and to a worker.
// Each hop carries only the delta from a version that the receiver has. The two caches are
// separate because loads of the second wait for the first. See journal/design/layer-distribution.md.
//
// A derived pack, such as the inherited part of a clone, is built by a worker of the one node
// that rendezvous hashing selects. The other nodes cache its location.
package layercache

import (
	"context"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
	"gitfleet/internal/storage/chunkcache"
	"gitfleet/internal/worker"
	"gitfleet/internal/worker/actorapi"
	"gitfleet/internal/worker/layer"
)

// The methods that the caches of different nodes call on each other.
var (
	exportLayerMethod    = transport.NewMethod[actorapi.LayerRequest, actorapi.Payload](116).WithTimeout(transport.WorkTimeout)
	buildDerivedMethod   = transport.NewMethod[actorapi.DeriveRequest, actorapi.DeriveResponse](117)
	findDerivedMethod    = transport.NewMethod[actorapi.DeriveRequest, actorapi.DeriveResponse](163)
	getCachedLayerMethod = transport.NewMethod[actorapi.LayerRequest, actorapi.Payload](125).WithTimeout(transport.WorkTimeout)
)

// Config holds the dependencies of the caches.
type Config struct {
	Network   *transport.Network
	Directory model.Directory
	Workers   *worker.Pool
	// WorkerMux serves the calls that workers make to their node.
	WorkerMux *transport.Mux
	// Chunks holds the extents of derived packs, and selects cache peers.
	Chunks *chunkcache.Cache
	// ExportLayer builds the layer at snapshot from this node's replica. base is the closest
	// cached version, or an empty layer.
	ExportLayer func(ctx context.Context, layerID model.LayerID, base *layer.Layer) (*layer.Layer, error)
}

// Serve creates the node's caches and serves them to its workers and to other nodes.
// stopExpiry ends the goroutines that remove their expired entries.
func Serve(config Config) (stopExpiry func()) {
	sources := &layerSources{config: config, exports: newLayerCache(config.ExportLayer)}
	layers := newLayerCache(sources.fetchLayer)
	actorapi.GetLayer.Handle(config.WorkerMux, layers.encodeBoundedDelta)
	exportLayerMethod.Handle(config.Network.Mux(), countSentBytes("replica", sources.exports.loadBaseAndEncodeDelta))
	getCachedLayerMethod.Handle(config.Network.Mux(), countSentBytes("cache_peer", layers.encodeDelta))

	derived := &derivedService{config: config, caches: newDerivedCaches()}
	actorapi.Derive.Handle(config.WorkerMux, derived.locateDerived)
	buildDerivedMethod.Handle(config.Network.Mux(), derived.buildDerived)
	actorapi.FindDerived.Handle(config.WorkerMux, derived.findDerived)
	findDerivedMethod.Handle(config.Network.Mux(), derived.findBuilt)
	return func() {
		sources.exports.repositories.StopAllGoroutines()
		layers.repositories.StopAllGoroutines()
		derived.caches.built.StopAllGoroutines()
		derived.caches.located.StopAllGoroutines()
	}
}
