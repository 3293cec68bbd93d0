package placement

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"gitfleet/internal/cluster/placement/plan"
	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
	"gitfleet/internal/support/wait"
)

// A rotation does not await a dead node, so a node that was paused or cut off may hold keys that have expired.
// It therefore trusts them only under a lease. An exchange of maps with a confirmed placement leader, with a node that has
// a lease, or with a majority of the members begins the lease. Heartbeats of replica peers
// extend it but never begin it, because they carry no retirements.

const (
	keyLeaseExtensionInterval = 3 * wait.IdlePeriod
	// keyConfirmationTimeout equals the time for which a request waits for a failover.
	keyConfirmationTimeout = 10 * time.Second
)

// keyLease is safe for concurrent use. The zero value has expired.
type keyLease struct {
	expiry atomic.Pointer[time.Time]
	// pollMutex is held during renewKeyLeaseByMajority.
	pollMutex sync.Mutex
}

func (l *keyLease) isValid(now time.Time) bool {
	expiry := l.expiry.Load()
	return expiry != nil && now.Before(*expiry)
}

// renewKeyLease takes a time at which the node had missed no retirement.
func (s *Service) renewKeyLease(confirmedAt time.Time) {
	expiry := confirmedAt.Add(2*getIdleInterval(len(s.getMap().liveNodes)) + callTimeout)
	if !s.keyLease.isValid(expiry) {
		s.keyLease.expiry.Store(&expiry)
	}
}

// renewKeyLeaseByMajority lets a cluster serve that has restarted without a placement leader. A dead member counts only if it answers.
func (s *Service) renewKeyLeaseByMajority(ctx context.Context) {
	members, sentAt := s.listSampleMembers(), time.Now()
	// margin is the number of members that have answered, minus that of the others.
	var margin atomic.Int64
	for _, member := range members {
		if member.Liveness != plan.Dead {
			margin.Add(-1)
		}
	}
	s.fetchMapFromEach(ctx, members, func(member *plan.Node) {
		if member.Liveness != plan.Dead {
			margin.Add(1)
		}
		if margin.Add(1) >= 0 { // This node decides a tie.
			s.renewKeyLease(sentAt)
		}
	})
}

func (s *Service) runKeyLeaseExtension(ctx context.Context) {
	for wait.Sleep(ctx, wait.GetAlignedDelay(keyLeaseExtensionInterval)) {
		if now := time.Now(); s.keyLease.isValid(now) && s.isReplicaPeerReachable() {
			s.renewKeyLease(now)
		}
	}
}

// isReplicaPeerReachable does not wait for the Raft host, unlike classifyPeers.
func (s *Service) isReplicaPeerReachable() bool {
	view := s.getMap()
	return slices.ContainsFunc(view.localShards, func(shard model.ShardID) bool {
		return slices.ContainsFunc(view.Shards[shard].Replicas, func(peer model.NodeID) bool {
			isLive, _ := s.Receiver.peerLiveness.Load(peer)
			return isLive == true
		})
	})
}

// isSoleVoter is true after a forced recovery from this node alone, which may then have no peer to ask.
func (s *Service) isSoleVoter() bool { return s.Host.HasSoleVoter() }

// ConfirmKeys returns once the node knows the retirements of its peers. If hasWaited is set, its keys may have changed.
func (s *Service) ConfirmKeys(parent context.Context) (hasWaited bool, err error) {
	if s.keyLease.isValid(time.Now()) {
		return false, nil
	}
	if s.getMap().Version == 0 {
		return false, status.Errorf(status.Unavailable, "node %s has not joined a cluster yet", s.Identity.Name)
	}
	s.Receiver.nodeSignal.Notify()
	ctx, cancel := context.WithTimeout(parent, keyConfirmationTimeout)
	defer cancel()
	for !s.keyLease.isValid(time.Now()) {
		if s.keyLease.pollMutex.TryLock() {
			go func() {
				defer s.keyLease.pollMutex.Unlock()
				if s.isSoleVoter() { // After a start, that holds only once the log has been applied.
					s.renewKeyLease(time.Now())
				}
				s.renewKeyLeaseByMajority(ctx)
				wait.Sleep(ctx, minIdleInterval/4)
			}()
		}
		if !wait.Sleep(ctx, minActiveInterval) {
			return true, status.Errorf(status.Unavailable, "node %s reaches too few other nodes, and may have missed a rotation of the secret or a recovery; use another node", s.Identity.Name)
		}
	}
	return true, nil
}
