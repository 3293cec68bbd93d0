package owner

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/owner/feed"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
)

func TestAppendEvents_refusesADelayedEventThatASecondRecoveryDropped(t *testing.T) {
	t.Parallel()
	n := startSingleOwner(t)
	l := n.waitForLeader(1)
	appendEvent := func(epoch model.RecoveryEpoch, index uint64, name string) error {
		l.asFeed().State.Feeds.RegisterReader()
		event := &catalog.OutboxEvent{Origin: catalog.Origin{Epoch: epoch, Index: index}, Event: model.FeedEvent{Repo: model.NewRepoID(1), Name: name}}
		call := &feed.AppendEventsCall{Shard: 1, Events: []*catalog.OutboxEvent{event}, Senders: []feed.EventSender{{Shard: 1, Epoch: epoch}}}
		return getError(callNode(n, feed.AppendEventsMethod, call))
	}
	require.NoError(t, appendEvent(1, 5, "a/first"))
	requireCommand(t, l, catalog.Command{PinRebuild: &catalog.PinRebuild{Epoch: 2, Phase: catalog.Recovered}})
	require.NoError(t, appendEvent(2, 7, "a/recovered"))
	require.Equal(t, status.Conflict, status.GetCode(appendEvent(1, 6, "a/dropped")))

	// The history that a recreation has replaced can have a higher epoch than the current one.
	require.NoError(t, appendEvent(3, 1, "a/lost"))
	require.NoError(t, appendEvent(2, 8, "a/recreated"))

	var names []string
	for _, event := range requireCall(n, shardapi.ReadFeed, &shardapi.FeedCall{Namespace: "a", Start: shardapi.StartAtOldest}).Events {
		names = append(names, event.Name)
	}
	require.Equal(t, []string{"a/first", "a/recovered", "a/lost", "a/recreated"}, names)
}
