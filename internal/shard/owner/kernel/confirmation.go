package kernel

import (
	"context"
	"slices"
	"sync"
	"time"

	"gitfleet/internal/cluster/multiraft"
	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
)

const (
	// termListDelay is how long a confirmation waits for a follower's node before it also asks the other followers.
	termListDelay = 20 * time.Millisecond
	// termListTimeout is how long it waits for all of them before it uses Raft's read rounds instead.
	termListTimeout = 200 * time.Millisecond
)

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

// hasTermVersions is false if a node is late, because ConfirmLeaders can replace that one.
func (n *Node) hasTermVersions(ctx context.Context, termVersions map[model.NodeID]uint64) bool {
	ctx, cancel := context.WithTimeout(ctx, termListDelay)
	defer cancel()
	responses := make(chan termListResponse)
	for node := range termVersions {
		go n.listTerms(ctx, node, nil, responses)
	}
	for range termVersions {
		select {
		case response := <-responses:
			if response.list == nil || response.list.Version != termVersions[response.node] {
				return false
			}
		case <-ctx.Done():
			return false
		}
	}
	return true
}

// termListResponse has the terms that node has reported for leaders. list is nil if the call has failed.
type termListResponse struct {
	node    model.NodeID
	leaders []*Leader
	list    *termList
}

// listTerms sends one value to responses, unless ctx ends first.
func (n *Node) listTerms(ctx context.Context, node model.NodeID, leaders []*Leader, responses chan<- termListResponse) {
	call, response := new(termListCall), termListResponse{node: node, leaders: leaders}
	for _, l := range leaders {
		call.Shards = append(call.Shards, l.ShardID)
	}
	if list, err := listTermsMethod.Call(ctx, n.Config.Network.Peer(node), call); err == nil && len(list.Terms) == len(call.Shards) {
		response.list = list
	}
	select {
	case responses <- response:
	case <-ctx.Done():
	}
}

// ConfirmLeaders returns once the catalog of each of leaders contains every write that was acknowledged before the
// call. It fails unless they all still lead. One call to each follower's node collects term reports, which wakes no
// group. A shard that no report confirms needs a read round. If none did, the result can have those nodes' term versions.
func (n *Node) ConfirmLeaders(ctx context.Context, host *multiraft.Host, leaders []Leader) (map[model.NodeID]uint64, error) {
	unconfirmed := make(map[*Leader]model.NodeID, len(leaders))
	for index := range leaders {
		unconfirmed[&leaders[index]] = n.Config.Network.Self()
	}
	termVersions := n.collectTermReports(ctx, unconfirmed)
	if len(unconfirmed) > 0 {
		groups := make([]*multiraft.Group, 0, len(unconfirmed))
		for l := range unconfirmed {
			groups = append(groups, l.Group)
		}
		return nil, host.ConfirmLeaderships(ctx, groups)
	}
	return termVersions, nil
}

// collectTermReports removes the leaders that a report confirms from unconfirmed, which maps each to the last node that
// was asked. It returns the term versions of the reporting nodes, or nil if one of them has changed meanwhile.
func (n *Node) collectTermReports(ctx context.Context, unconfirmed map[*Leader]model.NodeID) map[model.NodeID]uint64 {
	ctx, cancel := context.WithTimeout(ctx, termListTimeout)
	defer cancel()
	responses, pendingCount := make(chan termListResponse), 0
	askNextFollowers := func() {
		leadersByNode := map[model.NodeID][]*Leader{}
		for l, previous := range unconfirmed {
			follower := n.chooseFollower(l.ShardID, previous)
			unconfirmed[l], leadersByNode[follower] = follower, append(leadersByNode[follower], l)
		}
		for node, leaders := range leadersByNode {
			pendingCount++
			go n.listTerms(ctx, node, leaders, responses)
		}
	}
	askNextFollowers()
	askOtherFollowers := sync.OnceFunc(askNextFollowers)
	timer := time.NewTimer(termListDelay)
	defer timer.Stop()
	termVersions, hasChanged := map[model.NodeID]uint64{}, false
	for len(unconfirmed) > 0 && pendingCount > 0 {
		select {
		case response := <-responses:
			if response.removeConfirmed(unconfirmed) {
				earlier, found := termVersions[response.node]
				termVersions[response.node], hasChanged = response.list.Version, hasChanged || found && earlier != response.list.Version
			}
			if pendingCount--; pendingCount == 0 {
				askOtherFollowers()
			}
		case <-timer.C:
			askOtherFollowers()
		case <-ctx.Done():
			return nil
		}
	}
	if hasChanged {
		return nil
	}
	return termVersions
}

// removeConfirmed reports whether it has removed a leader from unconfirmed.
func (r *termListResponse) removeConfirmed(unconfirmed map[*Leader]model.NodeID) bool {
	count := len(unconfirmed)
	for index, l := range r.leaders {
		if r.list != nil && l.Group.IsConfirmedBy(model.TermReport{Node: r.list.Node, Term: r.list.Terms[index]}) {
			delete(unconfirmed, l)
		}
	}
	return len(unconfirmed) < count
}

// chooseFollower returns the live follower of shard after previous in cyclic order, so that the groups share few
// calls. Without one it returns this node.
func (n *Node) chooseFollower(shard model.ShardID, previous model.NodeID) model.NodeID {
	self, liveNodes := n.Config.Network.Self(), n.Config.Directory.ListLiveNodes()
	follower := self
	for _, node := range n.Config.Directory.GetReplicas(shard) {
		if _, isLive := slices.BinarySearch(liveNodes, node); isLive && node != self && node != previous && (follower == self || node-previous < follower-previous) {
			follower = node
		}
	}
	return follower
}
