package owner

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/object"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/prerequisite"
	"gitfleet/internal/support/status"
)

// runAcrossFailover runs operation and loses the response of its first call of methodID. Before the
// router repeats that call, node 2 becomes the leader of shard 1, and beforeRetry runs.
func (c *routedCluster) runAcrossFailover(methodID uint8, beforeRetry func(), operation func() error) error {
	var isLost atomic.Bool
	handled, finished := make(chan struct{}), make(chan error, 1)
	retryContext, allowRetry := context.WithCancel(c.t.Context())
	defer allowRetry()
	c.nodes[0].network.Mux().InterceptHandlers(func(ctx context.Context, calledID uint8, _ any, runHandler func(context.Context) error) error {
		if calledID != methodID || isLost.Swap(true) {
			return runHandler(ctx)
		}
		_ = runHandler(ctx) // The fault is the loss of this result.
		close(handled)
		<-retryContext.Done()
		return status.Errorf(status.OutcomeUnknown, "injected loss of a response")
	})
	go func() { finished <- operation() }()
	<-handled
	c.nodes[1].takeLeadership(c.nodes[0])
	beforeRetry()
	allowRetry()
	return <-finished
}

func TestCollection_reportsItsRemovedObjectsAcrossAFailover(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	for name, idempotency := range map[string]*model.Idempotency{"unkeyed": nil, "keyed": {Key: [16]byte{1}}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startRoutedCluster(t)
			n := c.nodes[0]
			createGarbage := func() shardapi.CollectCall {
				target := n.createTarget(c.newTarget(1).Name)
				rewind := newPushCall(target, object.ID{}, 0)
				rewind.Request.Updates[0].Old = n.pushCommit(target, object.ID{})
				require.Empty(t, requireCall(n, shardapi.Push, rewind).Result)
				return shardapi.CollectCall{Target: target, IsImmediate: true}
			}
			expectedCount := requireCall(n, shardapi.CollectGarbage, new(createGarbage())).RemovedObjectCount
			call, beforeRetry := createGarbage(), func() {}
			if call.Idempotency = idempotency; idempotency != nil {
				beforeRetry = func() { // The client repeats the request through another gateway.
					require.Equal(t, expectedCount, requireCall(c.nodes[1], shardapi.CollectGarbage, &call).RemovedObjectCount)
				}
			}
			var response *shardapi.CollectResponse
			collectGarbage := func() (err error) {
				response, err = c.router.CollectGarbage(t.Context(), call)
				return err
			}
			// The first owner does not store the idempotency record.
			plan := faultPlan{{name: "proposal Version Time Idempotency PutIdempotencyRecord"}: {code: status.Unavailable}}
			run, err := c.runWithFaults(plan, func() error { return c.runAcrossFailover(shardapi.CollectGarbage.GetID(), beforeRetry, collectGarbage) })
			require.NoError(t, err)
			require.Equal(t, idempotency != nil, run.injectedCount == 1)
			require.Equal(t, expectedCount, response.RemovedObjectCount)
			require.Positive(t, response.RemovedBytes)

			call.Idempotency = nil
			require.NoError(t, collectGarbage())
			require.Zero(t, response.RemovedObjectCount)
		})
	}
}
