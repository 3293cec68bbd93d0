package fork

import (
	"encoding/binary"
	"errors"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gitfleet/internal/shard/catalog"
)

func TestPinBatcher_submitPin_batchesWaitingPins(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var batcher pinBatcher
		var batchSizes []int
		allSubmitted, failure := make(chan struct{}), errors.New("the first commit failed")
		commit := func(pins *catalog.AddPins) (responses []pinResponse, err error) {
			<-allSubmitted
			if batchSizes = append(batchSizes, len(pins.Forks)); len(batchSizes) == 1 {
				return nil, failure
			}
			for _, fork := range pins.Forks {
				responses = append(responses, pinResponse{Pin: catalog.Pin{Seq: binary.BigEndian.Uint64(fork[:])}})
			}
			return responses, nil
		}
		var group sync.WaitGroup
		for number := range uint64(1 + maxBatchPins + 7) {
			group.Go(func() {
				var key catalog.PinKey
				binary.BigEndian.PutUint64(key.Fork[:], number)
				if response, err := batcher.submitPin(key, commit); number == 0 {
					assert.ErrorIs(t, err, failure)
				} else if assert.NoError(t, err) {
					assert.Equal(t, number, response.Pin.Seq)
				}
			})
			synctest.Wait()
		}
		close(allSubmitted)
		group.Wait()
		require.Equal(t, []int{1, maxBatchPins, 7}, batchSizes)
		require.Empty(t, batcher.newest)
	})
}
