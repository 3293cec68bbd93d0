package core

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"gitfleet/internal/model"
)

// A restarted replica waits for the report of every other voter, so a lost voter would block each
// later restart. The leader therefore demotes it to learner, by an ordinary membership change.
// The timeout only decides when to propose that change; the stale-disk rule then follows the
// committed membership. The driver promotes the learner once it has caught up.

// minVoterCount keeps every entry on two disks.
const minVoterCount = 2

// maxDemotionsPerTick keeps a tick short. A group that has not demoted its lost voter stops if another voter
// restarts, so the 4,096 groups that a node can then lead with the default shard count must take under a second.
const maxDemotionsPerTick = 512

// demoteLostVoter proposes one demotion if the remaining voters can commit it.
func (r *Replica) demoteLostVoter() {
	if r.node.tickDemotionCount >= maxDemotionsPerTick || len(r.dispatched.Voters) <= minVoterCount {
		return
	}
	for _, f := range r.leadership.followers {
		if f.isVoter && r.canDemote(f) {
			r.node.tickDemotionCount++
			r.proposeMembershipChange(AddLearner, f.peer.id, demotion{r, f.peer.id})
			return
		}
	}
}

// querySilentVoters asks the other voters whether they hear a voter that this node does not. If this node cannot
// dial one that does, the fault is in its own network, and a demotion would make the group depend on it.
func (r *Replica) querySilentVoters() {
	n := r.node
	for _, silent := range r.dispatched.Voters {
		if r.isVoterReachable(silent) {
			continue
		}
		for _, other := range r.dispatched.Voters {
			if other != n.config.Self && other != silent {
				n.addMessage(other, messageLivenessQuery, r.shard, uint64(silent))
			}
		}
	}
}

// isVoterReachable reports whether voter is live and, if this replica leads, supports it.
func (r *Replica) isVoterReachable(voter model.NodeID) bool {
	if r.leadership != nil {
		if f := r.findFollower(voter); f != nil && r.node.now-f.lastHeardTick >= peerTimeoutTicks {
			return false
		}
	}
	return r.node.isLive(voter)
}

// canDemote reports whether f is lost and a quorum without it is in better condition. A voter that
// is unhealthy but still answers is kept unless that quorum is healthy.
func (r *Replica) canDemote(f *follower) bool {
	if r.node.now-f.peer.lastLivenessReportTick < lossTimeoutTicks && !r.node.config.Environment.CanDial(f.peer.livenessReporter) {
		return false
	}
	isSilent := r.node.now-min(f.lastHeardTick, f.peer.lastHeardTick) >= lossTimeoutTicks
	return (isSilent || r.node.isLost(f.peer) && r.node.isHealthy()) && r.checkMembershipIsStable() == nil &&
		r.hasQuorum(func(other *follower) bool {
			return other != f && (isSilent || !other.peer.isUnhealthy) && r.isCaughtUp(other, r.getProgress(other.peer.id))
		})
}

// isDepartingAcknowledgment reports whether response would help to commit the change that leaves
// two voters without its sender. Both of those have to store that change: a stale disk takes its
// floor only from the other one. If one is exempted, the sender completes the quorum after the other has.
func (r *Replica) isDepartingAcknowledgment(response *raftpb.Message) bool {
	for _, pending := range slices.Backward(r.log.memberships) {
		if pending.index <= r.dispatched.Index {
			break
		}
		if pending.index <= response.GetIndex() && len(pending.voters) == minVoterCount && len(r.dispatched.Voters) > minVoterCount &&
			!slices.Contains(pending.voters, model.NodeID(response.GetFrom())) && !response.GetReject() {
			return r.leadership == nil || !r.isStoredByRequiredVoters(pending.voters, response.GetIndex())
		}
	}
	return false
}

func (r *Replica) isStoredByRequiredVoters(voters []model.NodeID, index uint64) bool {
	isStored := true
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if node := model.NodeID(id); slices.Contains(voters, node) && node != r.leadership.exemptedVoter && progress.Match < index {
			isStored = false
		}
	})
	return isStored
}

// demotion implements Proposal. A failed demotion is proposed again by a later tick.
type demotion struct {
	replica *Replica
	node    model.NodeID
}

func (d demotion) Complete(_ any, err error) {
	if err == nil {
		d.replica.node.config.Environment.ReportDemotion(d.replica.shard, d.node)
	}
}

// HasPendingVoterChanges reports whether a node that is handing over should keep running, because
// one of its groups is about to demote a voter or to regain its third one.
func (n *Node) HasPendingVoterChanges() bool {
	n.advanceReplicas()
	return slices.ContainsFunc(n.replicas, (*Replica).hasPendingVoterChange)
}

func (r *Replica) hasPendingVoterChange() bool {
	n, voters := r.node, r.dispatched.Voters
	if !r.isVoter() || r.isAwaitingReports() {
		return false
	}
	liveCount, hasSuspect := 1, false
	for _, node := range voters {
		if node != n.config.Self {
			p := n.getPeer(node)
			liveCount += int(encodeBool(n.isLive(node)))
			// The first tick's heartbeats may predate the hand-over. A peer that stops together with
			// this node is part of a shutdown of the cluster.
			hasSuspect = hasSuspect || p.lastHealthyArrivalTick <= n.leadershipTransferTick+1 ||
				n.now-p.lastHealthyTick > 2*HeartbeatTicks && !p.rejectsLeadership
		}
	}
	if liveCount <= len(voters)/2 {
		return false
	}
	if len(voters) > minVoterCount {
		return hasSuspect
	}
	return slices.ContainsFunc(r.dispatched.Learners, func(node model.NodeID) bool {
		return n.isLive(node) && !n.getPeer(node).rejectsLeadership
	})
}
