package machine

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/bench/report"
)

func TestRecord_writesTheCountersOfThisMachine(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	var output bytes.Buffer
	require.NoError(t, Record(ctx, &output))
	var sample Sample
	require.NoError(t, json.NewDecoder(&output).Decode(&sample))
	require.NotEmpty(t, sample.Host)
	require.Contains(t, sample.Counters, "cores: idle")
}

func TestPrintRates_comparesMachinesWithinTheWindow(t *testing.T) {
	rates := report.Distributions{}
	for index := 1; index <= 10; index++ {
		var recording bytes.Buffer
		for second, used := range []int{0, 1000, 1000 + index, 1000 + 2*index, 5000} {
			counters := map[string]float64{"busy": float64(used), "unused": 7}
			require.NoError(t, json.NewEncoder(&recording).Encode(Sample{fmt.Sprint("host", index), time.Unix(int64(second), 0), counters}))
		}
		require.ErrorContains(t, AddRates(rates, bytes.NewReader(recording.Bytes()), time.Unix(4, 0), time.Unix(9, 0)), "fewer than two samples")
		require.NoError(t, AddRates(rates, &recording, time.Unix(1, 0), time.Unix(3, 0)))
	}
	var output strings.Builder
	PrintRates(&output, rates)
	require.Regexp(t, `busy +5\.50 +5\.00 +9\.00 +10\.00 +host10\n$`, output.String())
}
