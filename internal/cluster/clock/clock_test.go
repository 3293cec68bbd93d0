package clock

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/transport/transporttest"
	"gitfleet/internal/model"
	"gitfleet/internal/support/knownbug"
)

const year = 365 * 24 * time.Hour

// startClocks returns the clocks of the first runningCount of memberCount nodes.
func startClocks(t *testing.T, runningCount, memberCount int) (clocks []*Clock) {
	cluster := new(transporttest.Cluster)
	var members []model.NodeID
	for index := range memberCount {
		members = append(members, model.NodeID(index+1))
	}
	for index, node := range members[:runningCount] {
		clocks = append(clocks, New(cluster.StartNetwork(t, node), func() ([]model.NodeID, bool) {
			return slices.Delete(slices.Clone(members), index, index+1), true
		}))
	}
	return clocks
}

// requireBounds fails unless the result of read contains the true time, and returns that result.
func requireBounds(t *testing.T, read func() (Range, error)) Range {
	t.Helper()
	before := time.Now().UnixMilli()
	now, err := read()
	require.NoError(t, err)
	require.LessOrEqual(t, now.Earliest, time.Now().UnixMilli()+1)
	require.GreaterOrEqual(t, now.Latest, before-1)
	return now
}

func sampleBounds(t *testing.T, c *Clock) Range {
	t.Helper()
	return requireBounds(t, func() (Range, error) { return c.SampleTime(t.Context()) })
}

func TestClock_outvotesOneWrongClock(t *testing.T) {
	t.Parallel()
	for _, step := range []time.Duration{-50 * year, -25 * time.Hour, time.Minute, 150 * year} {
		clocks := startClocks(t, 3, 3)
		clocks[0].SimulateStep(step)
		for _, c := range clocks {
			// Each sample has to be right. An answer can be too late for a precise one on a busy machine.
			require.Eventually(t, func() bool { return sampleBounds(t, c).IsPrecise() }, time.Minute, time.Millisecond)
		}
	}
}

func TestClock_followsAStepOfAllClocks(t *testing.T) {
	t.Parallel()
	clocks := startClocks(t, 2, 2)
	sampleBounds(t, clocks[0])
	for _, c := range clocks {
		c.SimulateStep(year)
	}
	now, err := clocks[0].ReadTime(t.Context())
	require.NoError(t, err)
	require.Greater(t, now.Earliest, time.Now().Add(year-time.Minute).UnixMilli())
}

func TestClock_tellsWhichOfTwoClocksHasStepped(t *testing.T) {
	t.Parallel()
	for _, step := range []time.Duration{-year, year} {
		clocks := startClocks(t, 2, 3)
		sampleBounds(t, clocks[0])
		sampleBounds(t, clocks[1])
		clocks[0].SimulateStep(step)
		require.LessOrEqual(t, clocks[0].GetEarliest(), time.Now().UnixMilli()+1)
		require.True(t, requireBounds(t, func() (Range, error) { return clocks[0].ReadTime(t.Context()) }).IsPrecise())
		require.True(t, sampleBounds(t, clocks[1]).IsPrecise())
	}
}

func TestClock_spansTwoClocksThatNeverAgreed(t *testing.T) {
	t.Parallel()
	for _, step := range []time.Duration{-year, year} {
		clocks := startClocks(t, 2, 3)
		clocks[0].SimulateStep(step)
		for _, c := range slices.Concat(clocks, clocks) {
			require.False(t, sampleBounds(t, c).IsPrecise())
		}
	}
}

func TestClock_trustsItselfOnlyWithoutPeersOrAsSoleVoter(t *testing.T) {
	t.Parallel()
	sampleBounds(t, startClocks(t, 1, 1)[0])
	c := startClocks(t, 1, 3)[0]
	_, err := c.ReadTime(t.Context())
	require.ErrorIs(t, err, errNoPeer)
	require.Zero(t, c.GetEarliest())
	c.isSoleVoter.Store(new(func() bool { return true }))
	sampleBounds(t, c)
}

