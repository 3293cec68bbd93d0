package snapshot

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"

	"gitfleet/internal/model"
	"gitfleet/internal/worker/layer"
)

func TestLayerCache_getLayer_neverReturnsTheLayerOfAnotherCaller(t *testing.T) {
	var proceed chan struct{}
	cache := newLayerCache(func(_ context.Context, snapshot model.Snapshot, _ *layer.Layer) (*layer.Layer, error) {
		<-proceed
		return newTestLayer(snapshot), nil
	})
	synctest.Test(t, func(t *testing.T) {
		proceed = make(chan struct{})
		for _, snapshot := range []model.Snapshot{newTestSnapshot(1), newTestSnapshot(2), {Seq: 2, EffectID: 9}} {
			go func() {
				loaded, err := cache.getLayer(t.Context(), snapshot)
				if assert.NoError(t, err) {
					assert.Equal(t, snapshot, loaded.GetSnapshot(snapshot.Repo))
				}
			}()
		}
		synctest.Wait()
		close(proceed)
		synctest.Wait()
	})
}
