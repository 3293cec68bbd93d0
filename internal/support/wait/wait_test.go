package wait

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSignal_mergesPendingNotifications(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		signal, start := NewSignal(), time.Now()
		signal.Notify()
		signal.Notify()
		require.True(t, signal.Wait(t.Context()))
		require.True(t, signal.WaitWithTimeout(t.Context(), time.Minute))
		require.Equal(t, time.Minute, time.Since(start))
	})
}

func TestSleep_endsWithContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		start := time.Now()
		require.False(t, Sleep(ctx, time.Hour))
		require.Equal(t, time.Second, time.Since(start))
		require.False(t, NewSignal().Wait(ctx))
	})
}
