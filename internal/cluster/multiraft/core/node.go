package core

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"gitfleet/internal/model"
)

// Node holds the replicas of one node. It is not safe for concurrent use.
type Node struct {
	config      Config
	random      *rand.Rand
	bootID      uint64
	termVersion atomic.Uint64
	leaderLog   *leaderLog
	output
	// now counts ticks. It starts high enough that tick 0 is beyond every timeout.
	now uint64

	// The slices fix the iteration order, which a map would randomize.
	replicas        []*Replica
	replicasByShard map[model.ShardID]*Replica
	peers           []*peer
	peersByID       map[model.NodeID]*peer
	tombstones      map[model.ShardID]report

	// awakeReplicas do not sleep. unsavedSleepers do, and have entries that no checkpoint covers.
	awakeReplicas          []*Replica
	unsavedSleepers        sleeperHeap
	sleepingSoleVoterCount int
	// changedReplicas and addressedPeers have work for Flush.
	changedReplicas []*Replica
	addressedPeers  []*peer
	// pendingLanes are those of lanes that have tasks.
	lanes                      []lane
	pendingLanes               []*lane
	isQueueing, isRunningLanes bool
	// holdInterval counts the calls of ReleaseOverdueAppends.
	holdInterval uint64
	// isBusy is set if tickEntryCount reached Config.BusyEntryCount in the last tick.
	isBusy bool

	// tickDemotionCount demotions have been proposed in the current tick.
	tickDemotionCount int

	compaction compactionState
	// lastSyncTick is the last tick at which the log was durable or a sync completed.
	lastSyncTick      uint64
	lastSlowSyncTick  uint64
	nextHeartbeatTick uint64
	// hasAnnouncedOmission is set if the last heartbeats had heartbeatOmitsNext.
	hasAnnouncedOmission bool
	// leadershipTransferTick is the tick of StartLeadershipTransfer, or 0.
	leadershipTransferTick uint64
	isDeclaredUnhealthy    bool
	// firstDialFailureTick and lastDialFailureTick bound the latest series of failures; see handleLivenessReport.
	firstDialFailureTick, lastDialFailureTick uint64
}

// NewNode returns a node without replicas. The driver must call OpenReplica for every shard of
// config.Replay before the first Tick or Receive.
func NewNode(config Config) *Node {
	n := &Node{
		config:          config,
		random:          rand.New(rand.NewPCG(config.Seed, uint64(config.Self))),
		output:          output{log: sharedLog{Log: config.Log, endOffset: config.EndOffset, syncedOffset: config.EndOffset}},
		now:             retentionTicks,
		replicasByShard: map[model.ShardID]*Replica{},
		peersByID:       map[model.NodeID]*peer{},
		tombstones:      config.Replay.tombstones,
		lanes:           make([]lane, config.LaneCount),
	}
	n.bootID = n.random.Uint64() | 1
	n.termVersion.Store(n.bootID)
	n.leaderLog = newLeaderLog(n.bootID)
	n.lastSyncTick, n.lastEntryTick = n.now, n.now
	if config.Replay.hasRemovedReplica { // The erasure that ForgetReplica has requested did not finish.
		n.RequestLogErasure()
		n.compaction.erasure.nextRequestTick = n.now + minErasureTicks
	}
	return n
}

// OpenReplica starts the replica of shard, whose state machine has loaded checkpoint.
// If bootstrapVoters is not empty and the replica has no state, it creates the group;
// every one of those voters must be given the same list.
func (n *Node) OpenReplica(shard model.ShardID, application Application, checkpoint Position, bootstrapVoters []model.NodeID) *Replica {
	log := n.config.Replay.getLog(shard)
	delete(n.config.Replay.logs, shard)
	log.shared = &n.log
	r := &Replica{node: n, shard: shard, application: application, log: log}
	n.replicas, n.replicasByShard[shard] = append(n.replicas, r), r
	n.awakeReplicas = append(n.awakeReplicas, r)
	if _, wasRemoved := n.tombstones[shard]; len(bootstrapVoters) > 0 && checkpoint.Index == 0 &&
		log.term == 0 && log.getLast().index == 0 && !wasRemoved {
		r.writeBootstrapEntry(1, bootstrapVoters)
	}
	r.loadState(checkpoint)
	r.startRejoin()
	return r
}

// StopReplica ends the replica's participation and writes its tombstone. The driver then
// destroys the state machine and calls ForgetReplica; after a crash in between, the replica
// is opened again.
func (n *Node) StopReplica(r *Replica) {
	r.close()
	tombstone := n.buildReport(r.shard)
	tombstone.isTombstone = true
	n.tombstones[r.shard] = tombstone
	n.writeTombstone(r.shard)
	delete(n.replicasByShard, r.shard)
	isStopped := func(other *Replica) bool { return other == r }
	n.replicas, n.awakeReplicas = slices.DeleteFunc(n.replicas, isStopped), slices.DeleteFunc(n.awakeReplicas, isStopped)
	for _, p := range r.sleep.peers {
		p.sleep.awakeReplicas = slices.DeleteFunc(p.sleep.awakeReplicas, isStopped)
	}
}

