package layercache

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
	cache := newLayerCache(func(_ context.Context, layerID model.LayerID, _ *layer.Layer) (*layer.Layer, error) {
		<-proceed
		return newTestLayer(layerID), nil
	})
	synctest.Test(t, func(t *testing.T) {
		proceed = make(chan struct{})
		for _, layerID := range []model.LayerID{newTestSnapshot(1), newTestSnapshot(2), {Seq: 2, EffectID: 9}} {
			go func() {
				loaded, err := cache.getLayer(t.Context(), layerID)
				if assert.NoError(t, err) {
					assert.Equal(t, layerID, loaded.GetSnapshot(layerID.Repo))
				}
			}()
		}
		synctest.Wait()
		close(proceed)
		synctest.Wait()
	})
}
