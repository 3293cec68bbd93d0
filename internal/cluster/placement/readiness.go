package placement

import (
	"slices"
	"time"

	"gitfleet/internal/cluster/placement/plan"
	"gitfleet/internal/model"
)

// IsReady reports whether the node should receive client requests. It becomes true when the
// node is a member and its replicas have rejoined their groups, and stays true until the node
// stops, is removed, cannot write, lacks the active keys or reaches no other node: a failure elsewhere must not take every
// gateway out of service.
func (s *Service) IsReady() bool {
	view := s.getMap()
	node := view.GetNode(s.self)
	if node == nil || node.Removed || s.isStopping.Load() || !s.hasSynced.Load() || s.isCutOff.Load() || s.hasUnwritableDisk(view) {
		return false
	}
	if s.Directory.mayRefuseValidTokens() {
		return false
	}
	if !s.isReady.Load() && s.haveReplicasRejoined(view) && (s.IsReachable == nil || s.IsReachable()) {
		s.isReady.Store(true)
	}
	return s.isReady.Load()
}

// hasUnwritableDisk reports whether this node cannot spool a push, while most nodes have space.
// Otherwise it has to stay in service for the deletions that free space.
func (s *Service) hasUnwritableDisk(view *mapView) bool {
	if !s.isOutOfSpace.Load() && !s.Host.IsLogFailing() {
		return false
	}
	usableCount := 0
	for _, id := range view.liveNodes {
		if id != s.self && view.GetNode(id).Space != plan.Full {
			usableCount++
		}
	}
	return usableCount > len(view.liveNodes)/2
}

// haveReplicasRejoined reports whether every local replica follows a leader, votes again and has its
// extents, so that another node may stop. Shards with an unreachable peer are excepted, unless none has a leader.
func (s *Service) haveReplicasRejoined(view *mapView) bool {
	isUnreachable := func(peer model.NodeID) bool {
		isLive, _ := s.Receiver.peerLiveness.Load(peer)
		return isLive == false
	}
	rejoinedCount, blockedCount := 0, 0
	for _, id := range view.localShards {
		shard := &view.Shards[id]
		hasLeader, isVoter := s.getRole(id)
		switch hasUnreachablePeer := slices.ContainsFunc(shard.ListHolders(), isUnreachable); {
		case s.isReplicaMoving(shard):
		case hasLeader && (isVoter && s.hasCopiedExtents(id) || hasUnreachablePeer):
			rejoinedCount++
		case hasUnreachablePeer:
			blockedCount++
		default:
			return false
		}
	}
	return rejoinedCount > 0 || blockedCount == 0
}

// hasCopiedExtents reports whether the local replica has had every extent that it can obtain. It
// stays true, because under load some replica is always copying the newest pack. It does not wait for the
// scan of the databases, because each use of one checks it against the catalog.
func (s *Service) hasCopiedExtents(shard model.ShardID) bool {
	_, hasCopied := s.synchronizedShards.Load(shard)
	if !hasCopied && (s.hasAllExtents(shard) || s.Shards.IsUnverified(shard) || s.isStalled(shard) || s.hasCopiedEarlierExtents(shard, time.Now())) {
		s.synchronizedShards.Store(shard, nil)
		return true
	}
	return hasCopied
}

// maxAppliedSampleAge bounds how long a replica may have lacked an extent when its node becomes ready.
// It exceeds the usual intervals of readiness probes, which take the samples.
const maxAppliedSampleAge = 15 * time.Second

// appliedSample is the applied index of a replica at a time.
type appliedSample struct {
	index uint64
	time  time.Time
}

// hasCopiedEarlierExtents reports whether the local replica has the extents of the entries that it had applied at
// a recent call. Under steady pushes, a replica with a slow disk never has those of its newest entries.
func (s *Service) hasCopiedEarlierExtents(shard model.ShardID, now time.Time) bool {
	appliedIndex, completeIndex := s.Shards.GetCopyProgress(shard)
	if completeIndex == 0 {
		return false
	}
	stored, _ := s.appliedSamples.Load(shard)
	if sample, found := stored.(appliedSample); found && now.Sub(sample.time) <= maxAppliedSampleAge {
		return completeIndex >= sample.index
	}
	s.appliedSamples.Store(shard, appliedSample{appliedIndex, now})
	return false
}

func (s *Service) getRole(shard model.ShardID) (hasLeader, isVoter bool) {
	group := s.Host.GetGroup(shard)
	if group == nil {
		return false, false
	}
	state := group.GetRole()
	return !state.Recovering && state.Leader != 0, state.IsVoter
}

// isReplicaMoving reports whether the local replica of shard is being added or removed.
func (s *Service) isReplicaMoving(shard *plan.Shard) bool {
	return slices.Contains(shard.Joining, s.self) || slices.Contains(shard.Leaving, s.self)
}
