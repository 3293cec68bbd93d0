package owner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// An extrapolation across a suspension would shorten every new TTL by the suspension's length.
func TestQuorumClock_samplesAgainAfterSuspension(t *testing.T) {
	var clock quorumClock
	quorumTime := int64(1)
	sampleClocks := func() (timeRange, bool) { return timeRange{quorumTime, quorumTime}, true }
	clock.readTime(1, sampleClocks)

	quorumTime += time.Hour.Milliseconds()
	require.Less(t, clock.readTime(1, sampleClocks).latest, quorumTime, "the sample is reused without a sign of suspension")
	require.GreaterOrEqual(t, clock.readTime(2, sampleClocks).latest, quorumTime, "the term has changed")

	quorumTime += time.Hour.Milliseconds()
	clock.sampledAtWall = clock.sampledAtWall.Add(-time.Hour)
	require.Zero(t, clock.readTime(2, func() (timeRange, bool) { return timeRange{}, false }).earliest, "no majority answers")
	require.GreaterOrEqual(t, clock.readTime(2, sampleClocks).latest, quorumTime, "the wall clock has stepped")
}
