package actor

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
)

func TestHost_acquireLayerLoad_spreadsQueuedLoadsAndAdmitsOtherParents(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const loadCount = 400
		host, indexLoaded := &Host{layerLoads: newLoadQueue("test")}, make(chan struct{})
		var loads sync.WaitGroup
		var finishedCount atomic.Int32
		for range loadCount {
			loads.Go(func() {
				permit, err := host.acquireLayerLoad(t.Context(), model.RepoID{1})
				assert.NoError(t, err)
				<-indexLoaded
				permit.Release()
				finishedCount.Add(1)
			})
		}
		time.Sleep(maxLoadJitter)
		other, err := host.acquireLayerLoad(t.Context(), model.RepoID{2})
		require.NoError(t, err)
		other.Release()

		close(indexLoaded)
		time.Sleep(maxLoadJitter / 2)
		require.InDelta(t, loadCount/2, finishedCount.Load(), loadCount/4) // That is ten standard deviations.
		time.Sleep(maxLoadJitter / 2)
		require.EqualValues(t, loadCount, finishedCount.Load())
		loads.Wait()
	})
}
