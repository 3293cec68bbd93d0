package shard

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/actorapi"
	"gitfleet/internal/model"
)

func TestLayerCache_getOrLoad_repeatsOnlyFailedLoads(t *testing.T) {
	cache, loadCount := newLayerCache(exportCacheBytes), 0
	expected, failure := &actorapi.Payload{Data: []byte("layer")}, errors.New("load failed")
	caller, cancel := context.WithCancel(t.Context())
	defer cancel()
	load := func(ctx context.Context, _ model.Snapshot) (*actorapi.Payload, error) {
		if loadCount++; loadCount == 1 {
			return nil, failure
		}
		cancel()
		return expected, ctx.Err()
	}
	_, err := cache.getOrLoad(caller, model.Snapshot{Seq: 1}, load)
	require.ErrorIs(t, err, failure)
	for _, ctx := range []context.Context{caller, t.Context()} {
		layer, err := cache.getOrLoad(ctx, model.Snapshot{Seq: 1}, load)
		require.NoError(t, err)
		require.Same(t, expected, layer)
	}
	require.Equal(t, 2, loadCount)
}
