package owner

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/object"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/owner/feed"
	"gitfleet/internal/shard/shardapi"
)

func TestNamespaceFeed_storesEveryUpdateOfAPushThatExceedsOneEvent(t *testing.T) {
	t.Parallel()
	n := startSingleOwner(t)
	target := n.createTarget("a/b")
	call := newPushCall(target, object.ID{}, 0)
	tip, prefix := call.Request.Updates[0].New, "refs/tags/"+strings.Repeat(strings.Repeat("x", 240)+"/", 4)
	for index := range 4500 {
		call.Request.Updates = append(call.Request.Updates, model.RefUpdate{Name: fmt.Sprintf("%s%05d", prefix, index), New: tip})
	}
	require.Empty(t, requireCall(n, shardapi.Push, call).Result)
	expected := requireCall(n, shardapi.ReadEvents, &shardapi.EventsCall{Target: target, SkipsWait: true}).Events[0]

	var parts []*model.FeedEvent
	read := &shardapi.FeedCall{Namespace: "a", Start: shardapi.StartAtOldest}
	for deadline := time.Now().Add(time.Minute); len(parts) < 2; {
		require.True(t, time.Now().Before(deadline), "the feed has %d parts", len(parts))
		page, err := n.Router.ReadFeed(t.Context(), read)
		require.NoError(t, err)
		parts, read.Start, read.Cursor = append(parts, page.Events...), 0, page.Next
		if count := len(page.Positions); count > 0 {
			read.Cursor.Position = max(read.Cursor.Position, page.Positions[count-1])
		}
	}

	// The feed of a purged repository has one event for the push, and never only some of its parts.
	for _, test := range []struct {
		parts      []*model.FeedEvent
		isComplete bool
	}{{parts, true}, {parts[:1], false}, {parts[1:], false}} {
		collector := &feed.EventCollector{Search: shardapi.EventSearch{Repo: parts[0].Repo}}
		for _, part := range test.parts {
			require.NoError(t, collector.VisitEvent(part))
		}
		if !test.isComplete {
			require.Empty(t, collector.Events)
			continue
		}
		require.Len(t, collector.Events, 1)
		require.Equal(t, expected.Updates, collector.Events[0].Updates)
		require.Len(t, expected.Updates, len(call.Request.Updates))
	}
}
