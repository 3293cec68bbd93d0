package router

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
)

// A read is current if a quorum of the voters was in the leader's term after the read began. The
// router asks the leader and one follower at the same time. It tells the leader which answer it
// expects from the follower, and uses the leader's response only if it gets that answer. Without
// an expected answer, the leader runs a ReadIndex round. See journal/read-witness.md.

const (
	// The follower gets witnessTimeout after the leader's response, plus the time that the leader
	// took, up to maxWitnessExtension.
	witnessTimeout      = 25 * time.Millisecond
	maxWitnessExtension = 250 * time.Millisecond
	// A route searches for a witness once at a time, with pauses between searches.
	witnessSearchTimeout = time.Second
	witnessSearchPause   = 200 * time.Millisecond
)

// readWithWitness returns the result of a call of read whose witness is zero or was confirmed.
func readWithWitness[R any](r *Router, target *shardapi.Target, read func(model.Witness) (*R, error)) (*R, error) {
	shardCount := r.directory.GetShardCount()
	if shardCount == 0 {
		return nil, errNoPlacementMap
	}
	shard := target.FindShard(shardCount)
	route := r.getRoute(shard)
	expected := route.witness.Load()
	if expected == nil || expected.Node == r.getPresumedLeader(shard, route) {
		r.startWitnessSearch(shard, route)
		return read(model.Witness{})
	}
	start := time.Now()
	pending := shardapi.GetWitness.Start(r.network.Peer(expected.Node), &shardapi.WitnessCall{Shard: shard})
	response, err := read(*expected)
	if isConfirmed(pending, *expected, witnessTimeout+min(time.Since(start), maxWitnessExtension)) {
		return response, err
	}
	route.witness.CompareAndSwap(expected, nil)
	if code := status.GetCode(err); code == status.Overloaded || code == status.Unavailable {
		return nil, err // It states nothing about the repository.
	}
	retryCounter.WithLabelValues("witness").Inc()
	return read(model.Witness{})
}

func isConfirmed(pending transport.Pending[model.Witness], expected model.Witness, timeout time.Duration) bool {
	actual, err := pending.Wait(timeout)
	return err == nil && *actual == expected
}

// startWitnessSearch asks one follower for its term: this node if it is one, which needs no message.
func (r *Router) startWitnessSearch(shard model.ShardID, route *route) {
	if !route.isSearchingWitness.CompareAndSwap(false, true) {
		return
	}
	go func() {
		leader := r.getPresumedLeader(shard, route)
		followers := slices.DeleteFunc(slices.Clone(r.directory.GetReplicas(shard)), func(node model.NodeID) bool { return node == leader })
		ctx, cancel := context.WithTimeout(context.Background(), witnessSearchTimeout)
		defer cancel()
		if len(followers) > 0 {
			node := r.network.Self()
			if !slices.Contains(followers, node) {
				node = followers[rand.N(len(followers))]
			}
			if witness, err := shardapi.GetWitness.Call(ctx, r.network.Peer(node), &shardapi.WitnessCall{Shard: shard}); err == nil && witness.Term != 0 {
				route.witness.Store(witness)
			}
		}
		time.AfterFunc(witnessSearchPause, func() { route.isSearchingWitness.Store(false) })
	}()
}
