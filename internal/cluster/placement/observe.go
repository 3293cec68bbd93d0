package placement

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"gitfleet/internal/cluster/placement/plan"
	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

const (
	// downNodeTimeout bounds the wait for a node that the map already lists as down.
	downNodeTimeout = 250 * time.Millisecond
	// leaderRecheckDelay is longer than the election that ends a leadership transfer.
	leaderRecheckDelay = 100 * time.Millisecond
)

// observation is what a set of nodes answered just now.
type observation struct {
	responded map[model.NodeID]bool
	// supportedVersions and keys have an entry for each node that responded.
	supportedVersions map[model.NodeID]model.ClusterVersion
	keys              map[model.NodeID]nodeKeys
	resources         map[model.NodeID]*Resources
	// clusterVersion and retirements are those of the map, as far as every node that responded acts on them.
	clusterVersion model.ClusterVersion
	retirements    map[string]int64
	// now is the time with which retirements are compared, in Unix milliseconds.
	now int64
	// faults has the reason of each node that refuses calls.
	faults map[model.NodeID]string
	// hasFailed is set for a node that did not respond if its machine or its replica peers confirm that
	// it does not serve. Otherwise the observer may be the one that is cut off or overloaded.
	hasFailed map[model.NodeID]bool
	// replicas is indexed by shard id.
	replicas [][]replicaState
}

// observeNodes asks nodes, which must be in m, for the state of their replicas.
func (s *Service) observeNodes(ctx context.Context, m *plan.Map, nodes []model.NodeID) *observation {
	return newObservation(m, s.queryNodes(ctx, m, nodes))
}

func (s *Service) queryNodes(ctx context.Context, m *plan.Map, nodes []model.NodeID) []nodeAnswer {
	answers := make([]nodeAnswer, len(nodes))
	var calls sync.WaitGroup
	for index, node := range nodes {
		calls.Go(func() { answers[index] = s.queryNode(ctx, m.GetNode(node)) })
	}
	calls.Wait()
	return answers
}

func (s *Service) queryNode(ctx context.Context, node *plan.Node) nodeAnswer {
	timeout := callTimeout
	if node.Liveness != plan.Live {
		timeout = downNodeTimeout
	}
	// Cancellation must not make a running node look unreachable.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), timeout)
	defer cancel()
	described, err := describeMethod.Call(ctx, s.Network.Peer(node.ID), &empty{})
	if status.GetCode(err) == status.OutcomeUnknown || errors.Is(err, transport.ErrConnecting) {
		described, err = describeMethod.Call(ctx, s.Network.Peer(node.ID), &empty{}) // Only a dial shows whether a process runs.
	}
	answer := nodeAnswer{Node: node.ID, Description: described, IsStopped: errors.Is(err, transport.ErrRefused)}
	if err != nil && status.Convert(err).IsNodeFault {
		answer.Fault = err.Error()
	} else if err != nil && !answer.IsStopped {
		// A process that is ending resets the dial that it has accepted, and calls get that error until the next dial.
		answer.IsStopped = s.Network.IsRefusing(ctx, node.ID)
	}
	return answer
}

func newObservation(m *plan.Map, answers []nodeAnswer) *observation {
	observed := &observation{
		responded: map[model.NodeID]bool{}, supportedVersions: map[model.NodeID]model.ClusterVersion{}, keys: map[model.NodeID]nodeKeys{},
		faults: map[model.NodeID]string{}, hasFailed: map[model.NodeID]bool{}, replicas: make([][]replicaState, len(m.Shards)),
		clusterVersion: m.ClusterVersion, retirements: maps.Clone(m.Retirements), resources: map[model.NodeID]*Resources{},
	}
	votes := livenessVotes{}
	for _, answer := range answers {
		described := answer.Description
		if described == nil || described.CallerInfo.ClusterID != m.ClusterID {
			continue
		}
		observed.responded[answer.Node] = true
		observed.supportedVersions[answer.Node] = described.CallerInfo.SupportedVersion
		observed.keys[answer.Node], observed.resources[answer.Node] = described.CallerInfo.Keys, described.Resources
		observed.omitUnappliedChanges(m.GetNode(answer.Node), described)
		for _, replica := range described.Replicas {
			observed.replicas[replica.Shard] = append(observed.replicas[replica.Shard], replica)
		}
		if len(described.Reachable) >= len(described.Unreachable) { // Otherwise the node may be cut off itself.
			votes.addVotes(described.Reachable, described.Unreachable)
		}
	}
	for _, answer := range answers {
		if !observed.responded[answer.Node] {
			observed.faults[answer.Node] = answer.Fault
			observed.hasFailed[answer.Node] = answer.Description != nil || answer.Fault != "" || answer.IsStopped || votes[answer.Node] < 0
		}
	}
	return observed
}

