package actor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
	"weak"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/errgroup"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/housekeeping"
	"gitfleet/internal/model"
	"gitfleet/internal/support/budget"
	"gitfleet/internal/support/panics"
	"gitfleet/internal/support/scheduler"
	"gitfleet/internal/support/status"
	"gitfleet/internal/support/wait"
	"gitfleet/internal/worker/actorapi"
	"gitfleet/internal/worker/layer"
)

const (
	// layerTimeout bounds the load of a layer, which no single caller may cancel.
	layerTimeout  = time.Minute
	maxDeltaBases = 256
	// layerCopyCount covers the received frame, its payload and the decoded layer.
	layerCopyCount = 3
	// A load that has waited for minJitteredWait is delayed by up to maxLoadJitter.
	minJitteredWait, maxLoadJitter = 250 * time.Millisecond, 5 * time.Second
)

// maxUnmergedRefBytes of ref entries in a lineage leave an exclusive worker room to load another layer.
const maxUnmergedRefBytes = 32 << 20

// sharedLayer is a decoded ancestor. All forks in a worker share it.
type sharedLayer struct {
	*layer.Layer
	openPacks []*odb.Pack
}

// inheritance is a loaded model.Lineage.
type inheritance struct {
	format  object.Format
	lineage model.Lineage
	// layers has one element per ancestor; packs is the concatenation of their packs.
	layers []*layer.Layer
	packs  []*odb.Pack
	refs   layer.Refs
	// The first mergedCount layers have no refs. After loadInheritance that is none or all of them.
	mergedCount int
}

func (h *Host) newStore(inherited *inheritance, ownPacks []*odb.Pack) *odb.Store {
	return odb.NewStore(inherited.format, h.objects, append(slices.Clip(inherited.packs), ownPacks...)).WithRestriction(h.newRestriction(inherited))
}

// openLineage returns the objects that a repository with lineage inherits.
func (h *Host) openLineage(ctx context.Context, format object.Format, lineage model.Lineage) (*odb.Store, error) {
	inherited, err := h.loadInheritance(ctx, format, lineage)
	if err != nil {
		return nil, err
	}
	return h.newStore(inherited, nil).WithAccount(budget.FromContext(ctx)), nil
}

func (h *Host) loadInheritance(ctx context.Context, format object.Format, lineage model.Lineage) (*inheritance, error) {
	if merged := h.resident.findMergedInheritance(lineage); merged != nil {
		return merged, nil
	}
	inherited := &inheritance{format: format, lineage: lineage, layers: make([]*layer.Layer, 0, len(lineage.Ancestors))}
	pinLayer := func(layerID model.LayerID) *sharedLayer { return h.resident.pinLayer(ctx, layerID) }
	// In an exclusive worker, no quota bounds the memory of concurrent loads.
	concurrentCount := 1
	if h.quota != nil {
		concurrentCount = max(1, len(lineage.Ancestors))
	}
	var size, refBytes int64
	for layerIDs := range slices.Chunk(lineage.Ancestors, concurrentCount) {
		ancestors, err := loadMissing(layerIDs, pinLayer, func(layerID model.LayerID) (*sharedLayer, error) {
			return h.awaitLayer(ctx, layerID)
		})
		if err != nil {
			return nil, err
		}
		for _, ancestor := range ancestors {
			size += estimateLayerSize(ancestor.Layer)
			refBytes += ancestor.GetRefBytes()
			inherited.layers = append(inherited.layers, ancestor.Layer)
			inherited.packs = append(inherited.packs, ancestor.openPacks...)
		}
		if h.isTooLarge(size) {
			return nil, errLineageTooLarge
		}
		// If the last ancestor needs no flattening, its forks share the layers as that ancestor does.
		olderLayers := inherited.layers[:min(len(inherited.layers), len(lineage.Ancestors)-1)]
		if refBytes > maxUnmergedRefBytes && housekeeping.HasExcessRefs(olderLayers) {
			h.EvictAll() // Resident actors refer to the whole layers.
			inherited.mergeRefs()
		}
	}
	if inherited.mergedCount > 0 {
		return inherited, h.resident.addMergedInheritance(inherited, size-refBytes+inherited.refs.GetInheritedBytes())
	}
	inherited.refs = layer.InheritRefs(inherited.layers[lineage.RestrictedCount:])
	return inherited, nil
}

