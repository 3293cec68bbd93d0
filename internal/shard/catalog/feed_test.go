package catalog

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

func newOutboxEvent(source model.ShardID, origin Origin, name string) *OutboxEvent {
	return &OutboxEvent{Origin: origin, Event: model.FeedEvent{Repo: model.NewRepoID(source), Name: name}}
}

func listFeedNames(c *Catalog, namespace string, afterPosition uint64) (names []string) {
	for _, event := range c.ListFeed(namespace, afterPosition) {
		names = append(names, event.Name)
	}
	return names
}

// Leaders of the source shard change, their calls are delayed and repeated, and both shards restart.
func TestFeed_storesEachOutboxEventOnceAndInOrder(t *testing.T) {
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		source, id := newCatalogWithRepository(t)
		feed := New(MemoryStore{}, 0, nullObserver{})
		var expected []string
		var calls [][]*OutboxEvent
		for range 200 {
			switch step := random.IntN(10); {
			case step < 4:
				expected = append(expected, fmt.Sprint(len(expected)))
				applyNext(t, source, Command{Commit: &Commit{Repo: id, ExpectedSeq: uint64(len(expected) - 1), Event: []byte(expected[len(expected)-1])}})
			case step < 6 || len(calls) == 0:
				calls = append(calls, source.ListOutbox(0, 1+random.IntN(20)))
			case step < 9:
				call := calls[random.IntN(len(calls))]
				applyNext(t, feed, Command{AppendEvents: call})
				for _, event := range call[:random.IntN(len(call)+1)] {
					applyNext(t, source, Command{TrimOutbox: []uint64{event.Origin.Index}})
				}
			default:
				source = New(writeCheckpoint(source, source.BeginCheckpoint()), source.GetAppliedIndex(), nullObserver{})
				feed = New(writeCheckpoint(feed, feed.BeginCheckpoint()), feed.GetAppliedIndex(), nullObserver{})
			}
		}
		applyNext(t, feed, Command{AppendEvents: source.ListOutbox(0, math.MaxInt)})
		var actual []string
		for position, event := range feed.ListFeed("a", 0) {
			actual = append(actual, string(event.Data))
			require.Len(t, listFeedNames(feed, "a", position), len(expected)-len(actual))
		}
		require.Equal(t, expected, actual, "seed %d", seed)
	}
}

func TestFeed_distinguishesSourcesEpochsAndNamespaces(t *testing.T) {
	c := New(MemoryStore{}, 0, nullObserver{})
	applyNext(t, c, Command{AppendEvents: []*OutboxEvent{
		newOutboxEvent(1, Origin{Index: 9}, "a/first"),
		newOutboxEvent(2, Origin{Index: 3}, "a/other-shard"),
		newOutboxEvent(2, Origin{Index: 4}, "ab/other-namespace"),
		newOutboxEvent(1, Origin{Epoch: 1, Index: 5}, "a/recovered"),
		newOutboxEvent(1, Origin{Index: 10}, "a/dropped"),
	}})
	require.Equal(t, []string{"a/first", "a/other-shard", "a/recovered"}, listFeedNames(c, "a", 0))
	_, cursor := c.GetFeedBounds("a")
	applyNext(t, c, Command{PinRebuild: &PinRebuild{Epoch: 1}})
	require.Equal(t, status.Conflict, status.GetCode(c.CheckFeedCursor("a", cursor, model.FeedFilter{})))
}

func TestFeed_refusesCursorBeforeRemovedEvent(t *testing.T) {
	c := New(MemoryStore{}, 0, nullObserver{})
	applyNext(t, c, Command{AppendEvents: []*OutboxEvent{newOutboxEvent(1, Origin{Index: 1}, "quiet/a")}})
	data := make([]byte, maxFeedBytes/100)
	for index := range uint64(100) {
		event := newOutboxEvent(1, Origin{Index: 2 + index}, "busy/a")
		event.Event.Data = data
		c.Apply(c.GetAppliedIndex()+1, &Command{AppendEvents: []*OutboxEvent{event}})
	}
	require.Len(t, listFeedNames(c, "busy", 0), 99)
	require.ErrorContains(t, c.CheckFeedCursor("busy", model.FeedCursor{Position: 1}, model.FeedFilter{}), "expired")
	require.NoError(t, c.CheckFeedCursor("busy", model.FeedCursor{Position: 2}, model.FeedFilter{}))
	require.NoError(t, c.CheckFeedCursor("quiet", model.FeedCursor{}, model.FeedFilter{}))

	applyNext(t, c, Command{Time: feedRetention.Milliseconds(), Expire: true})
	require.Len(t, listFeedNames(c, "quiet", 0), 1)
	applyNext(t, c, Command{Time: (feedRetention + feedExpiryStep).Milliseconds(), Expire: true})
	require.ErrorContains(t, c.CheckFeedCursor("quiet", model.FeedCursor{}, model.FeedFilter{}), "expired")
	remaining := slices.Sorted(maps.Keys(writeCheckpoint(c, c.BeginCheckpoint())))
	require.Equal(t, []string{feedPositionsKey, attemptLogKey, appendNumber(feedOriginTable, 1)}, remaining)
}