// omitUnappliedChanges takes back the changes of the map that the described node has not received.
func (o *observation) omitUnappliedChanges(node *plan.Node, described *description) {
	// A failed node may not receive the map, and must not make a rollback look possible.
	if node.Liveness == plan.Live && !node.Removed {
		o.clusterVersion = min(o.clusterVersion, described.CallerInfo.ClusterVersion)
	}
	for id, expiresAt := range o.retirements {
		if applied, isRetired := described.Retirements[id]; isRetired {
			o.retirements[id] = max(expiresAt, applied)
		} else {
			delete(o.retirements, id)
		}
	}
}

// isUnknown reports whether nothing but the lack of a response suggests that node has failed.
// Without a placement leader, the liveness in the map may be of any age.
func (o *observation) isUnknown(node *plan.Node) bool {
	isDownInMap := node.Liveness != plan.Live && (node.Removed || findLeader(o.replicas[model.SystemShard]) != nil)
	return !isDownInMap && !o.responded[node.ID] && !o.hasFailed[node.ID]
}

// isShardUnknown reports whether shard, for which no leader was found, may have one among the nodes
// that did not respond.
func (o *observation) isShardUnknown(m *plan.Map, shard *plan.Shard) bool {
	unknownCount, respondedCount := 0, 0
	for _, holder := range shard.ListHolders() {
		if o.responded[holder] {
			respondedCount++
		} else if o.isUnknown(m.GetNode(holder)) {
			unknownCount++
		}
	}
	return unknownCount > 0 && unknownCount+respondedCount > len(shard.Replicas)/2
}

// recheckLeaderless replaces the replicas of each leaderless shard with a later observation of the
// nodes that responded. Nodes answer at different moments, so a shard whose leadership is being
// transferred can appear leaderless although its requests succeed.
func (o *observation) recheckLeaderless(observe func([]model.NodeID) *observation) {
	var later *observation
	for shard, replicas := range o.replicas {
		if findLeader(replicas) != nil {
			continue
		}
		if later == nil {
			time.Sleep(leaderRecheckDelay)
			later = observe(slices.Collect(maps.Keys(o.responded)))
		}
		o.replicas[shard] = later.replicas[shard]
	}
}

func (s *Service) handleDescribe(context.Context, *empty) (*description, error) {
	return s.describeNode(), nil
}

func (s *Service) describeNode() *description {
	view := s.getMap()
	described := &description{CallerInfo: s.getCallerInfo(), IsReady: s.IsReady(), ShardCount: len(view.Shards), HasReachedSeed: s.hasReachedSeed.Load()}
	// A node that cannot store the version of its map refuses its clients, and must not make a rollback look possible.
	described.CallerInfo.ClusterVersion = max(described.CallerInfo.ClusterVersion, view.ClusterVersion)
	described.Retirements, described.Resources = view.Retirements, s.getResources()
	described.Reachable, described.Unreachable = s.classifyPeers()
	for shard, group := range s.iterateGroups {
		state := group.GetStatus()
		replica := replicaState{
			Shard: shard, Node: s.self, Term: state.Term, HasData: state.Applied > 0,
			IsRecovering: state.Recovering, IsNonVoter: !state.IsVoter, AppliedIndex: state.Applied,
		}
		if term, err := group.GetLeaderTerm(); err == nil && term == state.Term {
			replica.IsLeader, replica.Voters, replica.CaughtUp = true, state.Voters, state.CaughtUp
			if shard != model.SystemShard {
				replica.ExtentChangeIndex = s.Shards.GetExtentChangeIndex(shard)
			}
		}
		if replica.HasAllExtents = s.hasAllExtents(shard); !replica.HasAllExtents {
			_, replica.CompleteIndex = s.Shards.GetCopyProgress(shard)
		}
		described.Replicas = append(described.Replicas, replica)
	}
	if s.getMap().ClusterID != view.ClusterID { // The first map has arrived, so the fields can contradict each other.
		return s.describeNode()
	}
	return described
}

// findLeader returns the replica that claims leadership and has a quorum in its term, or nil.
func findLeader(replicas []replicaState) *replicaState {
	for i := range replicas {
		leader, followerCount := &replicas[i], 0
		for _, replica := range replicas {
			if replica.isVoterOf(leader) {
				followerCount++
			}
		}
		if leader.IsLeader && 2*followerCount > len(leader.Voters) {
			return leader
		}
	}
	return nil
}

func hasData(replica replicaState) bool { return replica.HasData }

func (r *replicaState) isVoterOf(leader *replicaState) bool {
	return !r.IsRecovering && r.Term == leader.Term && slices.Contains(leader.Voters, r.Node)
}

// isFullCopy reports whether the replica votes and has all the data of leader.
func (r *replicaState) isFullCopy(leader *replicaState) bool {
	return r.isVoterOf(leader) && r.HasAllExtents && (r.AppliedIndex >= leader.ExtentChangeIndex || r.AppliedIndex == 0 && r.HasData) &&
		(r.Node == leader.Node || slices.Contains(leader.CaughtUp, r.Node))
}
