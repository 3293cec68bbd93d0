package catalog

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
)

// describeUpdates returns the name, the pusher and the forced flag of each update.
func describeUpdates(event *model.RefEvent) (lines []string) {
	for _, push := range event.Attributions {
		for index := range push.UpdateCount {
			lines = append(lines, fmt.Sprint(event.Updates[len(lines)].Name, push.Pusher.Label, slices.Contains(push.ForcedIndexes, index)))
		}
	}
	return lines
}

func TestSplitEvent_keepsEveryUpdateWithItsAttribution(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		var event model.RefEvent
		for pushIndex := range 1 + random.IntN(4) {
			push := model.Attribution{Pusher: model.Pusher{Label: fmt.Sprint("push", pushIndex)}, UpdateCount: 1 + random.IntN(12)}
			for index := range push.UpdateCount {
				event.Updates = append(event.Updates, model.RefUpdate{Name: fmt.Sprint("refs/heads/", len(event.Updates))})
				if random.IntN(2) == 0 {
					push.ForcedIndexes = append(push.ForcedIndexes, index)
				}
			}
			event.Attributions = append(event.Attributions, push)
		}
		maxBytes := 1 + random.IntN(20*refUpdateOverheadBytes)
		var lines []string
		for _, part := range splitEvent(event, maxBytes) {
			require.Len(t, describeUpdates(&part), len(part.Updates))
			require.Less(t, (len(part.Updates)-1)*refUpdateOverheadBytes, maxBytes)
			lines = append(lines, describeUpdates(&part)...)
		}
		require.Equal(t, describeUpdates(&event), lines)
	}
}

func TestMaxOmittingEventBytes_separatesTheEventsWithoutUpdates(t *testing.T) {
	require.LessOrEqual(t, len(appendValue(nil, &model.RefEvent{Seq: math.MaxUint64, Time: math.MaxInt64})), maxOmittingEventBytes)
	smallest := &model.RefEvent{Updates: []model.RefUpdate{{Name: "refs/a"}}, Attributions: model.Attributions{{UpdateCount: 1}}}
	require.Greater(t, len(appendValue(nil, smallest)), maxOmittingEventBytes)
}
