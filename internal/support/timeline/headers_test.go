package timeline

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStagesReachServerTimingThroughInternalHeader(t *testing.T) {
	owner, gateway, header := &Timeline{Context: t.Context()}, &Timeline{Context: t.Context()}, http.Header{}
	require.Equal(t, "total;dur=0.2", gateway.FormatServerTiming(250*time.Microsecond))
	AddStage(owner, Span{"worker", 6 * time.Millisecond})
	AddStage(owner, Span{"call:n\"2\n", 1234560 * time.Microsecond})
	owner.WriteStages(header)
	ReadStages(gateway, header)
	require.Empty(t, header)
	require.Equal(t, `worker;dur=6.0, call;desc="n\"2\n";dur=1234.5, total;dur=2000.0`, gateway.FormatServerTiming(2*time.Second))
}

func BenchmarkFormatServerTiming(b *testing.B) {
	stages, start := &Timeline{Context: b.Context()}, time.Now()
	for b.Loop() {
		stages.FormatServerTiming(time.Since(start))
	}
}
