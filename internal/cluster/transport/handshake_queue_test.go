package transport

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestNetwork_GetHandshakeCounts_countsOnlyLongWaitsAsDelayed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &Network{handshakeSlots: make(chan struct{}, 1)}
		require.NoError(t, n.waitInHandshakeQueue(t.Context()))
		n.handshakeSlots <- struct{}{}
		ctx, cancel := context.WithTimeout(t.Context(), 2*maxQueueDelay)
		defer cancel()
		require.Error(t, n.waitInHandshakeQueue(ctx))
		require.Equal(t, HandshakeCounts{Delayed: 1}, n.GetHandshakeCounts())
	})
}
