package core

import (
	"container/heap"
	"encoding/binary"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/raft/v3/tracker"

	"gitfleet/internal/model"
)

// A replica with nothing to do sleeps: it is in no loop of the node, and sends neither claim nor support.
// Each heartbeat instead carries a digest of the groups in which one node of the pair leads the other. While
// both nodes have the same digest, a heartbeat stands for the omitted claims and supports. A replica wakes with
// any input that changes it, and when the condition of its leader's or a follower's node changes.
//
// Like the timers, sleep affects only progress. See journal/design/sleeping-groups.md.

// peerCondition decides which replicas may sleep that lead or follow a peer.
type peerCondition int

const (
	// peerUnsteady lets none sleep.
	peerUnsteady peerCondition = iota
	// peerSteady is live and healthy, and has this node's digest.
	peerSteady
	// peerSilent has not been heard for lossTimeoutTicks. It may be a learner of a sleeping leader.
	peerSilent
)

// peerSleepState is what the sleeping replicas have in common with a peer.
type peerSleepState struct {
	condition peerCondition
	// digest covers all replicas at the last heartbeat, and sleepingDigest the sleeping ones.
	// remoteDigest is from the peer's last heartbeat. It is 0 for releases before cluster version 5.
	digest, sleepingDigest, remoteDigest uint32
	// sleeperCount sleeping replicas lead or follow the peer, and memberCount have it as a member.
	sleeperCount, memberCount int
	// awakeReplicas led or followed the peer at the last heartbeat, and did not sleep or have woken since.
	// One whose leader or members change is listed from the next heartbeat on.
	awakeReplicas []*Replica
	// neededOffset is the first offset that a leader needed for the silent peer when it fell asleep.
	neededOffset uint64
}

type sleepState struct {
	isAsleep bool
	// digest has been added to the sleepingDigest of each of peers.
	digest uint32
	peers  []*peer
	// unsavedOffset locates the first entry after the checkpoint. If there is one, the replica is at heapIndex of Node.unsavedSleepers.
	unsavedOffset uint64
	heapIndex     int
}

// computeDigest returns the replica's summand of a digest. Both ends of a claim compute the same one.
func (r *Replica) computeDigest() uint32 {
	var input [24]byte
	for index, value := range [...]uint64{uint64(r.shard), uint64(r.leader), r.log.term} {
		binary.LittleEndian.PutUint64(input[8*index:], value)
	}
	return uint32(xxhash.Sum64(input[:]))
}

// appendClaimPeers appends the nodes that the replica leads or follows.
func (r *Replica) appendClaimPeers(peers []*peer) []*peer {
	if r.leadership != nil {
		for _, f := range r.leadership.followers {
			peers = append(peers, f.peer)
		}
	} else if r.leader != 0 {
		peers = append(peers, r.node.getPeer(r.leader))
	}
	return peers
}

func (n *Node) updateDigests() {
	for _, p := range n.peers {
		p.sleep.digest = p.sleep.sleepingDigest
		clear(p.sleep.awakeReplicas)
		p.sleep.awakeReplicas = p.sleep.awakeReplicas[:0]
	}
	for _, r := range n.awakeReplicas {
		r.sleep.digest, r.sleep.peers = r.computeDigest(), r.appendClaimPeers(r.sleep.peers[:0])
		for _, p := range r.sleep.peers {
			p.sleep.digest += r.sleep.digest
		}
	}
}

func (n *Node) getCondition(p *peer) peerCondition {
	switch silentTicks := n.now - p.lastHeardTick; {
	case !n.canLead():
		return peerUnsteady
	case silentTicks >= lossTimeoutTicks:
		return peerSilent
	case silentTicks < peerTimeoutTicks && !p.isUnhealthy && p.sleep.remoteDigest == p.sleep.digest && p.sleep.digest != 0:
		return peerSteady
	default:
		return peerUnsteady
	}
}

// updateCondition wakes the replicas that lead or follow p if its condition has changed.
func (n *Node) updateCondition(p *peer) {
	condition := n.getCondition(p)
	if condition != p.sleep.condition && p.sleep.sleeperCount > 0 {
		for _, r := range n.replicas {
			if r.sleep.isAsleep && slices.Contains(r.sleep.peers, p) {
				r.wake()
			}
		}
	}
	if condition != p.sleep.condition {
		p.sleep.condition, p.sleep.neededOffset = condition, math.MaxUint64
	}
}

func (n *Node) updateConditions() {
	for _, p := range n.peers {
		n.updateCondition(p)
	}
}

// canSleep reports whether no tick would have an effect on the replica, and no claim or support from it on another.
func (r *Replica) canSleep() bool {
	lastIndex, saved := r.log.getLast().index, &r.checkpoint
	if r.leader == 0 || r.isChanged || r.rejoin != nil || r.snapshot.isRunning || r.applied != lastIndex || len(r.heldResponses) > 0 ||
		saved.runningIndex != 0 || saved.requiredIndex > saved.durableIndex || r.node.now < saved.retryTick {
		return false
	}
	if r.leadership == nil {
		return r.node.getPeer(r.leader).sleep.condition == peerSteady
	}
	isUnsteady := func(f *follower) bool { return f.peer.sleep.condition == peerUnsteady }
	if l := r.leadership; len(l.reads) > 0 || l.transferee != 0 || slices.ContainsFunc(l.followers, isUnsteady) {
		return false
	}
	canSleep := true
	r.visitFollowers(func(f *follower, progress tracker.Progress) {
		if f.peer.sleep.condition == peerSteady {
			canSleep = canSleep && r.isCaughtUp(f, progress) && progress.Match == lastIndex
		} else {
			canSleep = canSleep && !f.isVoter
		}
	})
	return canSleep
}

