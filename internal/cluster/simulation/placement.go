package simulation

import (
	"fmt"
	"time"

	"gitfleet/internal/cluster/multiraft/core"
	"gitfleet/internal/cluster/placement/plan"
	"gitfleet/internal/model"
)

const (
	meanReconciliationInterval = 150 * time.Millisecond
	maxMovesPerNode            = 2
)

var membershipChanges = map[plan.Action]core.MembershipChange{
	plan.AddLearner: core.AddLearner, plan.Promote: core.Promote, plan.RemoveReplica: core.RemoveReplica,
}

func (s *simulation) startCluster(nodeCount int, meanSyncLatency time.Duration) {
	var records []plan.Node
	for index := range nodeCount {
		record := plan.NewNode(plan.Identity{Name: fmt.Sprintf("node%d", index)})
		n := &node{id: record.ID, name: record.Name, disk: newDisk(), meanSyncLatency: meanSyncLatency,
			tickInterval: core.TickInterval * time.Duration(80+s.random.IntN(41)) / 100}
		records, s.nodes, s.nodesByID[n.id] = append(records, record), append(s.nodes, n), n
	}
	s.placement = plan.NewMap("simulation", records, dataShardCount)
	s.placement.ClusterVersion = model.SupportedClusterVersion
	s.placement.AddSystemVoters()
	for _, n := range s.nodes {
		n.placement = s.placement
		s.startProcess(n)
		for _, shard := range s.placement.Shards {
			if shard.HasHolder(n.id) {
				n.process.openReplica(shard.ID, shard.Replicas)
			}
		}
		n.disk.syncedOffset = n.disk.endOffset // Host.Bootstrap waits for the sync.
		n.process.core.ReportSynced(n.disk.endOffset)
	}
}

// updatePlacement stores the changed records and then the moves that the planner derives.
func (s *simulation) updatePlacement(nodes []plan.Node, shards []plan.Shard) {
	s.placement = s.placement.Apply(s.placement.NewUpdate(nodes, shards))
	if moves := plan.PlanMoves(s.placement, maxMovesPerNode, nil); len(moves) > 0 {
		s.placement = s.placement.Apply(s.placement.NewUpdate(nil, moves))
	}
}

// scheduleReconciliation makes the node follow its copy of the map, which is often outdated.
func (p *process) scheduleReconciliation() {
	p.scheduleTask(p.drawDelay(meanReconciliationInterval), func() {
		if !p.drawFault(0.5) {
			p.node.placement = p.placement
		}
		p.plantExemptions()
		for _, shard := range p.node.placement.Shards {
			switch r := p.replicas[shard.ID]; {
			case !p.isReconciling:
			case r == nil && shard.HasHolder(p.node.id):
				p.openReplica(shard.ID, nil)
			case r == nil || r.isRemovalPending:
			case r.servingTerm != 0:
				r.takeNextStep(shard)
			case !shard.HasHolder(p.node.id):
				r.requestRemoval()
			}
		}
		p.scheduleReconciliation()
	})
}

func (r *replica) getGroup() plan.Group {
	current := r.raft.GetStatus()
	return plan.Group{Leader: current.Leader, Voters: current.Voters, Learners: current.Learners, CaughtUp: current.CaughtUp}
}

func (r *replica) takeNextStep(shard plan.Shard) {
	group := r.getGroup()
	if shard.IsMoving() && group.MatchesTarget(shard.Replicas) {
		r.storeMembership(func() {
			if r.placement.Shards[shard.ID].Version == shard.Version {
				r.updatePlacement(nil, []plan.Shard{shard.CompleteMove()})
			}
		})
	}
	step := plan.FindNextStep(shard.Replicas, group)
	if step.Action == plan.Wait {
		return
	}
	target := r.nodesByID[step.Node]
	if other := target.getReplica(r.shard); step.Action != plan.RemoveReplica && (other == nil || other.isRemovalPending) {
		return
	}
	r.scheduleFault()
	recordStep := func(_ any, err error) {
		if err == nil {
			r.recordEvent(string(step.Action), target, "shard", r.shard, "leader", r.node)
		}
	}
	if step.Action == plan.TransferLeadership {
		recordStep(nil, r.raft.TransferLeadership(step.Node))
	} else {
		r.raft.ChangeMembership(membershipChanges[step.Action], step.Node, callback[any](recordStep))
	}
}

// storeMembership is multiraft.Group.StoreMembership.
func (r *replica) storeMembership(onSuccess func()) {
	r.raft.Propose(r.servingTerm, nil, callback[any](func(_ any, err error) {
		if err == nil {
			r.scheduleWork(0, onSuccess)
		}
	}))
}

// getReplica returns nil if the node is down or has no replica of shard.
func (n *node) getReplica(shard model.ShardID) *replica {
	if n.process == nil {
		return nil
	}
	return n.process.replicas[shard]
}

// requestRemoval destroys the replica if a leader says in time that it is no member, before and
// after committing an empty entry.
func (r *replica) requestRemoval() {
	r.isRemovalPending = true
	isConfirmed := false
	r.callLeader(r.shard, func(leader *replica) {
		if !leader.getGroup().HasMember(r.node.id) {
			leader.storeMembership(func() { isConfirmed = !leader.getGroup().HasMember(r.node.id) })
		}
	})
	r.scheduleWork(200*time.Millisecond, func() {
		if r.isRemovalPending, r.isStopped = isConfirmed, isConfirmed; isConfirmed {
			r.core.StopReplica(r.raft)
			r.destroyAfterSync(r.core.GetEndOffset())
		}
	})
}

func (r *replica) destroyAfterSync(offset uint64) {
	r.scheduleWork(20*time.Millisecond, func() {
		if r.node.disk.syncedOffset < offset {
			r.destroyAfterSync(offset)
			return
		}
		r.recordEvent("destroy", r.node, "shard", r.shard)
		r.keepBase()
		delete(r.node.disk.checkpoints, r.shard)
		r.replicas[r.shard] = nil
		r.core.ForgetReplica(r.shard)
	})
}
