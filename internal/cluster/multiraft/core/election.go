package core

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"gitfleet/internal/model"
)

// Election delays in ticks.
const (
	// rankTicks separate the first campaigns of successive voters.
	rankTicks = 2
	// preVoteTicks and voteTicks are the minimum waits for the two phases; up to as much again is
	// added at random. The wait for votes doubles up to maxVoteBackoff times, for slow disks.
	preVoteTicks   = 2
	voteTicks      = 5
	maxVoteBackoff = 3
	// fallbackCampaignTicks without a leader make a replica campaign although its node declines leadership.
	// It may have the only sufficient log, or every voter may decline.
	fallbackCampaignTicks = 10
)

// maxCampaignBacklog is the number of unapplied entries above which a replica does not campaign.
// It could not serve yet, and Raft would read all of them back at once.
const maxCampaignBacklog = 256

type electionState struct {
	// campaignTick is when a replica without a leader campaigns next.
	campaignTick uint64
	// leaderlessTick is when the replica last lost its leader or restarted Raft.
	leaderlessTick uint64
	// voteCount counts the votes cast since there was a leader.
	voteCount int
	// isYielding abandons the running pre-vote in favor of a simultaneous one.
	isYielding bool
	// fence holds the newest voters that a recovering replica has announced. That replica does not
	// ask former voters, and may have forgotten a vote for one, so they get no further votes.
	// Memory suffices: requests sent before this process started never reach it.
	fence membership
	// fenceEpoch is the epoch of fence.index.
	fenceEpoch model.RecoveryEpoch
}

// tickLeadership runs the timers of the replica's current role.
func (r *Replica) tickLeadership() {
	switch {
	case r.raft == nil:
	case r.leadership != nil:
		r.tickLeader()
	case r.leader != 0:
		if !r.node.isLive(r.leader) {
			r.forgetLeader()
		}
	case !r.log.isDurable():
		r.election.campaignTick++ // Time spent on the local disk does not count against the election.
	case r.node.now >= r.election.campaignTick && r.canCampaign():
		r.election.isYielding = false
		r.postponeCampaign(r.getPreVoteTicks())
		_ = r.raft.Campaign() // It never fails.
		r.markStepped()
	}
}

// getPreVoteTicks backs off on a node with thousands of leaderless replicas, whose campaigns would otherwise keep it too busy to win any.
func (r *Replica) getPreVoteTicks() uint64 {
	const maxCampaignsPerTick = 512
	return max(preVoteTicks, min((r.node.now-r.election.leaderlessTick)/4, uint64(len(r.node.awakeReplicas)/maxCampaignsPerTick)))
}

func (r *Replica) canCampaign() bool {
	isFallback := r.leader == 0 && r.node.now-r.election.leaderlessTick >= fallbackCampaignTicks && !r.node.isLogStalled()
	return (r.node.canLead() || isFallback) && r.log.commit-r.dispatched.Index <= maxCampaignBacklog &&
		r.canVoteFor(r.log.getLast()) && r.isVoter()
}

// forgetLeader ends the follower's refusal to vote, which lasts as long as it knows a leader.
func (r *Replica) forgetLeader() {
	_ = r.raft.ForgetLeader() // It never fails.
	r.markStepped()
}

// scheduleFirstCampaign lets the live voters campaign in the order of preference.
func (r *Replica) scheduleFirstCampaign() {
	r.election.campaignTick, r.election.leaderlessTick = r.node.now+1, r.node.now
	for _, node := range r.node.config.Environment.GetReplicas(r.shard) {
		if node == r.node.config.Self {
			break
		}
		if r.node.isLive(node) && slices.Contains(r.dispatched.Voters, node) {
			r.election.campaignTick += rankTicks
		}
	}
}

func (r *Replica) postponeCampaign(minimumTicks uint64) {
	r.election.campaignTick = max(r.election.campaignTick, r.node.now+minimumTicks+r.node.random.Uint64N(minimumTicks))
}

// observeRole follows a change of Raft's term, role or leader.
func (r *Replica) observeRole() {
	current := r.raft.BasicStatus()
	if r.leadership != nil && (current.RaftState != raft.StateLeader || r.leadership.term != r.log.term) {
		r.endLeadership()
	}
	if current.RaftState == raft.StateLeader && r.leadership == nil {
		r.beginLeadership()
	}
	if current.Lead != raft.None {
		r.election.voteCount = 0
	} else if r.leader != 0 {
		r.scheduleFirstCampaign()
	}
	r.setLeader(model.NodeID(current.Lead))
}

func (r *Replica) setLeader(leader model.NodeID) {
	r.node.forbidLanes()
	r.leader = leader
	if leader != r.node.config.Self && r.leadership != nil {
		r.endLeadership()
	}
	r.application.SetLeader(leader, r.getServingTerm())
	if leader != 0 {
		r.node.leaderLog.addChange(model.LeaderChange{Shard: r.shard, Leader: leader, Term: r.log.term})
	}
}

// observeOwnVote gives the candidate that this replica supports, possibly itself, time to win.
func (r *Replica) observeOwnVote(response *raftpb.Message) {
	switch {
	case response.GetReject():
	case response.GetType() == raftpb.MsgVoteResp:
		r.postponeCampaign(voteTicks << min(r.election.voteCount, maxVoteBackoff))
		r.election.voteCount++
	case response.GetTo() < response.GetFrom():
		// Two pre-candidates that grant each other's requests would split the vote.
		r.election.isYielding = true
	}
}

// acceptElectionMessage reports whether Raft may see message.
func (r *Replica) acceptElectionMessage(message *raftpb.Message) bool {
	switch message.GetType() {
	case raftpb.MsgVote, raftpb.MsgPreVote:
		fence := r.election.fence
		isFenced := message.GetCommit() < fence.index && !slices.Contains(fence.voters, model.NodeID(message.GetFrom()))
		return !isFenced && r.canVoteFor(entryID{message.GetIndex(), message.GetLogTerm()})
	case raftpb.MsgPreVoteResp:
		// Raft would count a delayed grant for the current term, which breaks the first rule of omitted_report.go.
		return message.GetReject() || !r.election.isYielding && message.GetTerm() == r.log.term+1
	case raftpb.MsgTimeoutNow:
		return r.canCampaign()
	default:
		return message.GetType() == raftpb.MsgVoteResp
	}
}
