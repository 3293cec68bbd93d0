package kernel

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"gitfleet/internal/cluster/multiraft"
	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
)

// termListTimeout is how long a confirmation waits for a follower's node before it uses Raft's read rounds instead.
const termListTimeout = 200 * time.Millisecond

var listTermsMethod = transport.NewMethod[termListCall, termList](207)

// LeaderSet has the leaders of several shards on one node. It is immutable. See journal/design/listing-bounds.md.
type LeaderSet struct {
	Leaders []Leader
	shards  []model.ShardID
	// termVersions has the term version that this node had before it found Leaders, and those of the nodes whose reports confirmed them.
	termVersions map[model.NodeID]uint64
}

func handleTermLists(mux *transport.Mux, host *multiraft.Host) {
	listTermsMethod.Handle(mux, func(_ context.Context, call *termListCall) (*termList, error) {
		list := &termList{Version: host.GetTermVersion(), Terms: make([]uint64, len(call.Shards))}
		for index, shard := range call.Shards {
			report := host.GetTermReport(shard)
			list.Node, list.Terms[index] = max(list.Node, report.Node), report.Term
		}
		return list, nil
	})
}

// ConfirmShards is FindLeaders followed by ConfirmLeaders. While no term changes on this node or on those that
// confirmed the last set, it returns that set again, after one call to each of them and no work for each shard.
func (n *Node) ConfirmShards(ctx context.Context, host *multiraft.Host, shards []model.ShardID) (*LeaderSet, error) {
	last := n.confirmedSet.Load()
	if last != nil && slices.Equal(last.shards, shards) && n.hasTermVersions(ctx, last.termVersions) {
		return last, nil
	}
	version := host.GetTermVersion()
	leaders, err := n.FindLeaders(shards)
	if err != nil {
		return nil, err
	}
	set, self := &LeaderSet{Leaders: leaders, shards: shards}, n.Config.Network.Self()
	if set.termVersions, err = n.ConfirmLeaders(ctx, host, leaders); set.termVersions == nil {
		return set, err
	}
	// A later round of a listing has a few of the shards.
	if set.termVersions[self] = version; last == nil || last.termVersions[self] != version || len(shards) > len(last.shards)/2 {
		n.confirmedSet.Store(set)
	}
	return set, nil
}

func (n *Node) hasTermVersions(ctx context.Context, termVersions map[model.NodeID]uint64) bool {
	calls := map[model.NodeID]*termListCall{}
	for node := range termVersions {
		calls[node] = new(termListCall)
	}
	return maps.EqualFunc(n.listTerms(ctx, calls), termVersions, func(list *termList, version uint64) bool { return list.Version == version })
}

// listTerms returns the responses of the nodes that answer in time.
func (n *Node) listTerms(ctx context.Context, calls map[model.NodeID]*termListCall) map[model.NodeID]*termList {
	ctx, cancel := context.WithTimeout(ctx, termListTimeout)
	defer cancel()
	var group sync.WaitGroup
	var mutex sync.Mutex
	lists := map[model.NodeID]*termList{}
	for node, call := range calls {
		group.Go(func() {
			if list, err := listTermsMethod.Call(ctx, n.Config.Network.Peer(node), call); err == nil && len(list.Terms) == len(call.Shards) {
				mutex.Lock()
				defer mutex.Unlock()
				lists[node] = list
			}
		})
	}
	group.Wait()
	return lists
}

// ConfirmLeaders returns once the catalog of each of leaders contains every write that was acknowledged before the
// call. It fails unless they all still lead. One call to each follower's node collects term reports, which wakes no
// group. A shard that its report does not confirm needs a read round. If none did, the result has those nodes' term versions.
func (n *Node) ConfirmLeaders(ctx context.Context, host *multiraft.Host, leaders []Leader) (map[model.NodeID]uint64, error) {
	calls, followers := map[model.NodeID]*termListCall{}, make([]model.NodeID, len(leaders))
	for index := range leaders {
		follower := n.chooseFollower(leaders[index].ShardID)
		if followers[index] = follower; calls[follower] == nil {
			calls[follower] = new(termListCall)
		}
		calls[follower].Shards = append(calls[follower].Shards, leaders[index].ShardID)
	}
	lists, termVersions := n.listTerms(ctx, calls), map[model.NodeID]uint64{}
	var unconfirmed []*multiraft.Group
	for index, follower := range followers {
		var report model.TermReport
		if list := lists[follower]; list != nil {
			report, list.Terms = model.TermReport{Node: list.Node, Term: list.Terms[0]}, list.Terms[1:]
			termVersions[follower] = list.Version
		}
		if !leaders[index].Group.IsConfirmedBy(report) {
			unconfirmed = append(unconfirmed, leaders[index].Group)
		}
	}
	if len(unconfirmed) > 0 {
		return nil, host.ConfirmLeaderships(ctx, unconfirmed)
	}
	return termVersions, nil
}

// chooseFollower returns the next live replica of shard in cyclic order, so that the groups share few calls. Without one it returns this node.
func (n *Node) chooseFollower(shard model.ShardID) model.NodeID {
	self, liveNodes := n.Config.Network.Self(), n.Config.Directory.ListLiveNodes()
	follower := self
	for _, node := range n.Config.Directory.GetReplicas(shard) {
		if _, isLive := slices.BinarySearch(liveNodes, node); isLive && node != self && (follower == self || node-self < follower-self) {
			follower = node
		}
	}
	return follower
}
