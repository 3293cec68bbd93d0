package clock

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/support/knownbug"
)

// Each sample adds at least a millisecond to the estimate of the other node.
func TestClock_knownIssueWidensWithEachSampleOfTwoDisagreeingClocks(t *testing.T) {
	t.Parallel()
	const sampleCount, maxWidthMilliseconds = 1000, 10 * toleranceMilliseconds
	clocks := startClocks(t, 2, 2)
	sampleBounds(t, clocks[0])
	sampleBounds(t, clocks[1])
	clocks[0].SimulateStep(year)
	var now Range
	for index := range sampleCount {
		now = sampleBounds(t, clocks[index%2])
	}
	knownbug.ExpectFailure(t, "the cluster time widens without bound with one wrong clock and no third node", func(t require.TestingT) {
		require.LessOrEqual(t, now.Latest-now.Earliest, int64(maxWidthMilliseconds))
	})
}
