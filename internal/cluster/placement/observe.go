package placement

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"gitfleet/internal/cluster/placement/plan"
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
	// supportedVersions has an entry for each node that responded.
	supportedVersions map[model.NodeID]model.ClusterVersion
	// faults has the reason of each node that refuses calls.
	faults map[model.NodeID]string
	// replicas is indexed by shard id.
	replicas [][]replicaState
}

// observeNodes asks nodes, which must be in m, for the state of their replicas.
func (s *Service) observeNodes(ctx context.Context, m *plan.Map, nodes []model.NodeID) *observation {
	observed := &observation{
		responded: map[model.NodeID]bool{}, supportedVersions: map[model.NodeID]model.ClusterVersion{},
		faults: map[model.NodeID]string{}, replicas: make([][]replicaState, len(m.Shards)),
	}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, node := range nodes {
		timeout := callTimeout
		if m.GetNode(node).Liveness != plan.Live {
			timeout = downNodeTimeout
		}
		calls.Go(func() {
			// Cancellation must not make a running node look unreachable.
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), timeout)
			defer cancel()
			described, err := describeMethod.Call(ctx, s.Network.Peer(node), &empty{})
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil && status.Convert(err).IsNodeFault {
				observed.faults[node] = err.Error()
			}
			if err != nil || described.CallerInfo.ClusterID != m.ClusterID {
				return
			}
			observed.responded[node] = true
			observed.supportedVersions[node] = described.CallerInfo.SupportedVersion.Normalize()
			for _, replica := range described.Replicas {
				observed.replicas[replica.Shard] = append(observed.replicas[replica.Shard], replica)
			}
		})
	}
	calls.Wait()
	return observed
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
	described := &description{CallerInfo: s.getCallerInfo(), IsReady: s.IsReady(), ShardCount: len(s.getMap().Shards)}
	for shard, group := range s.iterateGroups {
		state := group.GetStatus()
		replica := replicaState{
			Shard: shard, Node: s.self, Term: state.Term, HasData: state.Applied > 0,
			IsRecovering: state.Recovering, AppliedIndex: state.Applied,
		}
		if term, err := group.GetLeaderTerm(); err == nil && term == state.Term {
			replica.IsLeader, replica.Voters, replica.CaughtUp = true, state.Voters, state.CaughtUp
			if shard != model.SystemShard {
				replica.ExtentChangeIndex = s.Shards.GetExtentChangeIndex(shard)
			}
		}
		replica.HasAllExtents = s.hasAllExtents(shard)
		described.Replicas = append(described.Replicas, replica)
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

func (r *replicaState) isVoterOf(leader *replicaState) bool {
	return !r.IsRecovering && r.Term == leader.Term && slices.Contains(leader.Voters, r.Node)
}

// isFullCopy reports whether the replica votes and has all the data of leader.
func (r *replicaState) isFullCopy(leader *replicaState) bool {
	return r.isVoterOf(leader) && r.HasAllExtents && (r.AppliedIndex >= leader.ExtentChangeIndex || r.AppliedIndex == 0 && r.HasData) &&
		(r.Node == leader.Node || slices.Contains(leader.CaughtUp, r.Node))
}
