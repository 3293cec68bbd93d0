package layercache

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
	"gitfleet/internal/support/budget"
	"gitfleet/internal/worker/actorapi"
	"gitfleet/internal/worker/layer"
)

func newTestSnapshot(seq uint64) model.LayerID { return model.LayerID{Seq: seq, EffectID: seq} }

func newTestLayer(layerID model.LayerID, packs ...*layer.Pack) *layer.Layer {
	return layer.New(&layer.Contents{Summary: layer.Summary{Seq: layerID.Seq, EffectID: layerID.EffectID}, Packs: packs})
}

func TestLayerCache_getLayer_repeatsOnlyFailedLoads(t *testing.T) {
	layerID, loadCount := newTestSnapshot(1), 0
	expected, failure := newTestLayer(layerID), errors.New("load failed")
	caller, cancel := context.WithCancel(t.Context())
	defer cancel()
	cache := newLayerCache(func(ctx context.Context, _ model.LayerID, _ *layer.Layer) (*layer.Layer, error) {
		if loadCount++; loadCount == 1 {
			return nil, failure
		}
		cancel()
		return expected, ctx.Err()
	})
	_, err := cache.getLayer(caller, layerID)
	require.ErrorIs(t, err, failure)
	for _, ctx := range []context.Context{caller, t.Context()} {
		actual, err := cache.getLayer(ctx, layerID)
		require.NoError(t, err)
		require.Same(t, expected, actual)
	}
	require.Equal(t, 2, loadCount)
}

func TestLayerCache_getLayer_loadsOneWholeLayerForConcurrentSnapshots(t *testing.T) {
	var wholeCount atomic.Int32
	cache := newLayerCache(func(_ context.Context, layerID model.LayerID, base *layer.Layer) (*layer.Layer, error) {
		if base.Seq == 0 {
			wholeCount.Add(1)
		}
		return newTestLayer(layerID), nil
	})
	var group sync.WaitGroup
	for index := range uint64(100) {
		group.Go(func() {
			layerID := newTestSnapshot(1 + index/2)
			if actual, err := cache.getLayer(t.Context(), layerID); assert.NoError(t, err) {
				assert.Equal(t, layerID, actual.GetSnapshot(layerID.Repo))
			}
		})
	}
	group.Wait()
	require.EqualValues(t, 1, wholeCount.Load())
}

func TestLayerCache_encodeDelta_sendsWholeLayerOnlyForUnknownBase(t *testing.T) {
	cache, shared := newLayerCache(nil), &layer.Pack{Data: make([]byte, 1000)}
	first, second := newTestSnapshot(1), newTestSnapshot(2)
	cache.addLayer(first.Repo, newTestLayer(first, shared))
	cache.addLayer(first.Repo, newTestLayer(second, shared))
	for base, expectsWhole := range map[model.LayerID]bool{first: false, {}: true, {Seq: 1, EffectID: 9}: true} {
		delta, err := cache.encodeDelta(t.Context(), &actorapi.LayerRequest{LayerID: second, Base: base})
		require.NoError(t, err)
		require.Equal(t, expectsWhole, len(delta.Data) > len(shared.Data), "base %v", base)
	}
}

func TestLayerVersions_addVersion_boundsReachableBytes(t *testing.T) {
	versions, data := new(layerVersions), make([]byte, 1<<20)
	for seq := range uint64(1000) {
		versions.addVersion(newTestLayer(newTestSnapshot(seq), &layer.Pack{Data: data}), int64(budget.LayerCache/2))
		reachableBytes := int64(len(versions.layers) * len(data))
		require.InEpsilon(t, reachableBytes, versions.size, 0.01)
		require.LessOrEqual(t, reachableBytes, int64(budget.LayerCache))
	}
}

func TestLayerCache_loadBaseAndEncodeDelta_sendsWholeLayerOnlyForLostBase(t *testing.T) {
	lost, kept, shared := newTestSnapshot(1), newTestSnapshot(2), &layer.Pack{Data: make([]byte, 1000)}
	cache := newLayerCache(func(_ context.Context, layerID model.LayerID, _ *layer.Layer) (*layer.Layer, error) {
		if layerID == lost {
			return nil, errors.New("the version was pruned")
		}
		return newTestLayer(layerID, shared), nil
	})
	for _, base := range []model.LayerID{lost, kept} {
		delta, err := cache.loadBaseAndEncodeDelta(t.Context(), &actorapi.LayerRequest{LayerID: newTestSnapshot(3), Base: base})
		require.NoError(t, err)
		require.Equal(t, base == lost, len(delta.Data) > len(shared.Data), "base %v", base)
	}
}
