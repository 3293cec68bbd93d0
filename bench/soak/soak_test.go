package soak

import (
	"encoding/xml"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDrawRound_onlyPausesTheReferenceNode(t *testing.T) {
	random, referenceFaults := rand.New(rand.NewPCG(1, 1)), map[string]bool{}
	for range 100 {
		for _, drawn := range drawRound(random, 3, time.Minute) {
			require.Less(t, drawn.nodeIndex, 3)
			if drawn.nodeIndex == referenceIndex {
				referenceFaults[drawn.name] = true
			}
		}
	}
	require.Equal(t, map[string]bool{"pause": true}, referenceFaults)
}

func TestSeries_computeMedians_skipsMissingValues(t *testing.T) {
	s := series{values: []float64{9, 1, 2, 0, 0, 7, 0, 0, 0}}
	require.Equal(t, []float64{2, 7, 0}, s.computeMedians(3))
	require.Equal(t, s.values, s.computeMedians(100))
}

func TestHistory_encodesEverySeries(t *testing.T) {
	h := history{times: []time.Duration{time.Second, 2 * time.Second}}
	for _, value := range []float64{2, 4} {
		h.addValue(latency, "p50", value)
		h.addValue(goroutines, "reference", 0)
		h.addValue(latency, "p99", 2*value)
	}
	require.Equal(t, "seconds,Latency (ms): p50,Latency (ms): p99,Goroutines: reference\n1,2.00,4.00,0.00\n2,4.00,8.00,0.00\n", string(h.encodeCSV()))

	type line struct {
		Points string `xml:"points,attr"`
	}
	var image struct {
		Lines []line `xml:"g>polyline"`
	}
	require.NoError(t, xml.Unmarshal(h.renderPlot(), &image))
	require.Equal(t, []line{{"140,-30.0 280,-60.0 "}, {"140,-60.0 280,-120.0 "}, {""}}, image.Lines)
}