func TestFeed_storesEachEventOfARecreatedShardOnce(t *testing.T) {
	c := New(MemoryStore{}, 0, nullObserver{})
	var sent []*OutboxEvent
	var expected []string
	// The shard is recovered twice, recreated in a lower epoch, and recovered twice again.
	for _, epoch := range []model.RecoveryEpoch{0, 40, 50, 20, 30, 60} {
		for index := range uint64(2) {
			expected = append(expected, fmt.Sprintf("a/%d-%d", epoch, index))
			sent = append(sent, newOutboxEvent(1, Origin{Epoch: epoch, Index: 1 + index}, expected[len(expected)-1]))
			applyNext(t, c, Command{Version: model.ClusterVersion4, AppendEvents: sent})
		}
	}
	require.Equal(t, expected, listFeedNames(c, "a", 0))
}

func TestFeed_keepsTheLastCursorOfAnIdleNamespace(t *testing.T) {
	c := New(MemoryStore{}, 0, nullObserver{})
	for index, name := range []string{"idle/a", "busy/a"} {
		applyNext(t, c, Command{AppendEvents: []*OutboxEvent{newOutboxEvent(1, Origin{Index: 1 + uint64(index)}, name)}})
	}
	applyNext(t, c, Command{Version: model.ClusterVersion4, Time: (feedRetention + feedExpiryStep).Milliseconds(), Expire: true})
	require.Empty(t, listFeedNames(c, "idle", 0))
	require.NoError(t, c.CheckFeedCursor("idle", model.FeedCursor{Position: 1}, model.FeedFilter{}))
	require.NoError(t, c.CheckFeedCursor("unused", model.FeedCursor{}, model.FeedFilter{}))
	require.ErrorContains(t, c.CheckFeedCursor("idle", model.FeedCursor{}, model.FeedFilter{}), "expired")
}

// A removal beside a stale disk can drop the events after a cursor whose own event has survived.
func TestFeed_refusesASurvivingCursorOfAnyEarlierEpoch(t *testing.T) {
	for _, epoch := range []model.RecoveryEpoch{1, model.MaxEpochIncrement} {
		c := New(MemoryStore{}, 0, nullObserver{})
		applyNext(t, c, Command{Version: model.ClusterVersion4, AppendEvents: []*OutboxEvent{newOutboxEvent(1, Origin{Index: 1}, "a/b")}})
		_, cursor := c.GetFeedBounds("a")
		applyNext(t, c, Command{Version: model.ClusterVersion4, PinRebuild: &PinRebuild{Epoch: epoch}})
		require.Equal(t, status.Conflict, status.GetCode(c.CheckFeedCursor("a", cursor, model.FeedFilter{})), "epoch %d", epoch)
	}
}

func TestOutbox_ordersTheEventsOfOneEntryAcrossRestarts(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		steady, restarted, feed := New(MemoryStore{}, 0, nullObserver{}), New(MemoryStore{}, 0, nullObserver{}), New(MemoryStore{}, 0, nullObserver{})
		createdCount, expiredCount := 0, 0
		for range 100 {
			command := Command{Version: model.ClusterVersion5, Time: 2, Expire: random.IntN(4) == 0}
			if command.Expire {
				expiredCount = createdCount
			} else {
				createdCount++
				command.Create = &model.Repository{Name: fmt.Sprint("a/", createdCount), ExpiresAt: 1, State: model.RepoState{ID: model.NewRepoID(1)}}
			}
			sent := steady.ListOutbox(0, random.IntN(3)+1)
			applyNext(t, feed, Command{Version: model.ClusterVersion5, AppendEvents: append(sent, sent...)})
			for _, event := range sent {
				command.TrimOutbox = append(command.TrimOutbox, event.Origin.Index)
			}
			applyNext(t, steady, command)
			if applyNext(t, restarted, command); random.IntN(3) == 0 {
				restarted = New(writeCheckpoint(restarted, restarted.BeginCheckpoint()), restarted.GetAppliedIndex(), nullObserver{})
			}
			require.Equal(t, steady.ListOutbox(0, math.MaxInt), restarted.ListOutbox(0, math.MaxInt), "seed %d", seed)
		}
		applyNext(t, feed, Command{Version: model.ClusterVersion5, AppendEvents: steady.ListOutbox(0, math.MaxInt)})
		require.Len(t, listFeedNames(feed, "a", 0), createdCount+expiredCount, "seed %d", seed)
	}
}

