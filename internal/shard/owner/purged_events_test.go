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

func encodeRefEvent(t *testing.T, seq uint64) []byte {
	data, err := (&model.RefEvent{Seq: seq}).MarshalMsg(nil)
	require.NoError(t, err)
	return data
}

func listEventSeqs(events []model.RefEvent) (seqs []uint64) {
	for _, event := range events {
		seqs = append(seqs, event.Seq)
	}
	return seqs
}

func TestReadEvents_findsTheEventsOfAPurgedRepositoryInABusyNamespaceFeed(t *testing.T) {
	t.Parallel()
	n := startSingleOwner(t)
	l, call := n.waitForLeader(1), n.openEventStream("a/b")
	id := call.Target.ID
	for seq, event := range [][]byte{encodeRefEvent(t, 1), nil, nil, encodeRefEvent(t, 4), nil} {
		requireCommand(t, l, catalog.Command{Attempts: []model.Attempt{newAttempt()}, Commit: &catalog.Commit{
			Repo: id, ExpectedSeq: uint64(seq), ExpectedDefaultBranch: "main", Event: event, Pushes: make([]catalog.Push, 1),
		}})
	}
	requireCommand(t, l, catalog.Command{Delete: &id})
	outbox := queryCatalog(t, l, func(c *catalog.Catalog) []*catalog.OutboxEvent { return c.ListOutbox(0, feed.OutboxPageSize) })
	for _, event := range outbox {
		requireCommand(t, l, catalog.Command{AppendEvents: []*catalog.OutboxEvent{event}})
		requireCommand(t, l, catalog.Command{TrimOutbox: []uint64{event.Origin.Index}})
	}
	var otherEvents []*catalog.OutboxEvent
	for index := range uint64(5 * feed.InitialFeedSuffixLength) {
		event := model.FeedEvent{Repo: model.NewRepoID(2), Name: "a/other", Data: encodeRefEvent(t, 1)}
		otherEvents = append(otherEvents, &catalog.OutboxEvent{Origin: catalog.Origin{Index: index + 1}, Event: event})
	}
	requireCommand(t, l, catalog.Command{AppendEvents: otherEvents})

	for afterSeq, expected := range [][]uint64{{1, 4}, {4}, {4}, {4}} {
		call.AfterSeq = uint64(afterSeq)
		require.Equal(t, expected, listEventSeqs(requireCall(n, shardapi.ReadEvents, call).Events))
	}
	call.AfterSeq = 0
	for _, refused := range []shardapi.Target{{Name: "a/other", ID: id}, {Name: "a/b", ID: id, TokenRepo: model.NewRepoID(1)}} {
		require.Equal(t, status.NotFound, getCallCode(n, shardapi.ReadEvents, &shardapi.EventsCall{Target: refused, StreamID: 1}), "%+v", refused)
	}
	revoked := *call
	revoked.Target.TokenID = model.NewTokenID(1)
	requireCommand(t, l, catalog.Command{Revoke: &catalog.Revocation{Token: revoked.Target.TokenID}})
	require.Equal(t, status.Unauthenticated, getCallCode(n, shardapi.ReadEvents, &revoked))
	call.AfterSeq = 4
	require.Equal(t, status.NotFound, getCallCode(n, shardapi.ReadEvents, call))
}

func TestEventCollector_skipsDroppedEventsAndStopsAtAGap(t *testing.T) {
	id := model.NewRepoID(1)
	collector := feed.EventCollector{Search: shardapi.EventSearch{Repo: id, AfterSeq: 1, Epochs: model.EpochStarts{{Epoch: 7, Seq: 3}}}}
	for _, event := range []struct {
		seq, eventlessCount uint64
		epoch               model.RecoveryEpoch
	}{{seq: 1}, {seq: 2}, {seq: 3}, {seq: 4, epoch: 7, eventlessCount: 1}, {seq: 6, epoch: 7}} {
		require.NoError(t, collector.VisitEvent(&model.FeedEvent{Repo: id, Data: encodeRefEvent(t, event.seq), Epoch: event.epoch, EventlessCount: event.eventlessCount}))
	}
	require.Equal(t, []uint64{2, 4}, listEventSeqs(collector.Events))
}
