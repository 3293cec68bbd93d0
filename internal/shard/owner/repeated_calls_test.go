package owner

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
)

// runAcrossFailover runs operation and loses the response of its first call of methodID. Before the
// router repeats that call, node 2 becomes the leader of shard 1, and beforeRetry runs.
func (c *routedCluster) runAcrossFailover(methodID uint8, beforeRetry func(), operation func() error) error {
	var isLost atomic.Bool
	handled, finished := make(chan error, 1), make(chan error, 1)
	retryContext, allowRetry := context.WithCancel(c.t.Context())
	defer allowRetry()
	c.nodes[0].network.Mux().InterceptHandlers(func(ctx context.Context, calledID uint8, _ any, runHandler func(context.Context) error) error {
		if calledID != methodID || isLost.Swap(true) {
			return runHandler(ctx)
		}
		handled <- runHandler(ctx)
		<-retryContext.Done()
		return status.Errorf(status.OutcomeUnknown, "injected loss of a response")
	})
	go func() { finished <- operation() }()
	require.NoError(c.t, <-handled)
	c.nodes[1].takeLeadership(c.nodes[0])
	beforeRetry()
	allowRetry()
	return <-finished
}

func TestAdvertise_isRecordedOnceAcrossAFailover(t *testing.T) {
	t.Parallel()
	for name, hasConcurrentPush := range map[string]bool{"single push": false, "concurrent push": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startRoutedCluster(t)
			p, tip := createRewoundRepository(c.nodes[0], c.newTarget(1).Name)
			advertise := func() error {
				return getError(c.router.Advertise(t.Context(), p.target, &shardapi.PushClient{IsForwarded: true}, 0))
			}
			newRequest := func(prefix string) shardapi.PushRequest {
				return shardapi.PushRequest{Updates: newTagUpdates(prefix, 1, tip), IsForwarded: true}
			}
			undone := newRequest("undone")
			require.NoError(t, advertise())
			require.Empty(t, p.sendPush(undone))
			p.withNewToken().requireCommand(invertUpdates(undone.Updates)...)

			next, beforeRetry := gitPusher{c.nodes[1], p.target}, func() {}
			if hasConcurrentPush { // It consumes the advertisement of the lost response.
				require.NoError(t, advertise())
				beforeRetry = func() { require.Empty(t, next.sendPush(newRequest("concurrent"))) }
			}
			require.NoError(t, c.runAcrossFailover(shardapi.Advertise.GetID(), beforeRetry, advertise))
			require.Empty(t, next.sendPush(newRequest("later")))
			next.requireCopy(undone)
		})
	}
}