// ForgetReplica records that the stopped replica of shard has been destroyed. It has the entries of that
// replica erased, because this node no longer learns of a prune that concerns them.
func (n *Node) ForgetReplica(shard model.ShardID) {
	n.log.appendRecord(n.log.beginRecord(recordRemoved, shard), nil)
	n.RequestLogErasure()
}

// Close fails every pending request. The driver stops calling Tick and Receive.
func (n *Node) Close() {
	for _, r := range n.replicas {
		r.close()
	}
	// Heartbeats without claims let followers elect new leaders without waiting for a timeout.
	n.sendHeartbeats()
}

// Tick advances the timers by TickInterval. A driver that falls behind skips ticks, so that a
// starved or paused node does not blame its peers for the silence.
func (n *Node) Tick() {
	n.advanceReplicas()
	n.now++
	n.tickDemotionCount = 0
	n.creditOmittedHeartbeats()
	n.tickDeferral()
	if !n.HasUnsyncedRecords() {
		n.lastSyncTick = n.now
	} else if n.now-n.lastSyncTick >= slowSyncTicks {
		n.lastSlowSyncTick = n.now
	}
	n.updateConditions()
	for _, r := range n.awakeReplicas {
		r.tickRejoin()
		r.tickLeadership()
	}
	n.advanceReplicas()
	if n.now >= n.nextHeartbeatTick {
		n.sendOrOmitHeartbeats()
	}
	n.reportLiveness()
	n.scheduleCheckpoints()
	n.truncateLog()
}

// RequestHeartbeat makes the next Tick send heartbeats and start a new heartbeat interval.
func (n *Node) RequestHeartbeat() { n.nextHeartbeatTick = 0 }

// Flush processes the effects of the preceding calls and sends one batch to each addressed peer.
func (n *Node) Flush() {
	n.advanceReplicas()
	for _, p := range n.addressedPeers {
		n.sendBatch(p)
	}
	n.addressedPeers = n.addressedPeers[:0]
}

func (n *Node) advanceReplicas() {
	n.RunQueuedTasks()
	// Appends go first, so that reads can choose followers whose nodes get a batch anyway.
	for _, r := range n.changedReplicas {
		r.processReady()
	}
	for _, r := range n.changedReplicas {
		r.startReadRound()
		r.isChanged = false
	}
	n.changedReplicas = n.changedReplicas[:0]
}

// CountSyncingGroups returns the number of groups whose progress waits for ReportSynced.
func (n *Node) CountSyncingGroups() (count int) {
	for _, r := range n.syncingReplicas {
		if slices.ContainsFunc(r.heldResponses, func(held heldResponse) bool { return !isDeferred(held.message) }) {
			count++
		}
	}
	return count
}

// HasUnsyncedRecords reports whether the log has records that are not durable.
func (n *Node) HasUnsyncedRecords() bool { return n.log.syncedOffset < n.log.endOffset }

// GetRequiredOffset returns the offset up to which the driver has to sync the log now. It never decreases.
func (n *Node) GetRequiredOffset() uint64 { return n.log.requiredOffset }

// GetEndOffset returns the offset that follows the last record of the log.
func (n *Node) GetEndOffset() uint64 { return n.log.endOffset }

// ReportSynced tells the node that the log is durable up to offset.
func (n *Node) ReportSynced(offset uint64) {
	n.drainLanes()
	n.log.syncedOffset, n.lastSyncTick = offset, n.now
	waiting := n.syncingReplicas
	n.syncingReplicas = waiting[:0] // Each of waiting adds at most itself.
	for _, r := range waiting {
		if n.isQueueing {
			r.queueCall(r.releaseResponses)
		} else {
			r.releaseResponses()
		}
	}
}

// StartLeadershipTransfer makes the node transfer its leaderships and decline new ones.
func (n *Node) StartLeadershipTransfer() {
	n.advanceReplicas()
	n.leadershipTransferTick = n.now
	n.sendHeartbeats()
	for _, r := range n.awakeReplicas {
		r.transferToSuccessor()
	}
}

// IsLeadershipTransferComplete reports whether every leadership that has a successor has moved.
func (n *Node) IsLeadershipTransferComplete() bool {
	n.advanceReplicas()
	return !slices.ContainsFunc(n.awakeReplicas, func(r *Replica) bool {
		return r.findSuccessor() != 0 || r.leader == 0 && n.now < r.transferDeadline
	})
}
