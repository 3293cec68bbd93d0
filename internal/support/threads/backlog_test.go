package threads

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHasBacklog_followsALastingDelayOnly(t *testing.T) {
	recordSamples := func(count int, delay time.Duration) {
		for range count {
			RecordSchedulingDelay(delay)
		}
	}
	recordSamples(1, time.Second)
	require.False(t, HasBacklog())
	recordSamples(10, 2*backlogDelay)
	require.True(t, HasBacklog())
	recordSamples(20, 0)
	require.False(t, HasBacklog())
}
