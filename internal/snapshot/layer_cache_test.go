package snapshot

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
	"gitfleet/internal/support/quota"
	"gitfleet/internal/worker/actorapi"
	"gitfleet/internal/worker/layer"
)

func newTestSnapshot(seq uint64) model.Snapshot { return model.Snapshot{Seq: seq, EffectID: seq} }

func newTestLayer(snapshot model.Snapshot, packs ...*layer.Pack) *layer.Layer {
	return layer.New(&layer.Contents{Summary: layer.Summary{Seq: snapshot.Seq, EffectID: snapshot.EffectID}, Packs: packs})
}

func TestLayerCache_getLayer_repeatsOnlyFailedLoads(t *testing.T) {
	snapshot, loadCount := newTestSnapshot(1), 0
	expected, failure := newTestLayer(snapshot), errors.New("load failed")
	caller, cancel := context.WithCancel(t.Context())
	defer cancel()
	cache := newLayerCache(func(ctx context.Context, _ model.Snapshot, _ *layer.Layer) (*layer.Layer, error) {
		if loadCount++; loadCount == 1 {
			return nil, failure
		}
		cancel()
		return expected, ctx.Err()
	})
	_, err := cache.getLayer(caller, snapshot)
	require.ErrorIs(t, err, failure)
	for _, ctx := range []context.Context{caller, t.Context()} {
		actual, err := cache.getLayer(ctx, snapshot)
		require.NoError(t, err)
		require.Same(t, expected, actual)
	}
	require.Equal(t, 2, loadCount)
}

func TestLayerCache_getLayer_loadsOneWholeLayerForConcurrentSnapshots(t *testing.T) {
	var wholeCount atomic.Int32
	cache := newLayerCache(func(_ context.Context, snapshot model.Snapshot, base *layer.Layer) (*layer.Layer, error) {
		if base.Seq == 0 {
			wholeCount.Add(1)
		}
		return newTestLayer(snapshot), nil
	})
	var group sync.WaitGroup
	for index := range uint64(100) {
		group.Go(func() {
			snapshot := newTestSnapshot(1 + index/2)
			if actual, err := cache.getLayer(t.Context(), snapshot); assert.NoError(t, err) {
				assert.Equal(t, snapshot, actual.GetSnapshot(snapshot.Repo))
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
	for base, expectsWhole := range map[model.Snapshot]bool{first: false, {}: true, {Seq: 1, EffectID: 9}: true} {
		delta, err := cache.encodeDelta(t.Context(), &actorapi.LayerRequest{Snapshot: second, Base: base})
		require.NoError(t, err)
		require.Equal(t, expectsWhole, len(delta.Data) > len(shared.Data), "base %v", base)
	}
}

func TestLayerVersions_addVersion_boundsReachableBytes(t *testing.T) {
	versions, data := new(layerVersions), make([]byte, 1<<20)
	for seq := range uint64(1000) {
		versions.addVersion(newTestLayer(newTestSnapshot(seq), &layer.Pack{Data: data}), int64(quota.LayerCache/2))
		reachableBytes := int64(len(versions.layers) * len(data))
		require.InEpsilon(t, reachableBytes, versions.size, 0.01)
		require.LessOrEqual(t, reachableBytes, int64(quota.LayerCache))
	}
}

func TestLayerCache_loadBaseAndEncodeDelta_sendsWholeLayerOnlyForLostBase(t *testing.T) {
	lost, kept, shared := newTestSnapshot(1), newTestSnapshot(2), &layer.Pack{Data: make([]byte, 1000)}
	cache := newLayerCache(func(_ context.Context, snapshot model.Snapshot, _ *layer.Layer) (*layer.Layer, error) {
		if snapshot == lost {
			return nil, errors.New("the version was pruned")
		}
		return newTestLayer(snapshot, shared), nil
	})
	for _, base := range []model.Snapshot{lost, kept} {
		delta, err := cache.loadBaseAndEncodeDelta(t.Context(), &actorapi.LayerRequest{Snapshot: newTestSnapshot(3), Base: base})
		require.NoError(t, err)
		require.Equal(t, base == lost, len(delta.Data) > len(shared.Data), "base %v", base)
	}
}
