package owner

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/clock"
	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/prerequisite"
	"gitfleet/internal/support/status"
)

const clockError = 50 * time.Hour

func (c *testCluster) openClock(network *transport.Network) *clock.Clock {
	if c.clockPeers == nil {
		return nil
	}
	opened := clock.New(network, func() ([]model.NodeID, bool) {
		return slices.DeleteFunc(slices.Clone(c.clockPeers), func(node model.NodeID) bool { return node == network.Self() }), true
	})
	opened.SimulateStep(c.clockErrors[network.Self()])
	return opened
}

// startWithClockErrors returns the leader, which is node 1, of two voters that compare their clocks.
func startWithClockErrors(t *testing.T, clockErrors map[model.NodeID]time.Duration) (*testNode, leader) {
	c := newTestCluster(t, []model.NodeID{1, 2})
	c.clockPeers, c.clockErrors, c.retention = []model.NodeID{1, 2}, clockErrors, time.Hour
	n := c.startNode(1)
	return n, n.takeLeadership(c.startNode(2))
}

func TestExpiry_endsNoDeadlineEarlyWithOneWrongClock(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	for name, clockErrors := range map[string]map[model.NodeID]time.Duration{
		"owner is behind": {1: -clockError}, "owner is ahead": {1: clockError}, "follower is behind": {2: -clockError}, "follower is ahead": {2: clockError},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n, l := startWithClockErrors(t, clockErrors)
			start := time.Now().UnixMilli() - 1
			// Only one of the two clocks has passed this time.
			pending := addRecord(t, l, model.Repository{ExpiresAt: start + ((clockErrors[1]+clockErrors[2])/2 - time.Minute).Milliseconds()})
			expired := addRecord(t, l, model.Repository{ExpiresAt: 1})
			_, err := l.asRecords().ExpireRows()
			require.NoError(t, err)
			getRecord := func(id model.RepoID) *model.Repository {
				return queryCatalog(t, l, func(c *catalog.Catalog) *model.Repository { return c.GetRepository(id) })
			}
			require.Equal(t, model.Live, getRecord(pending).Phase)
			require.Equal(t, model.Restorable, getRecord(expired).Phase)
			require.GreaterOrEqual(t, getRecord(expired).ExpiresAt, start+time.Hour.Milliseconds(), "the restore window")

			create := newCreateCall("a/ttl")
			create.Request.TTLSeconds = 600
			requireCall(n, shardapi.Create, create)
			require.GreaterOrEqual(t, requireCall(n, shardapi.Get, &create.Request.Target).ExpiresAt, start+600_000)

			// Idempotency records, feed rows and garbage marks count from the same field of the command.
			command := &catalog.Command{MarkGarbage: &pending}
			_, err = l.Propose(command)
			require.NoError(t, err)
			require.GreaterOrEqual(t, command.Time, start)
			require.Greater(t, getRecord(pending).GarbageMark.Time, l.asGC().ReadExpiryTime())
		})
	}
}

func TestPropose_refusesWithoutASecondClock(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, []model.NodeID{1})
	c.clockPeers = []model.NodeID{1, 2}
	n := c.startNode(1)
	n.waitForLeader(1)
	require.Equal(t, status.Unavailable, getCallCode(n, shardapi.Create, newCreateCall("a/b")))
	c.openClock(c.StartNetwork(t, 2))
	waitUntil(t, func() bool { _, err := callNode(n, shardapi.Create, newCreateCall("a/b")); return err == nil })
}

// The catalog ends these two deadlines while it applies other commands than Expire.
func TestPropose_endsNoTombstoneOrPushRecordByTheLaterClock(t *testing.T) {
	t.Parallel()
	_, l := startWithClockErrors(t, map[model.NodeID]time.Duration{2: clockError})
	now := time.Now().UnixMilli()
	purged := addRecord(t, l, model.Repository{LastPushAt: now})
	requireCommand(t, l, catalog.Command{Time: now, PushSteps: []model.PushStep{{Name: "a/b", Repo: purged, Key: 1}}})
	requireCommand(t, l, catalog.Command{Delete: &purged})
	assert.NotNil(t, queryCatalog(t, l, func(c *catalog.Catalog) *catalog.Tombstone { return c.GetTombstone(purged) }))

	step := model.PushStep{Name: "a/b", Repo: model.NewRepoID(1), Key: 2}
	requireCommand(t, l, catalog.Command{PushSteps: []model.PushStep{step}})
	assert.NotZero(t, queryCatalog(t, l, func(c *catalog.Catalog) int64 { return c.GetPusher(&step).OtherPushExpiresAt }))
}