func TestClock_asksFurtherPeersIfTheFirstAreDown(t *testing.T) {
	t.Parallel()
	c := startClocks(t, 2, 2)[0]
	c.listPeers = func() ([]model.NodeID, bool) { return []model.NodeID{11, 12, 13, 14, 15, 2}, true }
	sampleBounds(t, c)
}

func TestTermClock_samplesAgainAfterSuspension(t *testing.T) {
	t.Parallel()
	clocks := startClocks(t, 2, 2)
	var termClock TermClock
	requireBounds(t, func() (Range, error) { return termClock.ReadTime(t.Context(), clocks[0], 1) })
	// To a machine whose clocks stood still for a day, the other one appears to have always been a day ahead.
	clocks[1].SimulateStep(24 * time.Hour)
	minLatest := time.Now().Add(24*time.Hour - time.Second).UnixMilli()
	now, err := termClock.ReadTime(t.Context(), clocks[0], 1)
	require.NoError(t, err)
	require.Less(t, now.Latest, minLatest, "a term needs only one sample")
	now, err = termClock.ReadTime(t.Context(), clocks[0], 2)
	require.NoError(t, err)
	require.Greater(t, now.Latest, minLatest)
}

// A gateway judges the expiry of a token by this time, and samples only in the background.
func TestClock_ReadTime_includesASuspension(t *testing.T) {
	t.Parallel()
	clocks := startClocks(t, 3, 3)
	sampleBounds(t, clocks[0])
	expiresAt := time.Now().Add(time.Hour).UnixMilli()
	for _, running := range clocks[1:] {
		running.SimulateStep(24 * time.Hour)
	}
	now, err := clocks[0].ReadTime(t.Context())
	require.NoError(t, err)
	knownbug.ExpectFailure(t, "a resumed machine accepts an expired token until its next sample", func(t require.TestingT) {
		require.Greater(t, now.Latest, expiresAt)
	})
	now, err = clocks[0].SampleTime(t.Context())
	require.NoError(t, err)
	require.Greater(t, now.Latest, expiresAt)
}

func TestEstimateOffset_containsTheTrueTimeWithOneWrongNode(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 1))
	drawError := func() int64 { return (random.Int64N(2)*2 - 1) * (1000 + random.Int64N(year.Milliseconds())) }
	for range 10_000 {
		nodeCount := 2 + random.IntN(5)
		wallErrors, previousErrors, wrongIndex := make([]int64, nodeCount), make([]int64, nodeCount), random.IntN(nodeCount)
		wallErrors[wrongIndex] = drawError()
		previousErrors[wrongIndex] = []int64{0, wallErrors[wrongIndex], drawError()}[random.IntN(3)]
		var walls, previous []Range
		for index := range nodeCount {
			delay := Range{-random.Int64N(100), random.Int64N(100)}
			walls, previous = append(walls, delay.Add(wallErrors[index]-wallErrors[0])), append(previous, delay.Add(previousErrors[index]-wallErrors[0]))
		}
		isRemembered := random.IntN(2) == 0
		if !isRemembered {
			previous = nil
		}
		timeError := EstimateOffset(walls, previous).Add(wallErrors[0])
		require.True(t, timeError.Earliest <= 0 && timeError.Latest >= 0, "%v from %v and %v", timeError, walls, previous)
		require.True(t, timeError.IsPrecise() || nodeCount == 2 && (!isRemembered || previousErrors[wrongIndex] != 0))
	}
}

// A faulty node still votes, so it can be the only peer of a new leader.
func TestClock_isAnsweredByAFaultyPeer(t *testing.T) {
	t.Parallel()
	clocks := startClocks(t, 2, 3)
	clocks[1].network.SetFault("the workers hang")
	sampleBounds(t, clocks[0])
}

func TestClock_staysPreciseDuringManySamplesOfTwoDisagreeingClocks(t *testing.T) {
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
	require.LessOrEqual(t, now.Latest-now.Earliest, int64(maxWidthMilliseconds))
}
