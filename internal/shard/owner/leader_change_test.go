package owner

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/object"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/owner/kernel"
	"gitfleet/internal/support/prerequisite"
)

// transferShard gives the leadership of shard 1 to its other voter.
func (c *routedCluster) transferShard() {
	index := int(c.waitForLeader(1).Config.Network.Self()) - 1
	c.nodes[1-index].takeLeadership(c.nodes[index])
}

// The leader changes between the loss of an attempt or its response, and the router's next call.
func TestWrites_areAppliedOnceAcrossAChangeOfLeader(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	for _, name := range []string{"create", "update", "push", "delete", "restore"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startRoutedCluster(t)
			for _, runsCall := range []bool{false, true} {
				write := writeCases[name](c)
				heldAttempts, resume, result := make(chan func(context.Context) error, 1), make(chan struct{}), make(chan error, 1)
				c.attemptHook.Store(new(func(ctx context.Context, runHandler func(context.Context) error) {
					if runsCall {
						_ = runHandler(ctx) // The fault is the loss of this result.
					}
					heldAttempts <- runHandler
					<-resume
				}))
				go func() { result <- write.send() }()
				deliverAttempt := <-heldAttempts
				c.transferShard()
				close(resume)
				require.NoError(t, <-result)
				require.Equal(t, write.appliedState, write.readState())

				c.transferShard()
				if !runsCall {
					_ = deliverAttempt(t.Context()) // No caller waits for the response to a delayed request.
				}
				require.Equal(t, write.appliedState, write.readState())
			}
		})
	}
}

func TestOutbox_deliversEachEventOnceAcrossFailuresAndTerms(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	c := newTestCluster(t, []model.NodeID{1, 2})
	var isRepaired, wasRefused atomic.Bool
	c.stepHook = func(kind kernel.StepKind, entry []byte) (runsStep bool, fault error) {
		runsStep, fault = refuseProposals("AppendEvents")(kind, entry)
		if runsStep || isRepaired.Load() {
			return true, nil
		}
		wasRefused.Store(true)
		return false, fault
	}
	first, second := c.startNode(1), c.startNode(2)
	first.takeLeadership(second)
	target := first.createTarget("a/b")
	tip := first.pushCommit(target, object.ID{})
	waitUntil(t, wasRefused.Load)
	second.takeLeadership(first)
	tip = second.pushCommit(target, tip)
	l := first.takeLeadership(second)
	first.pushCommit(target, tip)
	waitUntil(t, func() bool { return l.asFeed().State.Outbox.Load().Leader.Term == l.Term })
	current := l.asFeed().State.Outbox.Load()
	current.Mutex.Lock()
	deliveredCount := len(current.DeliveredIndexes)
	current.Mutex.Unlock()
	require.Zero(t, deliveredCount)

	isRepaired.Store(true)
	listEventTypes := func(c *catalog.Catalog) (types []model.FeedEventType) {
		for _, event := range c.ListFeed("a", 0) {
			types = append(types, event.Type)
		}
		return types
	}
	expected := []model.FeedEventType{model.RepoCreatedEvent, model.RefUpdateEvent, model.RefUpdateEvent, model.RefUpdateEvent}
	waitForCatalog(t, l, func(c *catalog.Catalog) bool { return len(listEventTypes(c)) >= len(expected) })
	require.Equal(t, expected, queryCatalog(t, l, listEventTypes))
}