// mergeRefs moves the refs of the layers from i.mergedCount into i.refs.
func (i *inheritance) mergeRefs() {
	for ; i.mergedCount < len(i.layers); i.mergedCount++ {
		ancestor := i.layers[i.mergedCount]
		if i.mergedCount >= i.lineage.RestrictedCount {
			i.refs = i.refs.WithMergedAncestor(ancestor)
		}
		i.layers[i.mergedCount] = ancestor.WithoutRefs()
	}
}

// loadAncestorRefs returns the refs that the ancestors [first, end) of inherited combine to.
func (h *Host) loadAncestorRefs(ctx context.Context, inherited *inheritance, first, end int) (layer.Refs, error) {
	if inherited.mergedCount == 0 {
		return layer.InheritRefs(inherited.layers[first:end]), nil
	}
	if first == inherited.lineage.RestrictedCount && end == len(inherited.layers) {
		return inherited.refs, nil
	}
	reloaded, err := h.loadInheritance(ctx, inherited.format, model.Lineage{Ancestors: inherited.lineage.Ancestors[first:end]})
	if err != nil {
		return layer.Refs{}, err
	}
	return reloaded.refs, nil
}

// countPacks returns the number of packs in the oldest layerCount layers.
func (i *inheritance) countPacks(layerCount int) (packCount int) {
	for _, ancestor := range i.layers[:layerCount] {
		packCount += len(ancestor.Packs)
	}
	return packCount
}

// quotaBytesPerRef covers the id and the rest of a database row, without the name.
const quotaBytesPerRef = 64

// measureAddedRefs returns the bytes by which refs exceed the inherited ones, or 0.
func (i *inheritance) measureAddedRefs(refs layer.Refs) int64 {
	all, inherited := refs.GetTotals(), i.refs.GetTotals()
	return int64(max(0, all.RefNameBytes-inherited.RefNameBytes+quotaBytesPerRef*(all.RefCount-inherited.RefCount)))
}

// loadMissing returns the value of each key. It loads concurrently those for which getCached returns nil.
func loadMissing[Key, Value any](keys []Key, getCached func(Key) *Value, load func(Key) (*Value, error)) ([]*Value, error) {
	values := make([]*Value, len(keys))
	var loads errgroup.Group
	for index, key := range keys {
		if values[index] = getCached(key); values[index] == nil {
			loads.Go(func() (err error) {
				defer panics.Recover(&err, status.Internal)
				values[index], err = load(key)
				return err
			})
		}
	}
	return values, loads.Wait()
}

