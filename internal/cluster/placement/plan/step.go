package plan

import (
	"slices"

	"gitfleet/internal/model"
)

// Group is the state of a Raft group as its leader sees it.
type Group struct {
	Leader   model.NodeID
	Voters   []model.NodeID
	Learners []model.NodeID
	// CaughtUp lists the reachable, healthy members whose log is current. The leader is implied.
	CaughtUp []model.NodeID
}

// Action is a kind of change to a Raft group.
type Action string

// The actions. Wait means that no change is needed, or that none is safe yet.
const (
	Wait               Action = ""
	AddLearner         Action = "add_learner"
	Promote            Action = "promote"
	TransferLeadership Action = "transfer_leadership"
	RemoveReplica      Action = "remove_replica"
)

// Step is one change to a Raft group.
type Step struct {
	Action Action
	Node   model.NodeID
}

// FindNextStep returns the change that takes group towards target, the intended voters with
// the preferred leader first. A replacement is promoted before the replica it replaces is
// removed, so no step reduces the caught-up voters below len(target). A learner is either new or
// a voter that its leader has demoted.
func FindNextStep(target []model.NodeID, group Group) Step {
	for _, learner := range group.Learners {
		if slices.Contains(target, learner) && group.isCaughtUp(learner) {
			return Step{Promote, learner}
		}
	}
	for _, node := range target {
		if !group.HasMember(node) {
			return Step{AddLearner, node}
		}
	}
	if voter, found := group.findRemovableVoter(target); found {
		return Step{RemoveReplica, voter}
	}
	for _, learner := range subtractNodes(group.Learners, target...) {
		if len(group.Voters) >= len(target) {
			return Step{RemoveReplica, learner}
		}
		if group.isCaughtUp(learner) {
			return Step{Promote, learner} // It votes until its replacement does.
		}
	}
	if slices.Contains(group.Learners, target[0]) {
		return Step{} // A transfer now would have to be repeated.
	}
	index := slices.IndexFunc(target, func(node model.NodeID) bool { return slices.Contains(group.Voters, node) && group.isCaughtUp(node) })
	if index >= 0 && target[index] != group.Leader {
		return Step{TransferLeadership, target[index]}
	}
	return Step{}
}

// findRemovableVoter returns a follower outside target whose removal loses no needed copy.
func (g Group) findRemovableVoter(target []model.NodeID) (voter model.NodeID, found bool) {
	if len(g.Voters) <= len(target) {
		return 0, false
	}
	isTargetComplete := !slices.ContainsFunc(target, func(node model.NodeID) bool {
		return !slices.Contains(g.Voters, node) || !g.isCaughtUp(node)
	})
	for _, voter := range subtractNodes(g.Voters, target...) {
		if voter != g.Leader && (isTargetComplete || !g.isCaughtUp(voter)) {
			return voter, true
		}
	}
	return 0, false
}

// HasMember reports whether node is a voter or a learner.
func (g Group) HasMember(node model.NodeID) bool {
	return slices.Contains(g.Voters, node) || slices.Contains(g.Learners, node)
}

// MatchesTarget reports whether the group's only members are the voters in target.
func (g Group) MatchesTarget(target []model.NodeID) bool {
	return len(g.Learners) == 0 && len(g.Voters) == len(target) &&
		len(subtractNodes(g.Voters, target...)) == 0
}

// GetVotersAfter returns the voters once step has been applied.
func (g Group) GetVotersAfter(step Step) []model.NodeID {
	switch step.Action {
	case Promote:
		return append(slices.Clone(g.Voters), step.Node)
	case RemoveReplica:
		return subtractNodes(g.Voters, step.Node)
	default:
		return g.Voters
	}
}

func (g Group) isCaughtUp(node model.NodeID) bool {
	return node == g.Leader || slices.Contains(g.CaughtUp, node)
}