// trySleep follows updateDigests. If it returns true, the caller removes the replica from awakeReplicas.
func (r *Replica) trySleep() bool {
	if !r.canSleep() {
		return false
	}
	if l := r.leadership; l != nil {
		l.caughtUpIndex = r.log.commit
		for _, f := range l.followers {
			if p := &f.peer.sleep; p.condition == peerSilent {
				p.neededOffset = min(p.neededOffset, r.getNeededOffset(f, r.getProgress(f.peer.id)))
			}
		}
	}
	r.sleep.isAsleep = true
	r.countSleeper(1)
	r.sleep.unsavedOffset, r.sleep.heapIndex = r.getOffsetAfter(r.checkpoint.durableIndex), -1
	if r.sleep.unsavedOffset < r.node.log.endOffset {
		heap.Push(&r.node.unsavedSleepers, r)
	}
	return true
}

// wake precedes every change of the replica's leader, membership, log or checkpoint.
func (r *Replica) wake() {
	r.node.forbidLanes()
	if !r.sleep.isAsleep {
		return
	}
	r.creditSupports()
	r.sleep.isAsleep = false
	r.countSleeper(-1)
	if r.sleep.heapIndex >= 0 {
		heap.Remove(&r.node.unsavedSleepers, r.sleep.heapIndex)
	} else {
		r.checkpoint.savedTick = r.node.now
	}
	r.node.awakeReplicas = append(r.node.awakeReplicas, r)
	r.listAsAwake()
}

// listAsAwake lets the heartbeats of the replica's peers visit it.
func (r *Replica) listAsAwake() {
	for _, p := range r.sleep.peers {
		p.sleep.awakeReplicas = append(p.sleep.awakeReplicas, r)
	}
}

// creditSupports gives a sleeping leader the supports that the heartbeats of its followers stood for.
func (r *Replica) creditSupports() {
	if r.sleep.isAsleep && r.leadership != nil {
		for _, f := range r.leadership.followers {
			f.lastHeardTick = max(f.lastHeardTick, f.peer.lastHeardTick)
		}
	}
}

// countSleeper adds the replica to the state of its peers if sign is 1, and removes it if sign is -1.
func (r *Replica) countSleeper(sign int) {
	for _, p := range r.sleep.peers {
		p.sleep.sleeperCount += sign
		p.sleep.sleepingDigest += uint32(sign) * r.sleep.digest
	}
	r.visitMembers(func(p *peer) { p.sleep.memberCount += sign })
	if r.isSoleVoter() {
		r.node.sleepingSoleVoterCount += sign
	}
}

// visitMembers visits the other voters and learners.
func (r *Replica) visitMembers(visit func(*peer)) {
	for _, members := range [...][]model.NodeID{r.dispatched.Voters, r.dispatched.Learners} {
		for _, member := range members {
			if member != r.node.config.Self {
				visit(r.node.getPeer(member))
			}
		}
	}
}

// CountAwakeReplicas returns the number of replicas that do not sleep.
func (n *Node) CountAwakeReplicas() int { return len(n.awakeReplicas) }

// HasSoleVoter reports whether this node is the only voter of some group.
func (n *Node) HasSoleVoter() bool {
	return n.sleepingSoleVoterCount > 0 || slices.ContainsFunc(n.awakeReplicas, (*Replica).isSoleVoter)
}

func (r *Replica) isSoleVoter() bool { return len(r.dispatched.Voters) == 1 && r.isVoter() }

// getSleepersRetainedOffset returns the first offset that sleeping leaders keep for silent followers.
func (n *Node) getSleepersRetainedOffset() uint64 {
	offset := n.log.endOffset
	for _, p := range n.peers {
		if p.sleep.condition == peerSilent && n.isRetained(p.sleep.neededOffset, p.lastHeardTick) {
			offset = min(offset, p.sleep.neededOffset)
		}
	}
	return offset
}

// iterateLogHolders yields the awake replicas, and the sleeping one with the oldest entry that no checkpoint covers.
func (n *Node) iterateLogHolders(yield func(*Replica) bool) {
	for _, replicas := range [...][]*Replica{n.awakeReplicas, n.unsavedSleepers[:min(1, len(n.unsavedSleepers))]} {
		for _, r := range replicas {
			if !yield(r) {
				return
			}
		}
	}
}

// sleeperHeap implements heap.Interface. It is ordered by sleepState.unsavedOffset.
type sleeperHeap []*Replica

func (h sleeperHeap) Len() int { return len(h) }

func (h sleeperHeap) Less(i, j int) bool { return h[i].sleep.unsavedOffset < h[j].sleep.unsavedOffset }

func (h sleeperHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].sleep.heapIndex, h[j].sleep.heapIndex = i, j
}

func (h *sleeperHeap) Push(value any) {
	r := value.(*Replica)
	r.sleep.heapIndex, *h = len(*h), append(*h, r)
}

func (h *sleeperHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = slices.Delete(*h, len(*h)-1, len(*h))
	return last
}
