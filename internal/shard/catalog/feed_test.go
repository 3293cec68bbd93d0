package catalog

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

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
	require.Equal(t, status.Conflict, status.GetCode(c.CheckFeedCursor("a", cursor)))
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
	require.ErrorContains(t, c.CheckFeedCursor("busy", model.FeedCursor{Position: 1}), "expired")
	require.NoError(t, c.CheckFeedCursor("busy", model.FeedCursor{Position: 2}))
	require.NoError(t, c.CheckFeedCursor("quiet", model.FeedCursor{}))

	applyNext(t, c, Command{Time: feedRetention.Milliseconds(), Expire: true})
	require.Len(t, listFeedNames(c, "quiet", 0), 1)
	applyNext(t, c, Command{Time: (feedRetention + feedExpiryStep).Milliseconds(), Expire: true})
	require.ErrorContains(t, c.CheckFeedCursor("quiet", model.FeedCursor{}), "expired")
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
	require.NoError(t, c.CheckFeedCursor("idle", model.FeedCursor{Position: 1}))
	require.NoError(t, c.CheckFeedCursor("unused", model.FeedCursor{}))
	require.ErrorContains(t, c.CheckFeedCursor("idle", model.FeedCursor{}), "expired")
}

// A removal beside a stale disk can drop the events after a cursor whose own event has survived.
func TestFeed_refusesASurvivingCursorOfAnyEarlierEpoch(t *testing.T) {
	for _, epoch := range []model.RecoveryEpoch{1, model.MaxEpochIncrement} {
		c := New(MemoryStore{}, 0, nullObserver{})
		applyNext(t, c, Command{Version: model.ClusterVersion4, AppendEvents: []*OutboxEvent{newOutboxEvent(1, Origin{Index: 1}, "a/b")}})
		_, cursor := c.GetFeedBounds("a")
		applyNext(t, c, Command{Version: model.ClusterVersion4, PinRebuild: &PinRebuild{Epoch: epoch}})
		require.Equal(t, status.Conflict, status.GetCode(c.CheckFeedCursor("a", cursor)), "epoch %d", epoch)
	}
}