func TestReadFeedPage_dividesRowsOfBothFormsAmongPartitions(t *testing.T) {
	c, random := New(MemoryStore{}, 0, nullObserver{}), rand.New(rand.NewPCG(1, 0))
	const partitionCount = 3
	var expected [partitionCount][]string
	for index := uint64(1); index < 300; {
		command := Command{Version: model.ClusterVersion4 + model.ClusterVersion(random.IntN(2))}
		for range 1 + random.IntN(9) {
			event := newOutboxEvent(1, Origin{Index: index}, fmt.Sprint("a/", index))
			if index++; command.Version == model.ClusterVersion5 && random.IntN(3) == 0 {
				event.Event.Type = model.RepoDeletedEvent
			} else {
				partition := model.ComputePartitionKey(event.Event.Name) % partitionCount
				expected[partition] = append(expected[partition], event.Event.Name)
			}
			command.AppendEvents = append(command.AppendEvents, event)
		}
		applyNext(t, c, command)
	}
	for partition := range uint32(partitionCount) {
		var actual []string
		for page := (FeedPage{HasMore: true}); page.HasMore; {
			page = c.ReadFeedPage("a", page.End.Position, model.FeedFilter{PartitionIndex: partition, PartitionCount: partitionCount}, random.IntN(500))
			for _, event := range page.Events {
				actual = append(actual, event.Name)
			}
		}
		require.Equal(t, expected[partition], actual)
	}
}

func TestFeed_expiresACursorOnlyForTheTypesThatWereRemoved(t *testing.T) {
	c := New(MemoryStore{}, 0, nullObserver{})
	deletion := newOutboxEvent(1, Origin{Index: 2}, "a/b")
	deletion.Event.Type = model.RepoDeletedEvent
	limits := &FeedLimits{Retention: time.Hour, MaxBytes: 1 << 20}
	applyNext(t, c, Command{Version: model.ClusterVersion5, FeedLimits: limits, AppendEvents: []*OutboxEvent{newOutboxEvent(1, Origin{Index: 1}, "a/b"), deletion}})
	applyNext(t, c, Command{Version: model.ClusterVersion5, Time: (time.Hour + feedExpiryStep).Milliseconds(), Expire: true})
	var deletions model.FeedFilter
	deletions.SelectTypes(model.RepoDeletedEvent)
	require.ErrorContains(t, c.CheckFeedCursor("a", model.FeedCursor{}, model.FeedFilter{}), "expired")
	require.NoError(t, c.CheckFeedCursor("a", model.FeedCursor{Position: 1}, model.FeedFilter{}))
	require.ErrorContains(t, c.CheckFeedCursor("a", model.FeedCursor{Position: 1}, deletions), "expired")
	require.NoError(t, c.CheckFeedCursor("a", model.FeedCursor{Position: 2}, deletions))
}

func TestFeed_boundsItsBytesAndItsUnsavedRows(t *testing.T) {
	c := New(MemoryStore{}, 0, nullObserver{})
	for index := range uint64(maxUnsavedFeedBytes >> 20) {
		require.False(t, c.NeedsCheckpoint())
		event := newOutboxEvent(1, Origin{Index: 1 + index}, "a/b")
		event.Event.Data = make([]byte, 1<<20)
		c.Apply(1+index, &Command{Version: model.ClusterVersion5, FeedLimits: &FeedLimits{Retention: time.Hour, MaxBytes: 4 << 20}, AppendEvents: []*OutboxEvent{event}})
	}
	require.True(t, c.NeedsCheckpoint())
	require.Len(t, listFeedNames(c, "a", 0), 3)
}
