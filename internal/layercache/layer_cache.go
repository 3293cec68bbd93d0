package layercache

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/maypok86/otter/v2"
	"golang.org/x/sync/singleflight"

	"gitfleet/internal/model"
	"gitfleet/internal/support/budget"
	"gitfleet/internal/worker/actorapi"
	"gitfleet/internal/worker/layer"
)

const (
	// The versions of one repository are limited by their number and by half of the cache.
	maxCachedVersions    = 256
	versionOverheadBytes = 256
	layerIdleTimeout     = 3 * time.Minute
	layerLoadTimeout     = 30 * time.Second
)

var emptyLayer = new(layer.Layer)

// layerLoader returns the layer at snapshot. base is the closest cached version, or emptyLayer.
type layerLoader func(ctx context.Context, layerID model.LayerID, base *layer.Layer) (*layer.Layer, error)

// layerCache holds versions of layers, which share their memory. A snapshot is immutable, so
// nothing is invalidated.
type layerCache struct {
	load    layerLoader
	flights singleflight.Group

	// mutex guards the values of repositories.
	mutex        sync.Mutex
	repositories *otter.Cache[model.RepoID, *layerVersions]
}

// layerVersions lists the cached versions of one repository in order of insertion.
type layerVersions struct {
	layers []*layer.Layer
	// size is the sum of getVersionSize over layers.
	size int64
}

func (v *layerVersions) getVersionSize(index int) int64 {
	previous := emptyLayer
	if index > 0 {
		previous = v.layers[index-1]
	}
	return versionOverheadBytes + v.layers[index].EstimateUnsharedBytes(previous)
}

func (v *layerVersions) addVersion(added *layer.Layer, maxBytes int64) {
	v.layers = append(v.layers, added)
	v.size += v.getVersionSize(len(v.layers) - 1)
	for len(v.layers) > maxCachedVersions || len(v.layers) > 1 && v.size > maxBytes {
		v.size -= v.getVersionSize(0) + v.getVersionSize(1)
		v.layers = slices.Delete(v.layers, 0, 1)
		v.size += v.getVersionSize(0)
	}
}

func newLayerCache(load layerLoader) *layerCache {
	return &layerCache{load: load, repositories: otter.Must(&otter.Options[model.RepoID, *layerVersions]{
		MaximumWeight:    uint64(budget.LayerCache.GetBytes()),
		Weigher:          func(_ model.RepoID, versions *layerVersions) uint32 { return uint32(versions.size) },
		ExpiryCalculator: otter.ExpiryAccessing[model.RepoID, *layerVersions](layerIdleTimeout),
	})}
}

func (c *layerCache) addLayer(repo model.RepoID, added *layer.Layer) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	versions, found := c.repositories.GetIfPresent(repo)
	if !found {
		versions = new(layerVersions)
	}
	versions.addVersion(added, int64(c.repositories.GetMaximum()/2))
	c.repositories.Set(repo, versions)
}

// findClosest returns the newest version up to snapshot, or else the oldest one, or else emptyLayer.
func (c *layerCache) findClosest(layerID model.LayerID) (closest *layer.Layer, isExact bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	versions, found := c.repositories.GetIfPresent(layerID.Repo)
	if !found {
		return emptyLayer, false
	}
	for _, version := range slices.Backward(versions.layers) {
		if version.GetSnapshot(layerID.Repo) == layerID {
			return version, true
		}
		if closest == nil || computeDistance(version.Seq, layerID.Seq) < computeDistance(closest.Seq, layerID.Seq) {
			closest = version
		}
	}
	return closest, false
}

// computeDistance ranks every older version before the newer ones, because the log replays only forward.
func computeDistance(seq, targetSeq uint64) uint64 {
	if seq < targetSeq {
		return targetSeq - seq
	}
	return seq
}

// layerLoad is the result of a shared call of the loader.
type layerLoad struct {
	layerID model.LayerID
	layer   *layer.Layer
}

// getLayer loads snapshot on a miss. Concurrent callers share that load, so it outlives the first
// one. While a repository has no cached version, its other snapshots wait to use the first as base.
func (c *layerCache) getLayer(ctx context.Context, layerID model.LayerID) (*layer.Layer, error) {
	for ctx.Err() == nil {
		base, isExact := c.findClosest(layerID)
		if isExact {
			return base, nil
		}
		key := layerID
		if base == emptyLayer {
			key = model.LayerID{Repo: layerID.Repo}
		}
		result, err, _ := c.flights.Do(fmt.Sprint(key), func() (any, error) {
			loaded, err := c.loadLayer(context.WithoutCancel(ctx), layerID)
			return layerLoad{layerID, loaded}, err
		})
		if finished := result.(layerLoad); finished.layerID == layerID {
			return finished.layer, err
		}
	}
	return nil, ctx.Err()
}

func (c *layerCache) loadLayer(ctx context.Context, layerID model.LayerID) (*layer.Layer, error) {
	base, isExact := c.findClosest(layerID)
	if isExact {
		return base, nil
	}
	ctx, cancel := context.WithTimeout(ctx, layerLoadTimeout)
	defer cancel()
	loaded, err := c.load(ctx, layerID, base)
	if err == nil {
		c.addLayer(layerID.Repo, loaded)
	}
	return loaded, err
}

// computeDelta returns the whole layer if request.Base is not cached.
func (c *layerCache) computeDelta(ctx context.Context, request *actorapi.LayerRequest) (*layer.Delta, error) {
	base, isExact := c.findClosest(request.Base)
	if !isExact {
		base = emptyLayer
	}
	requested, err := c.getLayer(ctx, request.LayerID)
	if err != nil {
		return nil, err
	}
	return requested.ComputeDelta(base), nil
}

// encodeDelta answers another node.
func (c *layerCache) encodeDelta(ctx context.Context, request *actorapi.LayerRequest) (*actorapi.Payload, error) {
	delta, err := c.computeDelta(ctx, request)
	if err != nil {
		return nil, err
	}
	return &actorapi.Payload{Data: layer.Encode(delta)}, nil
}

// encodeBoundedDelta answers a worker.
func (c *layerCache) encodeBoundedDelta(ctx context.Context, request *actorapi.InheritRequest) (*actorapi.InheritResponse, error) {
	delta, err := c.computeDelta(ctx, &actorapi.LayerRequest{LayerID: request.LayerID, Base: request.Base})
	if err != nil {
		return nil, err
	}
	if size := int64(delta.Msgsize()); request.MaxBytes > 0 && size > request.MaxBytes {
		return &actorapi.InheritResponse{OmittedBytes: size}, nil
	}
	return &actorapi.InheritResponse{Data: layer.Encode(delta)}, nil
}

// loadBaseAndEncodeDelta is encodeDelta for a replica. The caller's base is often from another
// replica, because it asks the next one whenever one has not applied a snapshot yet.
func (c *layerCache) loadBaseAndEncodeDelta(ctx context.Context, request *actorapi.LayerRequest) (*actorapi.Payload, error) {
	if request.Base.Seq > 0 {
		_, _ = c.getLayer(ctx, request.Base) // A base that is no longer pinned may be gone.
	}
	return c.encodeDelta(ctx, request)
}
