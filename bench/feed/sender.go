package main

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"path/filepath"
	"sync/atomic"
	"time"

	"gitfleet/api"
	"gitfleet/client"
	"gitfleet/internal/cluster/keyring"
	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/git/object"
	"gitfleet/internal/model"
	"gitfleet/internal/node/localcluster"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/owner/feed"
	"gitfleet/internal/support/wait"
)

const (
	repositoriesPerSender = 256
	// maxCallEvents is about what an owner puts into one call.
	maxCallEvents = 700
)

// feedTarget reaches the leader of the shard that stores the feed.
type feedTarget struct {
	network     *transport.Network
	nodes       []model.NodeID
	leaderIndex atomic.Int64
	shard       model.ShardID
}

func connectToFeedShard(ctx context.Context, dataDirectory, namespace string) (*feedTarget, error) {
	cluster, err := localcluster.ReadManifest(filepath.Join(dataDirectory, "cluster.json"))
	if err != nil {
		return nil, err
	}
	keys, err := keyring.ReadFile(filepath.Join(dataDirectory, "secret"))
	if err != nil {
		return nil, err
	}
	admin, err := client.New(client.Config{URLs: []string{cluster.Nodes[0].URL}, Token: cluster.AdminToken})
	if err != nil {
		return nil, err
	}
	described, err := admin.GetCluster(ctx)
	if err != nil {
		return nil, err
	}
	target, addresses := &feedTarget{shard: model.FindFeedShard(namespace, described.ShardCount)}, map[model.NodeID]string{}
	for _, node := range cluster.Nodes {
		target.nodes, addresses[model.NewNodeID(node.ID)] = append(target.nodes, model.NewNodeID(node.ID)), node.PeerAddress
	}
	target.network, err = transport.NewNetwork(transport.Config{
		Self: model.NewNodeID("feed-benchmark"), Secret: keys.GetNewestKey(api.KeyKindSecret).Secret, ListenAddress: "127.0.0.1:0",
		Resolve: func(node model.NodeID) (string, bool) { return addresses[node], addresses[node] != "" },
	})
	return target, err
}

// appendEvents repeats the call, like an owner, until ctx ends.
func (t *feedTarget) appendEvents(ctx context.Context, events []*catalog.OutboxEvent) error {
	for {
		index := t.leaderIndex.Load()
		_, err := feed.AppendEventsMethod.Call(ctx, t.network.Peer(t.nodes[int(index)%len(t.nodes)]), &feed.AppendEventsCall{Shard: t.shard, Events: events})
		if err == nil || !wait.Sleep(ctx, 20*time.Millisecond) {
			return err
		}
		t.leaderIndex.CompareAndSwap(index, index+1)
	}
}

// sendEvents sends the events of one simulated shard, each once it is due.
func (b *benchmark) sendEvents(ctx context.Context, target *feedTarget, sender int) error {
	getDueTime := func(number int) time.Time {
		return b.start.Add(time.Duration(number*b.senderCount+sender) * time.Second / time.Duration(b.eventRate))
	}
	// No cluster has this shard, and the index exceeds those of earlier runs.
	source, firstIndex := model.ShardID(model.MaxShardCount+1+sender), uint64(b.start.UnixMicro())
	for number, count := 0, b.countSenderEvents(); number < count; {
		wait.Sleep(ctx, time.Until(getDueTime(number)))
		var events []*catalog.OutboxEvent
		for now := time.Now(); number < count && len(events) < maxCallEvents && !getDueTime(number).After(now); number++ {
			name := fmt.Sprintf("%s/task-%04d-%04d", b.namespace, sender, number%repositoriesPerSender)
			event := model.FeedEvent{Repo: model.NewRepoID(source), Name: name, Time: getDueTime(number).UnixMilli()}
			event.Labels, event.Data = model.Labels{"model=small", "run=42"}, encodePush(uint64(number/repositoriesPerSender+1), event.Time)
			events = append(events, &catalog.OutboxEvent{Origin: catalog.Origin{Index: firstIndex + uint64(number)}, Event: event})
		}
		b.callCount.Add(1)
		if err := target.appendEvents(ctx, events); err != nil {
			return err
		}
	}
	return nil
}

// encodePush returns the event of a push whose new commit id starts with seq.
func encodePush(seq uint64, pushTime int64) []byte {
	var hashes [40]byte
	_, _ = rand.Read(hashes[:]) // It never fails.
	binary.BigEndian.PutUint64(hashes[20:], seq)
	event := model.RefEvent{
		Seq: seq, Time: pushTime, Updates: []model.RefUpdate{{Name: "refs/heads/main", Old: object.NewID(hashes[:20]), New: object.NewID(hashes[20:])}},
		Attributions: model.Attributions{{Pusher: model.Pusher{Token: model.NewTokenID(1)}, UpdateCount: 1}},
	}
	data, _ := event.MarshalMsg(nil) // The type contains nothing that fails to encode.
	return data
}
