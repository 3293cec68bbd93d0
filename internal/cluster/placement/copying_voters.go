package placement

import (
	"maps"
	"slices"
	"time"

	"gitfleet/internal/model"
)

// copyRecheckDelay lets the last voter finish a pack that two others already have.
const copyRecheckDelay = 500 * time.Millisecond

// recheckCopyingVoters asks again the voters that were still copying an extent. Under steady large pushes some always are, so
// each counts as complete if it has by then the extents that its leader had published at the first observation.
func (o *observation) recheckCopyingVoters(observe func(nodes []model.NodeID) *observation) {
	type copyingVoter struct{ replica, leader *replicaState }
	var voters []copyingVoter
	nodes := map[model.NodeID]bool{}
	for _, replicas := range o.replicas {
		leader := findLeader(replicas)
		for index := range replicas {
			replica := &replicas[index]
			if leader != nil && replica.isVoterOf(leader) && (!replica.HasAllExtents || replica.AppliedIndex < leader.ExtentChangeIndex) {
				voters, nodes[replica.Node] = append(voters, copyingVoter{replica, leader}), true
			}
		}
	}
	if len(voters) == 0 {
		return
	}
	later := observe(slices.Collect(maps.Keys(nodes)))
	for _, voter := range voters {
		requiredIndex := voter.leader.ExtentChangeIndex
		for _, replica := range later.replicas[voter.replica.Shard] {
			if replica.Node == voter.replica.Node && replica.isVoterOf(voter.leader) && (replica.HasAllExtents || replica.CompleteIndex >= max(requiredIndex, 1)) {
				voter.replica.HasAllExtents, voter.replica.AppliedIndex = true, replica.AppliedIndex
			}
		}
	}
}
