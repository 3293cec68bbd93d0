package owner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/knownbug"
)

// The ten minutes for which a feed keeps surplus events count from the upper bound.
func TestPush_knownIssueDatesItsEventByTheEarlierOfTwoClocks(t *testing.T) {
	t.Parallel()
	n, _ := startWithClockErrors(t, map[model.NodeID]time.Duration{2: -clockError})
	minTime := time.Now().Add(-time.Minute).UnixMilli()
	target := n.createTarget("a/b")
	n.pushCommit(target, object.ID{})
	events := requireCall(n, shardapi.ReadEvents, &shardapi.EventsCall{Target: target}).Events
	require.Len(t, events, 1)
	require.GreaterOrEqual(t, events[0].Time+events[0].TimeError, minTime)
	knownbug.ExpectFailure(t, "one of two clocks dates events early", func(t require.TestingT) {
		require.GreaterOrEqual(t, events[0].Time, minTime)
	})
}

func TestPush_knownIssueAppliesACopyOfARejectedPushAfterADay(t *testing.T) {
	t.Parallel()
	n := startSingleOwner(t)
	p, tip := createRewoundRepository(n, "a/b")
	request, other := p.beginCommand(true, newTagUpdates("", 1, tip)...), p.withNewToken()
	other.requireCommand(request.Updates...)
	require.Contains(t, p.sendPush(request), protocol.StaleReason)
	other.requireCommand(invertUpdates(request.Updates)...)
	p.requireCopy(request)
	requireCommand(t, n.waitForLeader(1), catalog.Command{Expire: true, Time: time.Now().Add(72 * time.Hour).UnixMilli()})
	n.push.Histories.InvalidateAll()
	result := p.sendPush(request)
	knownbug.ExpectFailure(t, "the copy of a rejected push is applied after its record has expired", func(t require.TestingT) { require.NotEmpty(t, result) })
}
