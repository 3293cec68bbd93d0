package packstream

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/blobstore/blobtest"
	"gitfleet/internal/model"
)

func TestStream_Send_hotPacksEqualStreamedPacks(t *testing.T) {
	f := newFixture(t)
	base := *f.writePlan(t, blobtest.GenerateContent(3*bufferBytes), true)
	plans := []model.Plan{base, base, base, base}
	plans[1].ObjectCount++
	plans[2].Segments = []model.Segment{base.Segments[0], {Inline: []byte("a")}}
	plans[3].Segments = []model.Segment{base.Segments[0], {Inline: []byte("b")}}
	for _, plan := range plans {
		for _, sideBand := range []bool{false, true} {
			responses := make([]bytes.Buffer, hotRequestCount+1)
			for index := range responses {
				_, err := f.sendPlan(&plan, &responses[index], sideBand)
				require.NoError(t, err)
				require.True(t, bytes.Equal(responses[0].Bytes(), responses[index].Bytes()), "request %d", index)
			}
		}
	}
	hotCount := 0
	for cached := range f.hotPacks.packs.Values() {
		require.NotNil(t, cached.data)
		hotCount++
	}
	require.Positive(t, hotCount)
}