// awaitLayer joins or starts the one load of snapshot.
func (h *Host) awaitLayer(ctx context.Context, layerID model.LayerID) (*sharedLayer, error) {
	select {
	case result := <-h.layerFlight.DoChan(fmt.Sprint(layerID), func() (loaded any, err error) {
		err = h.RunCall(context.Background(), func(ctx context.Context) (err error) {
			if loaded, err = h.loadLayer(ctx, layerID); errors.Is(err, budget.ErrOverLimit) {
				return errLineageTooLarge
			}
			return err
		})
		return loaded, err
	}):
		if result.Err != nil {
			return nil, fmt.Errorf("load ancestor %s at seq %d: %w", layerID.Repo, layerID.Seq, result.Err)
		}
		return result.Val.(*sharedLayer), nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (h *Host) loadLayer(ctx context.Context, layerID model.LayerID) (*sharedLayer, error) {
	if cached := h.resident.pinLayer(ctx, layerID); cached != nil {
		return cached, nil
	}
	ctx, cancel := context.WithTimeout(ctx, layerTimeout)
	defer cancel()
	permit, err := h.acquireLayerLoad(ctx, layerID.Repo)
	if err != nil {
		return nil, err
	}
	defer permit.Release()
	base := h.findDeltaBase(layerID.Repo)
	var delta *actorapi.InheritResponse
	_, err = requestCharged(ctx, layerCopyCount, func(maxBytes int64) (_ int64, err error) {
		request := &actorapi.InheritRequest{LayerID: layerID, Base: base.GetSnapshot(layerID.Repo), MaxBytes: maxBytes}
		if delta, err = actorapi.GetLayer.Call(ctx, h.node, request); err != nil {
			return 0, err
		}
		return delta.OmittedBytes, nil
	})
	if err != nil {
		return nil, err
	}
	loaded := new(sharedLayer)
	if loaded.Layer, err = base.ApplyEncodedDelta(delta.Data); err != nil {
		return nil, err
	}
	if h.isTooLarge(estimateLayerSize(loaded.Layer)) {
		return nil, errLineageTooLarge
	}
	if loaded.openPacks, err = h.openPacks(ctx, loaded.Packs); err != nil {
		return nil, err
	}
	h.deltaBases.Add(layerID.Repo, weak.Make(loaded.Layer))
	return loaded, h.resident.addLayer(layerID, loaded, packOverheadBytes+estimateLayerSize(loaded.Layer))
}

// acquireLayerLoad adds jitter to a long wait. While the index of a moving parent is fetched, the loads of its
// versions queue up in every worker of the cluster, and they would all resume at once.
func (h *Host) acquireLayerLoad(ctx context.Context, repo model.RepoID) (scheduler.Permit, error) {
	start, request := time.Now(), scheduler.Request{Key: repo.GetKey()}
	permit, err := h.layerLoads.Acquire(ctx, request)
	waitTime := time.Since(start)
	if err != nil || waitTime < minJitteredWait {
		return permit, err
	}
	permit.Release()
	wait.Sleep(ctx, rand.N(min(3*waitTime, maxLoadJitter)))
	return h.layerLoads.Acquire(ctx, request)
}

// deltaBaseCache refers to the last loaded layer of each ancestor, without keeping it in memory.
type deltaBaseCache = lru.Cache[model.RepoID, weak.Pointer[layer.Layer]]

func newDeltaBaseCache() *deltaBaseCache {
	cache, _ := lru.New[model.RepoID, weak.Pointer[layer.Layer]](maxDeltaBases) // Fails only for a size below 1.
	return cache
}

// findDeltaBase returns a version of repo's layer that is in memory, or the empty layer.
func (h *Host) findDeltaBase(repo model.RepoID) *layer.Layer {
	pointer, _ := h.deltaBases.Get(repo)
	return cmp.Or(pointer.Value(), new(layer.Layer))
}

// ExportLayer implements actorapi.ExportLayer. It bypasses the actor, whose activation
// may be waiting for another export.
func (h *Host) ExportLayer(ctx context.Context, layerID *model.LayerID) (*actorapi.Payload, error) {
	own, err := h.loadOwnLayer(ctx, layerID.Repo.GetKey(), *layerID, new(layer.Layer))
	if err != nil {
		return nil, err
	}
	if own.EffectID != layerID.EffectID {
		return nil, status.Errorf(status.NotFound, "repository %s has effect id %x at seq %d, expected %x: a forced recovery lost the snapshot",
			layerID.Repo, own.EffectID, layerID.Seq, layerID.EffectID)
	}
	if err := budget.FromContext(ctx).Charge(own.GetDecodedRefBytes()); err != nil {
		return nil, err
	}
	delta := own.ComputeDelta(new(layer.Layer))
	if err := budget.FromContext(ctx).Charge(2 * int64(delta.Msgsize())); err != nil { // The payload and its frame.
		return nil, err
	}
	return &actorapi.Payload{Data: layer.Encode(delta)}, nil
}
