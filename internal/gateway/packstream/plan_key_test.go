package packstream

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
)

func TestStream_computeKey_differsForEveryPartOfAPlan(t *testing.T) {
	f, keys := newFixture(t), map[planKey]bool{}
	extents := append(f.writePlan(t, []byte("first"), true).Extents, f.writePlan(t, []byte("other"), true).Extents...)
	for objectCount := range uint32(2) {
		for _, segment := range []model.Segment{{Length: 2}, {Length: 3}, {Offset: 1, Length: 2}, {ExtentIndex: 1, Length: 2}, {Inline: []byte("a")}, {Inline: []byte("b")}} {
			plan := &model.Plan{ObjectCount: objectCount, Extents: extents, Segments: []model.Segment{segment}}
			stream, err := f.Open(t.Context(), plan)
			require.NoError(t, err)
			key := stream.computeKey(plan.Segments)
			stream.Close()
			require.False(t, keys[key], "%+v", plan)
			keys[key] = true
		}
	}
}
