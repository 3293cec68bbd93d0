package report

import (
	"math"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"gitfleet/internal/support/propertytest"
)

func TestHistogram_GetQuantile_boundsTheExactValue(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		samples := rapid.SliceOfN(rapid.Int64Range(1, 1e9), 1, 200).Draw(t, "microseconds")
		fraction, histogram := rapid.Float64Range(0.01, 1).Draw(t, "fraction"), Histogram{}
		for _, sample := range samples {
			histogram.Add(time.Duration(sample) * time.Microsecond)
		}
		slices.Sort(samples)
		exact := samples[int(math.Ceil(fraction*float64(len(samples))))-1]
		require.GreaterOrEqual(t, histogram.GetQuantile(fraction).Microseconds(), exact)
		require.LessOrEqual(t, histogram.GetQuantile(fraction).Microseconds(), exact+exact/64)
	})
}

// recordWindow returns a 10-second report on a 2-core server, after a round trip through a file.
func recordWindow(t *testing.T, start time.Time, latencies ...time.Duration) *Report {
	recorder := NewRecorder("session", "cluster")
	recorder.AddRequest(Request{Operation: "push", Outcome: Wrong, Error: "during setup"})
	recorder.BeginWindow(start)
	for _, latency := range latencies {
		recorder.AddRequest(Request{Operation: "push", Start: start, Latency: latency, Outcome: Completed})
	}
	recorder.AddRequest(Request{Operation: "push", Start: start, Outcome: Refused})
	recorder.AddRequest(Request{Operation: "delete", Start: start, Outcome: Completed, IsAuxiliary: true})
	recorder.EndWindow(start.Add(10*time.Second), map[string]time.Duration{"n0": 20 * time.Second}, time.Second)
	path := filepath.Join(t.TempDir(), "report.json")
	require.NoError(t, WriteFile(path, []*Report{recorder.GetReport()}))
	reports, err := ReadFile(path)
	require.NoError(t, err)
	return reports[0]
}

func TestMerge(t *testing.T) {
	start := time.Unix(1000, 0)
	merged, err := Merge([]*Report{recordWindow(t, start, time.Millisecond, 2*time.Millisecond), recordWindow(t, start, 3*time.Second)})
	require.NoError(t, err)
	require.InDelta(t, 0.3, merged.GetThroughput(), 1e-9)
	require.InDelta(t, 2, merged.SumServerCores(), 1e-9)
	require.Equal(t, map[Outcome]int64{Completed: 3, Refused: 2}, merged.Operations["push"].Outcomes)
	require.InEpsilon(t, 2*time.Millisecond, merged.Operations["push"].Latency.GetQuantile(0.5), 0.02)
	require.Equal(t, map[Outcome]int64{Completed: 1}, merged.Timeline[1003].Outcomes)
	require.Equal(t, 3*time.Second, merged.Slowest[0].Latency)
	require.EqualValues(t, 2, merged.RunOutcomes[Wrong])

	_, err = Merge([]*Report{recordWindow(t, start), recordWindow(t, start.Add(time.Minute))})
	require.ErrorContains(t, err, "do not overlap")
}
